package registry

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// MinRestoreIDStep is the least difference between a restore order's MinIncarnation and every
// restore ID and incarnation that is known when it is signed.
//
// Each start of a node adds 1<<32 to its incarnation, and a rollback erases those starts. The
// restored group's incarnations must exceed them all. This step allows for 1,024 erased starts. The
// restore ID, a time in nanoseconds, is a floor too, and allows for one start per 4.3 s.
const MinRestoreIDStep = 1 << 42

const (
	// unusedEpochCount is the number of consecutive epoch numbers that count as unused after a restore.
	unusedEpochCount = 100_000
	// MinRestoreInterval is the least difference between two restore IDs. It keeps their unused epoch numbers apart.
	MinRestoreInterval = unusedEpochCount * uint64(time.Microsecond)
)

// GetUnusedEpoch returns the time of a restore in microseconds, which JSON numbers hold exactly. No
// earlier epoch has that number, if it came from a counter, from a clock or from an earlier restore.
func GetUnusedEpoch(restoreID uint64) uint64 { return restoreID / uint64(time.Microsecond) }

// CheckRestoreValue rejects a restore ID or a MinIncarnation that could leave no room for a later restore.
// The limit exceeds every time in nanoseconds. It grows with now, so the highest admitted value has a successor.
func CheckRestoreValue(name string, value uint64, now time.Time) error {
	if limit := 1<<63 + uint64(max(now.UnixNano(), 0)); value > limit {
		return fmt.Errorf("%s is %d, expected at most %d", name, value, limit)
	}
	return nil
}

// UnknownEpochsMarker is an element for Update.Restores that restores no group. Beside a
// new restore, it records that the rollback may have erased epochs which the restore could not name.
var UnknownEpochsMarker = Restore{}

// unknownEpochs describes the epochs that may have been erased before the last UnknownEpochsMarker.
type unknownEpochs struct {
	arePossible bool
	// lowestSince has, by committee, the lowest number of the open epochs that were registered since.
	lowestSince []optionalNumber
}

type optionalNumber struct {
	value uint64
	isSet bool
}

func (u *unknownEpochs) Code(c *codec.Coder) {
	c.Bool(&u.arePossible)
	codec.Slice(c, &u.lowestSince, func(number *optionalNumber, c *codec.Coder) {
		codec.Uint(c, &number.value)
		c.Bool(&number.isSet)
	})
}

func (u *unknownEpochs) addRegistration(committee committeeIndex, number uint64) {
	if u.mayInclude(committee, number) {
		u.lowestSince = append(u.lowestSince, make([]optionalNumber, max(int(committee)+1-len(u.lowestSince), 0))...)
		u.lowestSince[committee] = optionalNumber{value: number, isSet: true}
	}
}

func (u *unknownEpochs) mayInclude(committee committeeIndex, number uint64) bool {
	return u.arePossible && (int(committee) >= len(u.lowestSince) || !u.lowestSince[committee].isSet || number < u.lowestSince[committee].value)
}

// MayLackEpochs reports whether a rollback may have erased epochs of which nothing is left.
func (t *EpochTable) MayLackEpochs() bool { return t.unknownEpochs.arePossible }

// MayHaveLostEpoch reports whether an unregistered epoch may have been in use before a rollback.
// An epoch that was registered after the restore vouches for its own number and all higher ones.
func (s *State) MayHaveLostEpoch(name string, number uint64) bool {
	if !s.Epochs.mayIncludeEpoch(name, number) {
		return false
	}
	unused, hasUnused := s.FindUnusedEpoch(name)
	return !hasUnused || number < unused || number-unused >= unusedEpochCount
}

func (t *EpochTable) mayIncludeEpoch(name string, number uint64) bool {
	committee, isKnown := t.byName[name]
	return t.unknownEpochs.arePossible && (!isKnown || t.unknownEpochs.mayInclude(committee, number))
}

// FindUnusedEpoch returns a number above all of the committee's epochs that no rollback has erased, unless there is none.
func (s *State) FindUnusedEpoch(name string) (number uint64, isFound bool) {
	highest, step := slices.Max(append(s.Epochs.ListEpochNumbers(name), 0)), uint64(1)
	if s.Epochs.mayIncludeEpoch(name, highest) {
		step = GetUnusedEpoch(s.Groups.GetRestoreID(topology.RegistryGroup))
		if highest < step {
			return step, true
		}
	}
	number, carry := bits.Add64(highest, step, 0)
	return number, carry == 0
}

// addReusedEpoch notes an existing epoch that the update both registers as restored and seals.
func (c *change) addReusedEpoch(key epochKey) {
	if row, _, _ := c.state.Epochs.findEpoch(key); row != nil && row.closure.Value().restoredGroups != row.stripes {
		c.reusedEpochs, c.status = append(c.reusedEpochs, key), UpdateNew
	}
}

// markRestored records that every stripe of the epoch may have lost records.
func (s *State) markRestored(key epochKey) {
	row, _, _ := s.Epochs.findEpoch(key)
	next := row.closure.Value()
	next.restoredGroups, row.version = row.stripes, s.Size()
	s.setClosure(row, next)
}

// BuildReuseSeal returns an update that seals, with an incomplete history, those of epochs which are
// registered and do not have that history yet.
func (s *State) BuildReuseSeal(epochs []Committee) *Update {
	update := new(Update)
	for _, epoch := range epochs {
		key := epochKey{epoch.Name, epoch.Epoch}
		if row, definition, _ := s.Epochs.findEpoch(key); row != nil && row.closure.Value().restoredGroups != row.stripes {
			committee := s.Signers.buildCommittee(key, definition)
			committee.Restored = true
			update.Committees = append(update.Committees, *committee)
			update.Seals = append(update.Seals, Range{Committee: key.name, Epoch: key.number, ThroughRound: AllRounds})
		}
	}
	return update
}
