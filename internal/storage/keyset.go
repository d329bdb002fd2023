package storage

import (
	"math"
	"sort"
)

// KeyRange is the rounds from 0 to ThroughRound of the spaces from FirstSpace to LastSpace.
type KeyRange struct {
	FirstSpace, LastSpace uint32
	ThroughRound          uint64
}

// KeySet is an immutable list of ranges with disjoint spaces, in ascending order.
type KeySet []KeyRange

// Contains reports whether a range has key.
func (s KeySet) Contains(key Key) bool {
	lastRound, hasSpace := s.findLastRound(key.Space)
	return hasSpace && key.Round <= lastRound
}

func (s KeySet) findLastRound(space uint32) (round uint64, hasSpace bool) {
	index := sort.Search(len(s), func(index int) bool { return s[index].LastSpace >= space })
	if index == len(s) || s[index].FirstSpace > space {
		return 0, false
	}
	return s[index].ThroughRound, true
}

// Union returns the keys of both sets, in as few ranges as possible.
func (s KeySet) Union(other KeySet) KeySet {
	var union KeySet
	sets := [2]KeySet{s, other}
	// Each step covers the spaces from start up to the next boundary of either set.
	for start := uint32(0); len(sets[0])+len(sets[1]) > 0; {
		step, isCovered := KeyRange{FirstSpace: start, LastSpace: math.MaxUint32}, false
		for _, set := range sets {
			switch {
			case len(set) == 0:
			case set[0].FirstSpace > start:
				step.LastSpace = min(step.LastSpace, set[0].FirstSpace-1)
			default:
				step.LastSpace, step.ThroughRound = min(step.LastSpace, set[0].LastSpace), max(step.ThroughRound, set[0].ThroughRound)
				isCovered = true
			}
		}
		if isCovered {
			union = union.appendRange(step)
		}
		for index, set := range sets {
			if len(set) > 0 && set[0].LastSpace == step.LastSpace {
				sets[index] = set[1:]
			}
		}
		start = step.LastSpace + 1
	}
	return union
}

// appendRange builds a set. The spaces of added must follow all others.
func (s KeySet) appendRange(added KeyRange) KeySet {
	if last := len(s) - 1; last >= 0 && s[last].LastSpace+1 == added.FirstSpace && s[last].ThroughRound == added.ThroughRound {
		s[last].LastSpace = added.LastSpace
		return s
	}
	return append(s, added)
}
