// Package transport carries frames over mutual TLS:
//
//	uint32 little-endian payload length | payload
//
// Sending never blocks. Frames collect in a bounded buffer, and Flush encrypts
// them and hands them to the kernel in one system call on the caller's
// goroutine, so the common case wakes no other thread. A goroutine takes over
// only while the socket is full.
package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	headerSize  = 4
	dialTimeout = 10 * time.Second
)

// errStalled closes a connection whose other end has stopped reading.
var errStalled = errors.New("send queue is full")

// Protocol describes one use of framed connections.
type Protocol struct {
	// Name is negotiated by ALPN.
	Name          string
	MaxFrameBytes int
	// MaxQueuedBytes bounds what waits for a slow receiver. Beyond it the
	// connection closes.
	MaxQueuedBytes int
}

// Handler receives a connection's events on its reader goroutine.
type Handler interface {
	// HandleFrame receives a payload that is valid only during the call. An
	// error closes the connection.
	HandleFrame(payload []byte) error
	// HandleIdle is called before the reader waits for more bytes.
	HandleIdle()
	// HandleClose is the last call.
	HandleClose(err error)
}

// Conn is a framed connection. Its methods are safe for concurrent use, and
// frames may be sent before Dial or Serve has established it.
type Conn struct {
	protocol         *Protocol
	isFlushScheduled atomic.Bool

	// flushMutex orders flushes, and is taken before mutex.
	flushMutex sync.Mutex

	mutex  sync.Mutex
	frames sendBuffer
	tls    *tls.Conn
	socket *socket
	err    error
}

// NewConn returns a connection that is not established yet.
func NewConn(protocol *Protocol) *Conn { return &Conn{protocol: protocol} }

// Dial connects to address and serves the connection until it closes.
func (c *Conn) Dial(ctx context.Context, address string, config *tls.Config, handler Handler) {
	established, err := c.handshake(ctx, address, config)
	if err != nil {
		handler.HandleClose(c.fail(fmt.Errorf("connect to %s: %w", address, err)))
		return
	}
	c.Serve(ctx, established, handler)
}

func (c *Conn) handshake(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := (&net.Dialer{KeepAlive: keepAliveInterval}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{c.protocol.Name}, true
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	established := tls.Client(newSocket(raw.(*net.TCPConn)), config)
	if err := established.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return established, nil
}

// Serve reads frames from an established connection, which came from Dial or
// Listen, until it closes, ctx ends, or the other end's certificate is about to expire.
func (c *Conn) Serve(ctx context.Context, established *tls.Conn, handler Handler) {
	socket := established.NetConn().(*socket)
	defer socket.Close()
	defer context.AfterFunc(ctx, c.Close)()
	socket.startFraming(handler.HandleIdle)
	c.mutex.Lock()
	c.tls, c.socket = established, socket
	err := c.err
	c.mutex.Unlock()
	state := established.ConnectionState()
	if state.NegotiatedProtocol != c.protocol.Name {
		err = fmt.Errorf("negotiated protocol %q, expected %q", state.NegotiatedProtocol, c.protocol.Name)
	}
	if len(state.PeerCertificates) > 0 {
		defer c.closeBeforeExpiry(state.PeerCertificates[0].NotAfter).Stop()
	}
	if err == nil {
		c.Flush()
		err = readFrames(established, c.protocol.MaxFrameBytes, handler.HandleFrame)
	}
	handler.HandleClose(c.fail(err))
}

// Send queues the frame that appendPayload appends to its argument. It reports
// whether this is the first frame since the last flush.
func (c *Conn) Send(appendPayload func([]byte) []byte) (needsFlush bool) {
	c.mutex.Lock()
	start := len(c.frames.data)
	if c.err == nil {
		c.frames.acquire()
		data := appendPayload(append(c.frames.data, make([]byte, headerSize)...))
		binary.LittleEndian.PutUint32(data[start:], uint32(len(data)-start-headerSize))
		c.frames.data = data
	}
	c.mutex.Unlock()
	if start > c.protocol.MaxQueuedBytes {
		_ = c.fail(errStalled)
	}
	return start == 0
}

// Flush transmits the queued frames without blocking.
func (c *Conn) Flush() {
	c.flushMutex.Lock()
	defer c.flushMutex.Unlock()
	c.isFlushScheduled.Store(false)
	c.mutex.Lock()
	established, socket := c.tls, c.socket
	if established == nil || len(c.frames.data) == 0 {
		c.mutex.Unlock()
		return
	}
	frames := c.frames.take()
	c.mutex.Unlock()

	_, err := established.Write(frames.data)
	if frames.release(); err == nil && socket.flush() > c.protocol.MaxQueuedBytes {
		err = errStalled
	}
	if err != nil {
		_ = c.fail(err)
	}
}

// Close drops the queued frames and closes the connection.
func (c *Conn) Close() { _ = c.fail(net.ErrClosed) }

// fail closes the connection and returns the first cause.
func (c *Conn) fail(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.err, c.frames = err, sendBuffer{}
		if c.socket != nil {
			c.socket.Close()
		}
	}
	return c.err
}
