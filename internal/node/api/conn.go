package api

import (
	"net"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// costPerRead is the CPU time for the smallest TLS record or HTTP/2 frame.
const costPerRead = 2 * time.Microsecond

// MeteredConn charges an HTTP connection's bytes to an account, and delivers none while
// that is in debt. It thus also bounds what net/http handles without a handler: pings,
// resets, headers and discarded bodies.
type MeteredConn struct {
	net.Conn
	account     *admission.Account
	costPerByte time.Duration
	// writeMutex is held during a write.
	writeMutex sync.Mutex
	closed     chan struct{}
	closeOnce  sync.Once
}

// NewMeteredConn charges costPerByte for each received byte.
func NewMeteredConn(conn net.Conn, account *admission.Account, costPerByte time.Duration) *MeteredConn {
	return &MeteredConn{Conn: conn, account: account, costPerByte: costPerByte, closed: make(chan struct{})}
}

func (c *MeteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		sleep(c.closed, c.account.Charge(time.Now(), costPerRead+time.Duration(count)*c.costPerByte))
		c.waitForWrite()
	}
	return count, err
}

// waitForWrite blocks while a write does. It thus stops reading from a client that does not read
// its replies, which would otherwise accumulate.
func (c *MeteredConn) waitForWrite() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
}

func (c *MeteredConn) Write(data []byte) (int, error) {
	c.account.Charge(time.Now(), time.Duration(len(data))*admission.CostCopiedByte)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.Conn.Write(data)
}

// CloseWrite lets net/http end a response cleanly while the client is still sending.
func (c *MeteredConn) CloseWrite() error { return closeWrite(c.Conn) }

func closeWrite(conn net.Conn) error {
	if halfCloser, canClose := conn.(interface{ CloseWrite() error }); canClose {
		return halfCloser.CloseWrite()
	}
	return nil
}

// Close also ends a pause.
func (c *MeteredConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
