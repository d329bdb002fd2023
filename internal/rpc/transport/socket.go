package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	keepAliveInterval = time.Minute
	// acknowledgementTimeout replaces a connection that TCP would retry with
	// exponential backoff, long after a partition has healed.
	acknowledgementTimeout = 5 * time.Second
)

// socket is the TCP connection under TLS. It is an ordinary net.Conn until
// startFraming; from then on Write only queues, and flush transmits.
type socket struct {
	net.Conn
	raw rawSocket
	// isFraming is atomic, because tls.Conn.Close may write an alert from any goroutine.
	isFraming  atomic.Bool
	beforeRead func()

	mutex sync.Mutex
	queue sendBuffer
	// drainingBytes is what the drain goroutine is writing, if one runs.
	drainingBytes int
}

func newSocket(conn *net.TCPConn) *socket {
	s := &socket{Conn: conn}
	s.raw.initialize(conn)
	return s
}

func (s *socket) startFraming(beforeRead func()) {
	s.beforeRead = beforeRead
	s.isFraming.Store(true)
	s.raw.setAcknowledgementTimeout()
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isFraming.Load() {
		return s.Conn.Read(buffer)
	}
	s.beforeRead()
	return s.raw.read(buffer)
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isFraming.Load() {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.acquire()
	s.queue.data = append(s.queue.data, data...)
	return len(data), nil
}

// flush starts to transmit the queue, and returns how many bytes must wait.
func (s *socket) flush() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drainingBytes == 0 {
		taken := s.queue.take()
		if rest := taken.data[s.raw.writeWithoutBlocking(taken.data):]; len(rest) == 0 {
			taken.release()
		} else {
			s.drainingBytes = len(rest)
			go s.drain(taken, rest)
		}
	}
	return s.drainingBytes + len(s.queue.data)
}

// drain writes rest, which is a suffix of taken, and then the queue until it is empty.
func (s *socket) drain(taken sendBuffer, rest []byte) {
	for ; len(rest) > 0; rest = taken.data {
		if _, err := s.Conn.Write(rest); err != nil {
			s.Close() // the reader reports the failure
			return
		}
		taken.release()
		s.mutex.Lock()
		taken = s.queue.take()
		s.drainingBytes = len(taken.data)
		s.mutex.Unlock()
	}
}

// Listen returns a TCP listener whose connections, once wrapped in TLS, may be
// passed to Conn.Serve or used for any other protocol.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	inner, err := (&net.ListenConfig{KeepAlive: keepAliveInterval}).Listen(ctx, "tcp", address)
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
	return newSocket(conn.(*net.TCPConn)), nil
}
