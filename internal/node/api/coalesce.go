package api

import (
	"bytes"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxCoalescedBytes is the payload of one TLS record.
const maxCoalescedBytes = 16 << 10

var coalescingBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, maxCoalescedBytes)) }}

// coalescingConn lets the frames of many HTTP/2 streams share a system call. By itself
// net/http makes one whenever it has no further frame ready, which is up to three times
// per call. HTTP/1.1 has nothing to share, and is written directly.
//
// Close drops the output that the socket has not taken. net/http waits for a second
// between a connection's last frame and Close.
type coalescingConn struct {
	net.Conn
	detectProtocol sync.Once
	isHTTP2        atomic.Bool

	mutex sync.Mutex
	// hasRoom is signaled when sendPending takes pending, or fails.
	hasRoom sync.Cond
	// pending is nil while it would be empty, so an idle connection has no buffer.
	pending   *bytes.Buffer
	isSending bool
	err       error
}

// CoalesceWrites wraps a connection for a server from NewServer.
func CoalesceWrites(conn net.Conn) net.Conn {
	c := &coalescingConn{Conn: conn}
	c.hasRoom.L = &c.mutex
	return c
}

// Write blocks only while maxCoalescedBytes are pending.
func (c *coalescingConn) Write(data []byte) (count int, err error) {
	// HTTP/2 starts with the length of a short frame, and HTTP/1.1 with its name.
	c.detectProtocol.Do(func() { c.isHTTP2.Store(bytes.HasPrefix(data, []byte{0})) })
	if !c.isHTTP2.Load() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for count < len(data) && c.err == nil {
		if c.pending == nil {
			c.pending = coalescingBuffers.Get().(*bytes.Buffer)
		}
		part := data[count:min(len(data), count+maxCoalescedBytes-c.pending.Len())]
		c.pending.Write(part)
		count += len(part)
		if !c.isSending {
			c.isSending = true
			go c.sendPending()
		}
		if count < len(data) {
			c.hasRoom.Wait()
		}
	}
	return count, c.err
}

// sendPending writes until nothing is pending. It closes the connection after an
// error, because net/http may have no further write from which to learn of it.
func (c *coalescingConn) sendPending() {
	var err error
	for {
		runtime.Gosched() // runnable handlers add their frames first
		buffer := c.takePending(err)
		if buffer == nil {
			break
		}
		_ = c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if Write will
		_, err = c.Conn.Write(buffer.Bytes())
		buffer.Reset()
		coalescingBuffers.Put(buffer)
	}
	if err != nil {
		c.Close()
	}
}

// takePending records the result of the previous write. It returns nil if sendPending must end.
func (c *coalescingConn) takePending(writeErr error) (buffer *bytes.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if writeErr == nil {
		buffer = c.pending
	}
	c.pending, c.isSending, c.err = nil, buffer != nil, writeErr
	c.hasRoom.Broadcast()
	return buffer
}

// SetWriteDeadline is ignored over HTTP/2, where net/http clears the deadline as soon as
// Write returns. sendPending applies the same timeout to the real write.
func (c *coalescingConn) SetWriteDeadline(deadline time.Time) error {
	if c.isHTTP2.Load() {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *coalescingConn) CloseWrite() error { return closeWrite(c.Conn) }
