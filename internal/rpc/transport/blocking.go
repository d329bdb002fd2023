package transport

import (
	"net"
	"time"
)

// blockingReader gives each connection a goroutine. It serves systems that have no Poller.
type blockingReader struct{}

func (blockingReader) adoptConn(c *Conn) {
	go func() {
		err := c.getError()
		if err == nil {
			err = (&blockingCarrier{socket: c.socket, closed: make(chan struct{})}).readConn(c)
		}
		c.finish(err)
	}()
}

// blockingCarrier uses the socket's net.Conn. socket.mutex guards its fields.
type blockingCarrier struct {
	socket *socket
	closed chan struct{}
	// drainingBytes is what the drain goroutine is writing, if one runs.
	drainingBytes int
	resumeAt      time.Time
}

func (b *blockingCarrier) readConn(c *Conn) error {
	const bufferBytes = 4 << 10
	ciphertext, buffers := make([]byte, bufferBytes), &readBuffers{plaintext: make([]byte, bufferBytes)}
	if err := c.startFraming(b, buffers); err != nil {
		return err
	}
	for {
		count, err := b.socket.Conn.Read(ciphertext)
		if err != nil {
			return err
		}
		for remaining := b.getPause(); remaining > 0; remaining = b.getPause() {
			select {
			case <-time.After(remaining):
			case <-b.closed:
				return net.ErrClosed
			}
		}
		if err := c.receive(ciphertext[:count], buffers); err != nil {
			return err
		}
	}
}

func (b *blockingCarrier) getPause() time.Duration {
	b.socket.mutex.Lock()
	defer b.socket.mutex.Unlock()
	return time.Until(b.resumeAt)
}

func (b *blockingCarrier) pauseReading(until time.Time) {
	b.socket.mutex.Lock()
	defer b.socket.mutex.Unlock()
	if until.After(b.resumeAt) {
		b.resumeAt = until
	}
}

func (*blockingCarrier) isRetransmitting() bool { return false }

func (*blockingCarrier) hasRetransmissionLimit() bool { return false }

func (b *blockingCarrier) interrupt() {
	close(b.closed)
	b.socket.Conn.Close()
}

func (b *blockingCarrier) transmit() int {
	s := b.socket
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b.drainingBytes == 0 && len(s.queue.data) > 0 {
		b.drainingBytes = len(s.queue.data)
		go b.drain(s.queue.take())
	}
	return b.drainingBytes + len(s.queue.data)
}

// drain writes taken, and then the queue until it is empty.
func (b *blockingCarrier) drain(taken pooledBuffer) {
	for s := b.socket; len(taken.data) > 0; {
		if _, err := s.Conn.Write(taken.data); err != nil {
			s.Close() // the reader reports the failure
			return
		}
		taken.release()
		s.mutex.Lock()
		taken = s.queue.take()
		b.drainingBytes = len(taken.data)
		s.mutex.Unlock()
	}
}
