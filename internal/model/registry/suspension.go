package registry

import (
	"errors"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// MaxSuspendedEpochCount keeps the seals and prunes of one suspension within MaxUpdateBytes.
const MaxSuspendedEpochCount = 1024

// ErrSuspensionEnded is the error of an update whose condition no longer holds.
var ErrSuspensionEnded = errors.New("the update requires a suspension that another update has ended")

// Suspension makes a check of some epochs and their seal atomic. Owners endorse nothing in a suspended
// epoch, but refuse nothing either, so a suspension can be withdrawn. A log has at most one.
//
// With Epochs, it replaces any suspension with a lower ID. Without, it ends the one with ID, and the
// update's other facts are valid only while that is in force. A restore also ends a suspension,
// as does any registration, seal or prune in one of its committees. The zero value means none.
type Suspension struct {
	ID uint64
	// Epochs are suspended in all rounds.
	Epochs []Range
}

// Code implements codec.Value. ID comes last, so that no Update with a Suspension ends in RoutineUpdateSuffix.
func (m *Suspension) Code(c *codec.Coder) {
	codec.Slice(c, &m.Epochs, (*Range).Code)
	codec.Uint(c, &m.ID)
}

// suspensionState is the log's latest suspension, whose Epochs are empty once it has ended.
type suspensionState struct {
	Suspension
	isSuspended map[epochKey]bool
}

func newSuspensionState(suspension Suspension) suspensionState {
	state := suspensionState{Suspension: suspension}
	for _, epoch := range suspension.Epochs {
		setMapEntry(&state.isSuspended, epochKey{epoch.Committee, epoch.Epoch}, true)
	}
	return state
}

// GetSuspension returns the latest suspension. It has no Epochs if it has ended.
func (s *State) GetSuspension() Suspension { return s.suspension.Suspension }

// IsSuspended reports whether owners must hold round of epoch. A sealed round is refused instead.
func (s *State) IsSuspended(epoch *Epoch, round uint64) bool {
	return s.suspension.isSuspended[epochKey{epoch.Name, epoch.Number}] && !epoch.IsSealed(round)
}

// addSuspension must follow the update's other facts.
func (c *change) addSuspension(m *Suspension) error {
	current := &c.state.suspension
	switch isEnd := len(m.Epochs) == 0; {
	case m.ID == 0:
	case !isEnd && m.ID > current.ID, isEnd && m.ID == current.ID && len(current.Epochs) > 0:
		c.facts.Suspension, c.status = *m, UpdateNew
	case c.status == UpdateNew:
		return ErrSuspensionEnded
	}
	return nil
}

func (s *suspensionState) applyFacts(facts *Update) {
	if facts.Suspension.ID != 0 {
		*s = newSuspensionState(facts.Suspension)
		return
	}
	if len(s.Epochs) == 0 {
		return
	}
	isChanged := make(map[string]bool)
	for _, committee := range facts.Committees {
		isChanged[committee.Name] = true
	}
	for _, changed := range slices.Concat(facts.Seals, facts.Prunes) {
		isChanged[changed.Committee] = true
	}
	if len(facts.Restores) > 0 || slices.ContainsFunc(s.Epochs, func(epoch Range) bool { return isChanged[epoch.Committee] }) {
		*s = newSuspensionState(Suspension{ID: s.ID})
	}
}
