package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// attemptTable holds the open attempts, and reuses the memory of ended ones.
type attemptTable struct {
	open []*attempt
	byID map[clientwire.RequestID]*attempt
	idle []*attempt
}

// addAttempt returns an open attempt that has only its ID.
func (t *attemptTable) addAttempt(id clientwire.RequestID) *attempt {
	var a *attempt
	if last := len(t.idle) - 1; last >= 0 {
		a, t.idle = t.idle[last], t.idle[:last]
	} else {
		a = new(attempt)
	}
	a.id, a.index = id, len(t.open)
	t.open, t.byID[id] = append(t.open, a), a
	return a
}

// removeAttempt releases a. Later replies to its requests are ignored.
func (t *attemptTable) removeAttempt(a *attempt) {
	last := t.open[len(t.open)-1]
	last.index, t.open[a.index] = a.index, last
	t.open = t.open[:len(t.open)-1]
	delete(t.byID, a.id)
	*a = attempt{votes: a.votes}
	if len(t.idle) <= max(len(t.open), 1) { // memory shrinks again after a burst
		t.idle = append(t.idle, a)
	}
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
