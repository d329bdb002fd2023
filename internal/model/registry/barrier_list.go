package registry

import (
	"sort"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// BarrierList has the barriers that lack their marker.
type BarrierList struct {
	lastID        uint64
	pending       []*pendingBarrier // in ascending order of ID
	isEdgePending map[lineage.Edge]bool
}

// List returns the barriers in a new slice, in ascending order of ID.
func (l *BarrierList) List() []Barrier { return l.ListAfter(0) }

// ListAfter is List for the barriers with an ID above id.
func (l *BarrierList) ListAfter(id uint64) []Barrier {
	barriers := []Barrier{}
	for _, pending := range l.pending[l.findFirst(func(b *Barrier) bool { return b.ID > id }):] {
		barriers = append(barriers, pending.Barrier)
	}
	return barriers
}

// IsPending reports whether the barrier with the given ID lacks its marker.
func (l *BarrierList) IsPending(id uint64) bool {
	_, found := l.findIndex(id)
	return found
}

// CountWithSize returns the number of barriers with the given Size.
func (l *BarrierList) CountWithSize(size uint64) int {
	return l.findFirst(func(b *Barrier) bool { return b.Size > size }) - l.findFirst(func(b *Barrier) bool { return b.Size >= size })
}

func (l *BarrierList) findIndex(id uint64) (index int, found bool) {
	index = l.findFirst(func(b *Barrier) bool { return b.ID >= id })
	return index, index < len(l.pending) && l.pending[index].ID == id
}

// findFirst returns the index of the first barrier that matches, by binary search. All later barriers must match too.
func (l *BarrierList) findFirst(matches func(*Barrier) bool) int {
	return sort.Search(len(l.pending), func(index int) bool { return matches(&l.pending[index].Barrier) })
}

// add gives barrier, which belongs to the entry at logSize-1, the next ID.
func (l *BarrierList) add(barrier *pendingBarrier, logSize uint64) {
	for _, edge := range barrier.edges {
		setMapEntry(&l.isEdgePending, edge, true)
	}
	l.lastID++
	barrier.ID, barrier.Size, barrier.Groups = l.lastID, logSize, barrier.groups.listGroups()
	l.pending = append(l.pending, barrier)
}

// remove returns nil if the barrier with the given ID is not pending.
func (l *BarrierList) remove(id uint64) *pendingBarrier {
	index, found := l.findIndex(id)
	if !found {
		return nil
	}
	barrier := l.pending[index]
	// Markers mostly follow the order of the barriers, so few precede this one.
	copy(l.pending[1:], l.pending[:index])
	l.pending[0], l.pending = nil, l.pending[1:]
	return barrier
}

func (l *BarrierList) forgetEdges(edges []lineage.Edge) {
	for _, edge := range edges {
		delete(l.isEdgePending, edge)
	}
}
