// Package peerset holds the peers' replies in one recovery attempt: Reservations until a peer
// set is chosen, and then the Set, until it is fenced and copied.
package peerset

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/metadata"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Reservations has the peers that hold one attempt's reservation, and what they said about their disks.
type Reservations struct {
	host         *host.Host
	observations metadata.Observations
	tally        quorum.Tally
	replies      [topology.MaxReplicas]*wire.ReserveReply
}

// NewReservations returns empty Reservations, which compare the replies with observations.
func NewReservations(h *host.Host, observations metadata.Observations) *Reservations {
	return &Reservations{host: h, observations: observations}
}

// Add retains m, unless a later start of the peer at slot has replied. The node must have joined m.State.
func (r *Reservations) Add(slot int, m *wire.ReserveReply) {
	if fenced := r.host.GetVector(); r.tally.AddIncarnation(slot, m.Incarnation, &fenced) {
		r.replies[slot] = m
	}
}

// GetMissing returns the peers without a valid reply.
func (r *Reservations) GetMissing() quorum.Slots {
	return r.host.GetOtherOwners() &^ r.tally.GetValid()
}

// IsHeldByAll reports whether the valid replies are exactly those of the other owners.
func (r *Reservations) IsHeldByAll() bool { return r.tally.GetValid() == r.host.GetOtherOwners() }

// GetComplete returns the complete owners that hold the reservation.
func (r *Reservations) GetComplete() (complete quorum.Slots) {
	for slot := range r.tally.GetValid().All() {
		if r.replies[slot].IsComplete {
			complete |= bitset.Only(slot)
		}
	}
	return complete
}

// GetResumed returns the complete peers that remember less than they have reported.
// They have not noticed their snapshots yet, and must not be copied. A peer whose report
// merely overtook its reply leaves the set with its next reply.
func (r *Reservations) GetResumed() (resumed quorum.Slots) {
	for slot := range r.GetComplete().All() {
		if r.replies[slot].DiskProgress.IsBefore(r.getObserved(slot)) {
			resumed |= bitset.Only(slot)
		}
	}
	return resumed
}

// GetKnownStale returns the incomplete peers whose disks are stale, by their replies or by their reports.
func (r *Reservations) GetKnownStale() (stale quorum.Slots) {
	for slot, reply := range r.replies {
		if reply != nil && !reply.IsComplete && (reply.KnownStale || reply.DiskProgress.IsBefore(r.getObserved(slot))) {
			stale |= bitset.Only(slot)
		}
	}
	return stale
}

// GetRecovered returns the peers that have reported progress in the incarnation of their
// reservation or a later one. What the reservation says about their disks is then outdated,
// unless the peer was catching up: such a peer reports while its disk is still stale.
func (r *Reservations) GetRecovered() (recovered quorum.Slots) {
	for slot, reply := range r.replies {
		if reply == nil || reply.IsActive() && reply.KnownStale {
			continue
		}
		if r.getObserved(slot).Incarnation >= reply.Incarnation {
			recovered |= bitset.Only(slot)
		}
	}
	return recovered
}

// FindSuperseded returns the active peers that this node has fenced. ok is false unless every peer has replied.
func (r *Reservations) FindSuperseded() (superseded quorum.Slots, ok bool) {
	for slot := range r.host.GetOtherOwners().All() {
		reply := r.replies[slot]
		if reply == nil {
			return 0, false
		}
		if reply.IsActive() && reply.Incarnation < r.host.GetVector()[slot] {
			superseded |= bitset.Only(slot)
		}
	}
	return superseded, true
}

func (r *Reservations) getObserved(slot int) wire.Progress {
	return r.observations.GetObserved(r.host.GetLayout().Owner(r.host.GetGroup(), slot))
}
