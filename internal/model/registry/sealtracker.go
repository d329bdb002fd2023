package registry

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// EarlierSeal has the rounds of an epoch that were sealed when the tracking of seals began.
type EarlierSeal struct {
	epochID uint32
	sealed  roundPrefix
}

// Code implements codec.Value.
func (e *EarlierSeal) Code(c *codec.Coder) {
	codec.Uint(c, &e.epochID)
	codec.Uint(c, &e.sealed.last)
	c.Bool(&e.sealed.hasRounds)
}

// SealTracker remembers which rounds were sealed at an earlier log size.
type SealTracker struct {
	// earlierSeals is nil unless seals are tracked. It has, by ID, the sealed rounds that changed epochs had before.
	earlierSeals map[uint32]roundPrefix
	untakenSeals []EarlierSeal
}

// StartTracking makes WasSealed refer to the current log. It takes memory for each epoch that changes until StopTracking.
// To continue an earlier tracking instead, pass all results of its TakeEarlierSeals up to the current log.
func (t *SealTracker) StartTracking(earlier ...EarlierSeal) {
	t.earlierSeals, t.untakenSeals = make(map[uint32]roundPrefix), nil
	for _, seal := range earlier {
		t.earlierSeals[seal.epochID] = seal.sealed
	}
}

// TakeEarlierSeals returns those of the epochs that have first changed since the last call.
func (t *SealTracker) TakeEarlierSeals() (taken []EarlierSeal) {
	taken, t.untakenSeals = t.untakenSeals, nil
	return taken
}

// StopTracking releases the memory of StartTracking.
func (t *SealTracker) StopTracking() { t.earlierSeals, t.untakenSeals = nil, nil }

// retainEarlierSeal must precede each change of the closure of row.
func (t *SealTracker) retainEarlierSeal(row *epochRow) {
	if _, isRetained := t.earlierSeals[row.id]; t.earlierSeals != nil && !isRetained {
		t.earlierSeals[row.id] = row.closure.Value().logged.sealed
		t.untakenSeals = append(t.untakenSeals, EarlierSeal{row.id, t.earlierSeals[row.id]})
	}
}

// WasSealed reports whether round is known to have been sealed at StartTracking.
func (t *SealTracker) WasSealed(epoch *Epoch, round uint64) bool {
	if sealed, isChanged := t.earlierSeals[epoch.ID]; isChanged {
		return sealed.contains(round)
	}
	return t.earlierSeals != nil && epoch.ID != CompactedEpochID && epoch.IsSealed(round)
}
