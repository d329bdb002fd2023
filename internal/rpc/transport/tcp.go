package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	// maxRetransmissionTimeout bounds the interval between two retransmissions,
	// and so how long a connection stays stalled after a partition. Linux allows no lower value.
	maxRetransmissionTimeout = time.Second
	// deadPeerTimeout closes a connection, idle or not, whose other end has acknowledged nothing.
	deadPeerTimeout = 5 * time.Minute

	keepAliveIdleTime = time.Minute
	keepAliveInterval = 30 * time.Second
)

var keepAlive = net.KeepAliveConfig{
	Enable: true, Idle: keepAliveIdleTime, Interval: keepAliveInterval, Count: int((deadPeerTimeout - keepAliveIdleTime) / keepAliveInterval),
}

func (c *Conn) connectTCP(ctx context.Context, address string) (net.Conn, error) {
	defer c.isConnecting.Store(false)
	// Control runs after the name resolution, which a new dial would only start again.
	dialer := net.Dialer{KeepAliveConfig: keepAlive, Control: func(string, string, syscall.RawConn) error {
		c.isConnecting.Store(true)
		return nil
	}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if _, isResolution := errors.AsType[*net.DNSError](err); isResolution {
		if cause := checkResolverDescriptors(); cause != nil {
			return nil, fmt.Errorf("%w: %w", err, cause)
		}
	}
	return conn, err
}

// checkResolverDescriptors returns an error unless the process can open two file descriptors. A resolver needs
// that many for its A and AAAA queries, and reports an unknown host if only the query without an answer gets one.
func checkResolverDescriptors() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	return errors.Join(reader.Close(), writer.Close())
}

// IsStalled reports whether the network loses this connection's packets: its SYN is unanswered or, on
// Linux, a retransmission timeout has expired. A process that is only slow still acknowledges both.
func (c *Conn) IsStalled() bool {
	c.mutex.Lock()
	carrier := c.carrier
	c.mutex.Unlock()
	return c.isConnecting.Load() || carrier != nil && carrier.isRetransmitting()
}
