package metadata

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Membership is the node's stored status in its group. It implements host.Membership. A method
// that does not say that it saves leaves its change for the next write.
type Membership struct{ store *Store }

// GetMembership returns the view for recovery.
func (s *Store) GetMembership() Membership { return Membership{s} }

// IsRecovering reports whether the node is not active yet.
func (m Membership) IsRecovering() bool { return m.store.state.Recovering }

// GetVector returns the incarnations that this node has fenced.
func (m Membership) GetVector() quorum.Vector { return m.store.state.Fenced }

// GetRestoreID returns the ID of the group's latest restore order.
func (m Membership) GetRestoreID() uint64 { return m.store.state.RestoreID }

// GetGroupState returns what a recovering peer joins. The caller must not keep or modify its Observations.
func (m Membership) GetGroupState() wire.GroupState { return m.store.state.GroupState }

// GetProgress returns the last incarnation that was active on this disk and, while the
// node is recovering, the log position at which it stopped.
func (m Membership) GetProgress() wire.Progress { return m.store.state.Progress }

// IsKnownStale reports whether the disk is known to lack writes that this node has acknowledged.
func (m Membership) IsKnownStale() bool { return m.store.state.KnownStale }

// Save writes the metadata.
func (m Membership) Save() {
	m.store.hasUnsavedState = false
	m.store.host.Put(stateKey, 0, &m.store.state)
}

// MarkStale sets IsKnownStale, and saves.
func (m Membership) MarkStale() {
	m.store.state.KnownStale = true
	m.Save()
}

// ClearKnownStale resets IsKnownStale.
func (m Membership) ClearKnownStale() { m.store.state.KnownStale = false }

// RaiseReserved saves the reservation of incarnation for slot, unless it has a higher or equal one.
func (m Membership) RaiseReserved(slot int, incarnation quorum.Incarnation) {
	m.raiseIncarnation(&m.store.state.Reserved[slot], incarnation)
}

// RaiseFenced saves the fence of incarnation for slot, unless it has a higher or equal one.
func (m Membership) RaiseFenced(slot int, incarnation quorum.Incarnation) {
	m.raiseIncarnation(&m.store.state.Fenced[slot], incarnation)
}

func (m Membership) raiseIncarnation(element *quorum.Incarnation, incarnation quorum.Incarnation) {
	if *element < incarnation {
		*element = incarnation
		m.Save()
	}
}

// JoinGroupState raises each value to at least the one in other.
func (m Membership) JoinGroupState(other *wire.GroupState) {
	s := &m.store.state
	s.Fenced.Join(&other.Fenced)
	s.Reserved.Join(&other.Reserved)
	s.RestoreID = max(s.RestoreID, other.RestoreID)
	m.store.joinObservations(other.Observations)
}

// Activate lets the node count in majorities as incarnation, and saves. The node is active before
// that write is durable. That is safe because each of its replies waits for all earlier writes.
func (m Membership) Activate(incarnation quorum.Incarnation) {
	s := &m.store.state
	s.Fenced[m.store.host.GetSlot()] = incarnation
	s.Progress = wire.Progress{Incarnation: incarnation}
	s.Recovering = false
	m.Save()
}

// Deactivate makes the node recovering, with the current end of its log as its progress.
func (m Membership) Deactivate() {
	m.store.state.Recovering, m.store.state.Progress.Position = true, m.store.host.GetStore().GetEnd()
}
