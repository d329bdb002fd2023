package transport

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/dial"
)

const (
	// maxRetransmissionTimeout bounds the interval between two retransmissions,
	// and so how long a connection stays stalled after a partition. Linux allows no lower value.
	maxRetransmissionTimeout = time.Second
	deadPeerTimeout          = dial.DeadPeerTimeout
)

// IsStalled reports whether the network loses this connection's packets: its SYNs to all addresses are overdue
// or, on Linux, a retransmission timeout has expired. A process that is only slow still acknowledges both.
func (c *Conn) IsStalled() bool {
	c.mutex.Lock()
	carrier := c.carrier
	c.mutex.Unlock()
	return c.dialer.IsStalled() || carrier != nil && carrier.isRetransmitting()
}
