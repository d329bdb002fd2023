package registry

import (
	"math"
	"slices"
	"sort"
)

// compactedRange is count consecutive epoch numbers that have one definition.
type compactedRange struct {
	first      uint64
	count      uint32
	definition definitionOffset
}

func (r compactedRange) precedes(next compactedRange) bool {
	return r.definition == next.definition && next.first-r.first == uint64(r.count) && r.count <= math.MaxUint32-next.count
}

// compactedRanges is disjoint and in ascending order. It keeps the definitions, so
// that a repeated registration is still told apart from a conflicting one, and a
// refusal still describes each signer.
type compactedRanges []compactedRange

// countStarted returns the number of ranges that start at or before number.
func (r compactedRanges) countStarted(number uint64) int {
	return sort.Search(len(r), func(index int) bool { return r[index].first > number })
}

func (r compactedRanges) find(number uint64) (definitionOffset, bool) {
	if index := r.countStarted(number) - 1; index >= 0 && number-r[index].first < uint64(r[index].count) {
		return r[index].definition, true
	}
	return 0, false
}

// add inserts a number that no range has.
func (r *compactedRanges) add(number uint64, offset definitionOffset) {
	index := r.countStarted(number)
	*r = slices.Insert(*r, index, compactedRange{first: number, count: 1, definition: offset})
	r.mergeWithNext(index)
	r.mergeWithNext(index - 1)
}

func (r *compactedRanges) mergeWithNext(index int) {
	if ranges := *r; index >= 0 && index+1 < len(ranges) && ranges[index].precedes(ranges[index+1]) {
		ranges[index].count += ranges[index+1].count
		*r = slices.Delete(ranges, index+1, index+2)
	}
}
