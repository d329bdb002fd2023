package registry

import "sort"

// ListBarriersAfter returns the pending barriers with an ID above id, in ascending order.
func (s *State) ListBarriersAfter(id uint64) []Barrier {
	var barriers []Barrier
	for _, pending := range s.barriers[s.searchBarriers(func(b *Barrier) bool { return b.ID > id }):] {
		barriers = append(barriers, pending.Barrier)
	}
	return barriers
}

// IsBarrierPending reports whether the barrier with the given ID lacks its marker.
func (s *State) IsBarrierPending(id uint64) bool {
	index := s.searchBarriers(func(b *Barrier) bool { return b.ID >= id })
	return index < len(s.barriers) && s.barriers[index].ID == id
}

// CountBarriers returns the number of pending barriers with the given Size.
func (s *State) CountBarriers(size uint64) int {
	return s.searchBarriers(func(b *Barrier) bool { return b.Size > size }) - s.searchBarriers(func(b *Barrier) bool { return b.Size >= size })
}

// searchBarriers returns the index of the first pending barrier that matches, by
// binary search. All later barriers must match too.
func (s *State) searchBarriers(matches func(*Barrier) bool) int {
	return sort.Search(len(s.barriers), func(index int) bool { return matches(&s.barriers[index].Barrier) })
}
