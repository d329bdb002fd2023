package recovery

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// addressCheck detects that this process is a stray copy: one that does not
// listen at its node's address in the address book.
//
// Peers and witnesses send their recovery replies to that address, so a stray
// copy reserves no incarnation, and therefore fences nothing. The probe only lets
// it exit with a reason. See journal/stray-copies.md.
type addressCheck struct {
	host *host.Host
	boot wire.BootID
	// isProbing means that no reservation reply has arrived for addressProbeInterval.
	isProbing bool
	nextProbe time.Time
}

func (c *addressCheck) postponeProbe() {
	c.isProbing, c.nextProbe = false, c.host.Now().Add(addressProbeInterval)
}

// describeAddress returns a suffix for the status of a node that no peer reaches.
func (c *addressCheck) describeAddress(book *topology.AddressBook) string {
	if !c.isProbing || int(c.host.GetID()) >= len(book.Nodes) {
		return ""
	}
	return "; peers answer at " + book.Nodes[c.host.GetID()].Peer + ", which must lead to this process"
}

// probeIfDue sends probes only while isReserving: the node is inactive and has no peer set.
func (c *addressCheck) probeIfDue(isReserving bool) {
	switch h := c.host; {
	case !isReserving || c.nextProbe.IsZero():
		c.postponeProbe()
	case h.IsDue(c.nextProbe):
		c.isProbing, c.nextProbe = true, h.Now().Add(addressProbeInterval)
		h.SendToOwnAddress(&wire.AddressProbe{Boot: c.boot})
	}
}

func (c *addressCheck) handleProbe(from host.Peer, m *wire.AddressProbe) {
	if h := c.host; from.Node == h.GetID() && m.Boot != c.boot && h.IsActive() {
		h.GetLogger().Warn("another copy of this node has started at another address; it is told to exit")
		h.Send(from, &wire.AddressInUse{AddressProbe: *m})
	}
}

func (c *addressCheck) handleInUse(from host.Peer, m *wire.AddressInUse) {
	if h := c.host; from.Node == h.GetID() && m.Boot == c.boot && c.isProbing {
		h.Fail(fmt.Errorf("another process is active at the address of %s in the address book: %w", h.GetID(), host.ErrSuperseded))
	}
}
