package paxos

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// promiseSet has, by slot, the registers in the replies to one phase 1.
type promiseSet [topology.MaxReplicas]wire.AcceptorState

// selectValue returns the value that phase 2 must propose, or nil if it may propose any.
// valid has the slots whose replies count, and is a majority. isDecided is false while the
// replies leave more than one value that may have been chosen.
func (s *promiseSet) selectValue(layout topology.Layout, valid quorum.Slots) (value []byte, isDecided bool) {
	var highest wire.AcceptorState
	for slot := range valid.All() {
		if highest.Accepted.IsBefore(s[slot].Accepted) {
			highest = s[slot]
		}
	}
	if !highest.HasValue() {
		return nil, true
	}
	if len(highest.Value) > 0 && !slices.ContainsFunc(s[:], func(other wire.AcceptorState) bool { return highest.ConflictsWith(&other) }) {
		return highest.Value, true
	}
	return s.selectAmongConflicting(layout, valid, highest.Accepted)
}

// selectAmongConflicting is selectValue for a highest ballot with several values. Each of them passed
// phase 1, so no lower ballot has chosen a value. The ballot's owner is the one silent owner
// that the group tolerates, so its reply says nothing, and every other reply is true.
func (s *promiseSet) selectAmongConflicting(layout topology.Layout, valid quorum.Slots, ballot wire.Ballot) (value []byte, isDecided bool) {
	// The acceptors in known have told which value of ballot they accepted, if any. All others may have accepted any.
	var known, holders quorum.Slots
	for slot := range (valid &^ bitset.Only(int(ballot.Slot))).All() {
		switch {
		case s[slot].Accepted != ballot:
			known |= bitset.Only(slot)
		case len(s[slot].Value) > 0:
			known, holders = known|bitset.Only(slot), holders|bitset.Only(slot)
		}
	}
	requiredCount := layout.Majority() - (layout.Replicas - known.Count())
	if requiredCount <= 0 {
		return nil, false
	}
	for slot := range holders.All() {
		holderCount := 0
		for other := range holders.All() {
			if bytes.Equal(s[other].Value, s[slot].Value) {
				holderCount++
			}
		}
		if holderCount < requiredCount {
			continue
		}
		if value != nil && !bytes.Equal(value, s[slot].Value) {
			return nil, false
		}
		value = s[slot].Value
	}
	return value, true
}
