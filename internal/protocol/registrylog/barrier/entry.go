package barrier

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// entryBarriers is a registry owner's progress on the pending facts of one entry.
// They need the same confirmations, so they share one tally per group. Every
// registry owner tracks every barrier, so any of them can finish it, and each
// barrier completes independently of the others.
type entryBarriers struct {
	size          uint64
	barriers      []*barrierState
	completeCount int
	// waiting has the groups that have not confirmed yet.
	waiting  []groupTally
	since    time.Time
	nextSend time.Time
	isSent   bool
}

type barrierState struct {
	id                uint64
	waitingGroupCount int
}

type groupTally struct {
	group    topology.GroupID
	tally    quorum.Tally
	barriers []*barrierState
}

// searchGroup returns the index that group has or would have in the sorted e.waiting.
func (e *entryBarriers) searchGroup(group topology.GroupID) (index int, found bool) {
	return sort.Find(len(e.waiting), func(index int) int { return cmp.Compare(group, e.waiting[index].group) })
}

func (e *entryBarriers) addBarrier(pending *registry.Barrier) {
	barrier := &barrierState{id: pending.ID}
	for _, group := range pending.Groups {
		index, found := e.searchGroup(group)
		if !found {
			e.waiting = slices.Insert(e.waiting, index, groupTally{group: group})
		}
		e.waiting[index].barriers = append(e.waiting[index].barriers, barrier)
		barrier.waitingGroupCount++
	}
	e.barriers = append(e.barriers, barrier)
	e.recordIfComplete(barrier)
}

func (e *entryBarriers) recordIfComplete(barrier *barrierState) {
	if barrier.waitingGroupCount == 0 {
		e.completeCount++
	}
}

// removeMarked forgets the barriers whose markers are in the log.
func (e *entryBarriers) removeMarked(state *registry.Reader) {
	if state.CountBarriers(e.size) == len(e.barriers) {
		return
	}
	isMarked := func(barrier *barrierState) bool { return !state.IsBarrierPending(barrier.id) }
	e.barriers, e.completeCount = slices.DeleteFunc(e.barriers, isMarked), 0
	for _, barrier := range e.barriers {
		e.recordIfComplete(barrier)
	}
	for index := range e.waiting {
		e.waiting[index].barriers = slices.DeleteFunc(e.waiting[index].barriers, isMarked)
	}
	e.waiting = slices.DeleteFunc(e.waiting, func(waiting groupTally) bool { return len(waiting.barriers) == 0 })
}

// addUnconfirmedGroups adds the groups that wait for their owner at slot to the
// sorted set groups.
func (e *entryBarriers) addUnconfirmedGroups(groups []topology.GroupID, slot int) []topology.GroupID {
	for index := range e.waiting {
		if waiting := &e.waiting[index]; !waiting.tally.GetValid().Has(slot) {
			groups = append(groups, waiting.group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// endWait stops waiting for the group at index in e.waiting.
func (e *entryBarriers) endWait(index int) {
	for _, barrier := range e.waiting[index].barriers {
		barrier.waitingGroupCount--
		e.recordIfComplete(barrier)
	}
	e.waiting = slices.Delete(e.waiting, index, index+1)
}
