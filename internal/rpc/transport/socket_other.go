//go:build !linux

package transport

import "net"

// rawSocket lets the client build on other systems than Linux, where verifiers
// run. The drain goroutine does every write.
type rawSocket struct{ conn *net.TCPConn }

func (r *rawSocket) initialize(conn *net.TCPConn) { r.conn = conn }

func (*rawSocket) setAcknowledgementTimeout() {}

func (r *rawSocket) read(buffer []byte) (int, error) { return r.conn.Read(buffer) }

func (*rawSocket) writeWithoutBlocking([]byte) int { return 0 }
