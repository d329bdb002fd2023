package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// maxRetainedAttempts bounds the idle attempts beyond one per open attempt.
const maxRetainedAttempts = 16

// attemptTable has the open attempts, and reuses the memory of those that have ended. The zero value is empty.
type attemptTable struct {
	open []*attempt
	byID map[clientwire.RequestID]*attempt
	idle []*attempt
}

func (t *attemptTable) add(id clientwire.RequestID) (a *attempt) {
	if last := len(t.idle) - 1; last >= 0 {
		a = t.idle[last]
		t.idle = slices.Delete(t.idle, last, last+1)
	} else {
		a = new(attempt)
	}
	if t.byID == nil {
		t.byID = make(map[clientwire.RequestID]*attempt)
	}
	a.id, a.index = id, len(t.open)
	t.open, t.byID[id] = append(t.open, a), a
	return a
}

func (t *attemptTable) changeID(a *attempt, id clientwire.RequestID) {
	delete(t.byID, a.id)
	a.id, t.byID[id] = id, a
}

// remove keeps a for reuse, and releases the memory of a burst as the burst ends. It uses no
// timer, so that an idle client has none.
func (t *attemptTable) remove(a *attempt) {
	last := t.open[len(t.open)-1]
	last.index, t.open[a.index] = a.index, last
	t.open = slices.Delete(t.open, len(t.open)-1, len(t.open))
	delete(t.byID, a.id)
	*a = attempt{tally: a.tally.Recycle()}
	t.idle = append(t.idle, a)
	if maxCount := len(t.open) + maxRetainedAttempts; len(t.idle) > maxCount {
		t.idle = reuse.ShrinkSlice(slices.Delete(t.idle, maxCount, len(t.idle)))
	}
	if len(t.open) == 0 && cap(t.open) > reuse.MaxRetainedCapacity {
		t.open, t.byID = nil, nil
	}
}

// findAwaiting returns the attempt that waits for link's reply to id, and the
// slot of link. The attempt is nil if it has ended.
func (t *attemptTable) findAwaiting(link *Link, id clientwire.RequestID) (*attempt, int) {
	if a := t.byID[id]; a != nil {
		if slot := slices.Index(a.awaited[:], link); slot >= 0 {
			return a, slot
		}
	}
	return nil, 0
}

// takeAnswer is findAwaiting, and also records that the reply is no longer outstanding.
func (t *attemptTable) takeAnswer(link *Link, id clientwire.RequestID) (*attempt, int) {
	a, slot := t.findAwaiting(link, id)
	if a != nil {
		a.awaited[slot] = nil
	}
	return a, slot
}

// listAwaiting returns the IDs of the attempts that wait for a reply on link.
func (t *attemptTable) listAwaiting(link *Link) (ids []clientwire.RequestID) {
	for _, a := range t.open {
		if slices.Contains(a.awaited[:], link) {
			ids = append(ids, a.id)
		}
	}
	return ids
}
