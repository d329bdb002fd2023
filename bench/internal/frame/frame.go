// Package frame carries the references' requests and replies over plain TCP.
// Integers are little-endian:
//
//	uint32 payload length | uint64 request ID | payload
//
// Both ends are always the same binary, so the format has no version. The
// product's transport is not used because it requires TLS, a cost that the
// references do not pay.
package frame

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	headerBytes = 12
	// MaxPayloadBytes makes every frame fit into the read buffer.
	MaxPayloadBytes = 64<<10 - headerBytes

	dialTimeout       = time.Minute
	dialRetryInterval = 20 * time.Millisecond
)

// Handler receives a payload that is valid only during the call. An error
// closes the connection.
type Handler func(id uint64, payload []byte) error

// Conn is a connection that coalesces its writes. It is safe for concurrent use.
type Conn struct {
	socket net.Conn

	mutex         sync.Mutex
	queued, spare []byte
	isWriting     bool
}

// Dial connects to address, and retries while the server starts.
func Dial(ctx context.Context, address string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return &Conn{socket: socket}, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w; last attempt: %w", context.Cause(ctx), err)
		case <-time.After(dialRetryInterval):
		}
	}
}

// Serve reads each connection to address with its own handler, until ctx ends.
func Serve(ctx context.Context, address string, newHandler func(*Conn) Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		socket, err := listener.Accept()
		if err != nil {
			return err
		}
		conn := &Conn{socket: socket}
		// The client reports a closed connection.
		go func() { _ = conn.ReadFrames(ctx, newHandler(conn)) }()
	}
}

// ReadFrames passes frames to handle until ctx ends or an error occurs, and
// then closes the connection.
func (c *Conn) ReadFrames(ctx context.Context, handle Handler) error {
	defer c.socket.Close()
	defer context.AfterFunc(ctx, func() { c.socket.Close() })()
	return fmt.Errorf("read from %s: %w", c.socket.RemoteAddr(), readFrames(c.socket, handle))
}

func readFrames(source io.Reader, handle Handler) error {
	reader := bufio.NewReaderSize(source, headerBytes+MaxPayloadBytes)
	for {
		header, err := reader.Peek(headerBytes)
		if err != nil {
			return err
		}
		length := binary.LittleEndian.Uint32(header)
		if length > MaxPayloadBytes {
			return fmt.Errorf("payload has %d bytes, expected at most %d", length, MaxPayloadBytes)
		}
		frame, err := reader.Peek(headerBytes + int(length))
		if err != nil {
			return err
		}
		if err := handle(binary.LittleEndian.Uint64(frame[4:]), frame[headerBytes:]); err != nil {
			return err
		}
		if _, err := reader.Discard(len(frame)); err != nil {
			return err
		}
	}
}

// Send queues a copy of payload. It never blocks, as open-loop load requires, so
// only the length of the run bounds the queue.
func (c *Conn) Send(id uint64, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = appendFrame(c.queued, id, payload)
	if !c.isWriting {
		c.isWriting = true
		go c.writeQueued()
	}
}

func appendFrame(buffer []byte, id uint64, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	return append(binary.LittleEndian.AppendUint64(buffer, id), payload...)
}

func (c *Conn) writeQueued() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queued) > 0 {
		frames := c.queued
		c.queued, c.spare = c.spare[:0], frames
		c.mutex.Unlock()
		if _, err := c.socket.Write(frames); err != nil {
			c.socket.Close() // ReadFrames reports the failure
		}
		c.mutex.Lock()
	}
	c.isWriting = false
}
