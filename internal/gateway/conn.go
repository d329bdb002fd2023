package gateway

import (
	"bufio"
	"net"

	"github.com/wilhaven/qcmesh/internal/node/api"
)

// readBufferBytes holds about ten requests.
const readBufferBytes = 16 << 10

// bufferingListener saves the system calls that net/http makes for each HTTP/2 frame:
// two to read it, and one to write it.
type bufferingListener struct{ net.Listener }

// socket is a TCP or Unix connection.
type socket interface {
	net.Conn
	CloseWrite() error
}

type bufferedSocket struct {
	socket
	reader *bufio.Reader
}

func (l bufferingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return api.CoalesceWrites(bufferedSocket{conn.(socket), bufio.NewReaderSize(conn, readBufferBytes)}), nil
}

func (s bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }
