package transport

import (
	"context"
	"net"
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
	return dialer.DialContext(ctx, "tcp", address)
}

// IsStalled reports whether the network loses this connection's packets: its SYN is unanswered or, on
// Linux, a retransmission timeout has expired. A process that is only slow still acknowledges both.
func (c *Conn) IsStalled() bool {
	c.mutex.Lock()
	carrier := c.carrier
	c.mutex.Unlock()
	return c.isConnecting.Load() || carrier != nil && carrier.isRetransmitting()
}
