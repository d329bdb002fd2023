package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/dial"
)

// errNoInput ends a tls.Conn's Read when the input is used up. crypto/tls keeps a
// partial record, and allows another Read, after a temporary net.Error.
var errNoInput net.Error = noInputError{}

type noInputError struct{}

func (noInputError) Error() string   { return "no input is buffered" }
func (noInputError) Timeout() bool   { return false }
func (noInputError) Temporary() bool { return true }

// carrier moves ciphertext between a socket's buffers and the kernel, once the handshake is over.
// It uses epoll (polledSocket) or goroutines (blockingCarrier). No method blocks.
type carrier interface {
	// transmit starts to send the socket's queue, and returns how many bytes must wait.
	transmit() (waitingBytes int)
	pauseReading(until time.Time)
	// isRetransmitting is false if the system does not tell.
	isRetransmitting() bool
	// hasRetransmissionLimit reports whether the system applies maxRetransmissionTimeout.
	hasRetransmissionLimit() bool
	// interrupt makes the reader finish the connection. It requires socket.mutex.
	interrupt()
}

// socket is the TCP connection under TLS. It is an ordinary net.Conn until
// startFraming. From then on Read and Write only use buffers, which a carrier fills and empties.
type socket struct {
	net.Conn
	isDialed bool
	// isFraming is atomic, because tls.Conn.Close may write an alert from any goroutine.
	isFraming atomic.Bool
	// handshake is set during HandshakeLimiter.Handshake.
	handshake *limitedHandshake
	// input is the ciphertext that Read has yet to return. The reader owns it.
	input   []byte
	records recordCounter

	mutex    sync.Mutex
	queue    pooledBuffer
	carrier  carrier
	isClosed bool
}

func (s *socket) startFraming(next carrier) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.carrier = next
	s.records.startLimit()
	s.isFraming.Store(true)
	return nil
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.records.isOverLimit() {
		return 0, errControlMessages
	}
	count, err := s.readCiphertext(buffer)
	s.records.addCiphertext(buffer[:count])
	return count, err
}

func (s *socket) readCiphertext(buffer []byte) (int, error) {
	switch {
	case s.handshake != nil:
		return s.handshake.read(s, buffer)
	case !s.isFraming.Load():
		return s.Conn.Read(buffer)
	case len(s.input) == 0:
		s.input = nil
		return 0, errNoInput
	}
	count := copy(buffer, s.input)
	s.input = s.input[count:]
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isFraming.Load() {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.appendBytes(data)
	return len(data), nil
}

func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	if s.carrier == nil {
		return s.Conn.Close()
	}
	s.carrier.interrupt()
	return nil
}

// Listen returns a TCP listener whose connections, once wrapped in TLS, may be
// passed to Conn.Serve or used for any other protocol.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	inner, err := dial.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return listener{inner}, nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: conn}, nil
}
