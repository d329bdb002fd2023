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
// it exit with a reason. See journal/decisions/stray-copies.md.
type addressCheck struct {
	// isProbing means that no reservation reply has arrived for addressProbeInterval.
	isProbing bool
	nextProbe time.Time
}

func (c *addressCheck) postponeProbe(now time.Time) {
	*c = addressCheck{nextProbe: now.Add(addressProbeInterval)}
}

// getAddressedPeer returns the process at the address of from's node in the
// address book, whichever copy of the node asked.
func getAddressedPeer(from host.Peer) host.Peer { return host.Peer{Node: from.Node} }

// describeAddress returns a suffix for the status of a node that lacks answers from its peers.
func (r *Recovery) describeAddress() string {
	if r.log.Members.MayLackAddressBook() {
		return "; a peer at an unknown address has a newer address book, so run `qcmesh topology activate`"
	}
	book := r.log.Members.GetAddressBook()
	if r.host.ID.IsAdded() && book.Growth < topology.GrowthCounted {
		return "; its group counts it once `qcmesh topology grow` has seen every added node"
	}
	own := book.Find(r.host.ID)
	if !r.addressCheck.isProbing || own == nil {
		return ""
	}
	return "; peers answer at " + own.Peer + ", which must lead to this process"
}

func (r *Recovery) probeOwnAddress() {
	h, check := r.host, &r.addressCheck
	switch {
	case !r.state.Recovering || r.run.isFencing || check.nextProbe.IsZero():
		check.postponeProbe(h.Now)
	case h.IsDue(check.nextProbe):
		check.isProbing, check.nextProbe = true, h.Now.Add(addressProbeInterval)
		h.SendToOwnAddress(&wire.AddressProbe{Boot: r.records.GetBoot()})
	}
}

func (r *Recovery) handleAddressProbe(from host.Peer, m *wire.AddressProbe) {
	if h := r.host; from.Node == h.ID && m.Boot != r.records.GetBoot() && h.Active {
		h.Logger.Warn("another copy of this node has started at another address; it is told to exit")
		h.Send(from, &wire.AddressInUse{AddressProbe: *m})
	}
}

func (r *Recovery) handleAddressInUse(from host.Peer, m *wire.AddressInUse) {
	if h := r.host; from.Node == h.ID && m.Boot == r.records.GetBoot() && r.addressCheck.isProbing {
		h.Fail(fmt.Errorf("another process is active at the address of %s in the address book: %w", h.ID, host.ErrSuperseded))
	}
}
