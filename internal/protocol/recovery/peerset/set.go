// Package peerset has the peers' replies to one attempt of a recovery. It judges each owner by them, and decides
// which peers suffice (count.go), or that none can without a restore (loss.go). It changes no stored state.
package peerset

import (
	"fmt"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Disk is the recovering node's own disk.
type Disk interface {
	// GetTrust returns how the disk counts. JudgeAnchor disregards what a peer may yet repair or confirm.
	GetTrust() quorum.Trust
	JudgeAnchor() quorum.Trust
	// MayBeSilent reports whether it counts only after a statement, although it is trusted.
	MayBeSilent() bool
	// IsNew reports whether no incarnation was ever active on it.
	IsNew() bool
	// IsStale reports whether it is known to lack writes that it may have acknowledged.
	IsStale() bool
	// HasAcceptedValue describes its Paxos register.
	HasAcceptedValue() bool
	// HasUncheckedEntries reports whether its registry log has unchecked entries beyond trustedSize.
	HasUncheckedEntries(trustedSize uint64) bool
	// HasRestoreOrder reports whether an order permits this recovery to use stale disks.
	HasRestoreOrder() bool
	// GetReservations returns its wire.GroupState.Reserved.
	GetReservations() quorum.Vector
}

// Set has the replies to one attempt's reservations. Its results also follow the fences in Host.Vector, the disk and the reports.
type Set struct {
	host    *host.Host
	disk    Disk
	reports *witness.Reports
	query   *witness.Query

	replies [topology.MaxReplicas]*wire.ReserveReply
	// overtaken has the peers that RenewReservations has asked.
	overtaken quorum.Slots
	// abandoned has the peers whose replies AddAbandoned has dropped, abandonedStale those of them
	// with known-stale disks, and laterRestored those whose logs have a restore that this node's lacks.
	abandoned, abandonedStale, laterRestored quorum.Slots
	// chosen has the peers to fence and copy. isColdStart means that they have no active majority.
	chosen      quorum.Slots
	isColdStart bool
}

// New returns a Set without replies.
func New(h *host.Host, disk Disk, reports *witness.Reports, query *witness.Query) *Set {
	return &Set{host: h, disk: disk, reports: reports, query: query}
}

// AddReply keeps the reservation of the peer at slot, unless that has replied as a later incarnation.
func (s *Set) AddReply(slot int, m *wire.ReserveReply) (isKept bool) {
	if isKept = s.replies[slot] == nil || m.Incarnation >= s.replies[slot].Incarnation; isKept {
		s.replies[slot] = m
	}
	return isKept
}

// AddAbandoned notes a reply that does not count, because a restore separates its registry log from this node's.
func (s *Set) AddAbandoned(slot int, m *wire.ReserveReply) {
	s.abandoned |= bitset.Only(slot)
	if m.Trust.IsKnownStale() {
		s.abandonedStale |= bitset.Only(slot)
	}
	if m.Log.RestoreID > s.host.Registry.Groups.GetRestoreID(s.host.Group) {
		s.laterRestored |= bitset.Only(slot)
	}
}

// UpdateOwner takes the state in a fence reply, unless the peer at slot has restarted since its reservation.
func (s *Set) UpdateOwner(slot int, owner wire.OwnerState) (isSameStart bool) {
	if isSameStart = owner.Incarnation == s.replies[slot].Incarnation; isSameStart {
		s.replies[slot].OwnerState = owner
	}
	return isSameStart
}

// RenewReservations sends request at once to each peer whose report may just have overtaken its reply.
func (s *Set) RenewReservations(request wire.Reserve) {
	overtaken := s.GetResumedPeers()
	if unasked := overtaken &^ s.overtaken; unasked != 0 {
		s.host.Broadcast(s.host.Group, ^unasked, new(request))
	}
	s.overtaken = overtaken
}

// selectAnswered returns the peers that hold the reservation, and for which isSelected is true.
func (s *Set) selectAnswered(isSelected func(slot int) bool) (selected quorum.Slots) {
	for slot, reply := range s.replies {
		if reply != nil && isSelected(slot) {
			selected |= bitset.Only(slot)
		}
	}
	return selected
}

// GetReserved returns the peers whose reservations count: no fence, restore or report shows a later state of their nodes.
func (s *Set) GetReserved() quorum.Slots {
	floor := quorum.Incarnation(s.host.Registry.Groups.GetRestoreID(s.host.Group))
	return s.selectAnswered(func(slot int) bool {
		return s.replies[slot].Incarnation >= max(s.host.Vector[slot], floor)
	}) &^ s.GetResumedPeers()
}

// GetResumedPeers returns the peers whose reply is behind a report of the same or a later
// incarnation. They may not have noticed their snapshots yet, and must not be copied. A peer
// whose report merely overtook its reply leaves the set with its next reply.
func (s *Set) GetResumedPeers() quorum.Slots {
	return s.selectAnswered(func(slot int) bool {
		reply, report := s.replies[slot], s.reports.GetLatest(slot)
		return report.Incarnation > reply.Incarnation || report.Incarnation == reply.Incarnation && report.Position > reply.ReportedEnd
	})
}

// GetPeersBehindReports returns the resumed peers, and those that do not know yet that a report makes their disks stale.
func (s *Set) GetPeersBehindReports() quorum.Slots {
	return s.GetResumedPeers() | s.selectAnswered(func(slot int) bool {
		reply := s.replies[slot]
		return !reply.Trust.IsKnownStale() && s.reports.HasLostReport(slot, reply.Incarnation, reply.DiskHistory)
	})
}

// GetUnawarePeers returns the active peers that have not fenced this node for incarnation.
func (s *Set) GetUnawarePeers(incarnation quorum.Incarnation) quorum.Slots {
	return s.selectAnswered(func(slot int) bool {
		return s.replies[slot].Active && s.replies[slot].State.Fenced[s.host.Slot] < incarnation
	})
}

// HasSupersededPeer reports whether a chosen peer is a superseded copy that still runs. It lacks what its successor has acknowledged.
func (s *Set) HasSupersededPeer() bool {
	return s.chosen&s.selectAnswered(func(slot int) bool { return s.host.Vector[slot] > s.replies[slot].Incarnation }) != 0
}

// getUncopyable returns the unvouched peers with registry entries that this node lacks, and takes from them only after a statement.
func (s *Set) getUncopyable() quorum.Slots {
	return s.selectAnswered(func(slot int) bool {
		reply := s.replies[slot]
		return !s.disk.HasRestoreOrder() && reply.Trust == quorum.Unvouched && reply.Log.Checkpoint.Size > s.host.Registry.Size()
	})
}

// GetUnanswered returns the peers that have not replied to the attempt.
func (s *Set) GetUnanswered() quorum.Slots {
	return s.host.GetOtherOwners() &^ s.selectAnswered(func(int) bool { return true }) &^ s.abandoned
}

// RequestNewIncarnations ends a deadlock: this node cannot count the reply of an
// active peer that it has fenced, and no active node may know of that fence. It
// happens when a node's address returns to its older copy.
//
// This node's disk is unchecked, so it only asks the peer to recover again. It asks only a
// minority, and only while every owner runs and the others do not suffice, so that recovery can end.
func (s *Set) RequestNewIncarnations() {
	h := s.host
	var fenced quorum.Slots
	for slot := range s.host.GetOtherOwners().All() {
		reply := s.replies[slot]
		if reply == nil {
			return
		}
		if reply.Active && reply.Incarnation < s.host.Vector[slot] {
			fenced |= bitset.Only(slot)
		}
	}
	if fenced.Count() < h.Layout.Majority() && !s.CanRecoverFrom(s.GetReserved()) {
		h.Broadcast(h.Group, ^fenced, &wire.Superseded{Vector: *h.Vector, IsUnchecked: true})
	}
}

// DescribeUncounted says why no reservation of peers counts.
func (s *Set) DescribeUncounted(peers quorum.Slots) string {
	h := s.host
	var causes []string
	for _, cause := range []struct {
		slots  quorum.Slots
		format string
	}{
		{s.GetUnanswered(), "no answer from %s"},
		{s.selectAnswered(func(int) bool { return true }), "this node knows later incarnations of %s: " +
			"if its machine is from a rehearsal, start it with empty directories; if theirs were rolled back, put their latest data back, or run " + FormatRestoreCommand(h.Group)},
		{s.laterRestored, "the registry log of %s has a restore that this node takes only from a trusted disk: " +
			"run `qcmesh resume` or `qcmesh restore` if `qcmesh status` asks for it"},
		{s.abandoned, "the registry log of %s has forked before this node's last restore: " +
			"start with empty directories whichever side is from a rehearsal or has missed that restore"},
	} {
		if selected := peers & cause.slots; selected != 0 {
			causes, peers = append(causes, fmt.Sprintf(cause.format, s.host.ListOwners(h.Group, selected))), peers&^selected
		}
	}
	return strings.Join(causes, "; ")
}

// FormatRestoreCommand returns the command that restores group, for a status.
func FormatRestoreCommand(group topology.GroupID) string {
	return fmt.Sprintf("`qcmesh restore --group %d`", group)
}
