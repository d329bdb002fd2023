package recovery

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/membership"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// addressCheck detects that this process is a stray copy: one that does not
// listen at its node's address in the address book.
//
// Peers and witnesses send their recovery replies to that address, so a stray
// copy reserves no incarnation, and therefore fences nothing. The probe only lets
// it exit with a reason. See journal/decisions/stray-copies.md.
type addressCheck struct {
	host    *host.Host
	members *membership.View
	// isProbing means that no reservation reply has arrived for addressProbeInterval.
	isProbing bool
	nextProbe time.Time
}

func (c *addressCheck) resetProbe() { c.isProbing, c.nextProbe = false, time.Time{} }

func (c *addressCheck) postponeProbe() {
	c.isProbing, c.nextProbe = false, c.host.Now.Add(addressProbeInterval)
}

// getAddressedPeer returns the process at the address of from's node in the
// address book, whichever copy of the node asked.
func getAddressedPeer(from host.Peer) host.Peer { return host.Peer{Node: from.Node} }

// describeAddress returns a suffix for the status of a node that lacks answers from its peers.
func (c *addressCheck) describeAddress() string {
	if c.members.MayLackAddressBook() {
		return "; a peer at an unknown address has a newer address book, so run `qcmesh topology activate`"
	}
	book := c.members.GetAddressBook()
	if c.host.ID.IsAdded() && book.Growth < topology.GrowthCounted {
		return "; its group counts it once `qcmesh topology grow` has seen every added node"
	}
	own := book.Find(c.host.ID)
	if !c.isProbing || own == nil {
		return ""
	}
	return "; peers answer at " + own.Peer + ", which must lead to this process"
}

// probeOwnAddress runs at each tick. isReserving means that a recovery waits for reservations.
func (c *addressCheck) probeOwnAddress(boot wire.BootID, isReserving bool) {
	switch h := c.host; {
	case !isReserving || c.nextProbe.IsZero():
		c.postponeProbe()
	case h.IsDue(c.nextProbe):
		c.isProbing, c.nextProbe = true, h.Now.Add(addressProbeInterval)
		h.SendToOwnAddress(&wire.AddressProbe{Boot: boot})
	}
}

func (c *addressCheck) handleAddressProbe(from host.Peer, m *wire.AddressProbe, boot wire.BootID) {
	if h := c.host; from.Node == h.ID && m.Boot != boot && h.Active {
		h.Logger.Warn("another copy of this node has started at another address; it is told to exit")
		h.Send(from, &wire.AddressInUse{AddressProbe: *m})
	}
}

func (c *addressCheck) handleAddressInUse(from host.Peer, m *wire.AddressInUse, boot wire.BootID) {
	if h := c.host; from.Node == h.ID && m.Boot == boot && c.isProbing {
		h.Fail(fmt.Errorf("another process is active at the address of %s in the address book: %w", h.ID, host.ErrSuperseded))
	}
}
