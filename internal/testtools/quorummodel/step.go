package quorummodel

import (
	"fmt"
	"math/bits"
	"strings"
)

// firstCopyIndex is the index of the second machine of owner 0 in a diskSet.
const firstCopyIndex = 6

// diskSet has bit i for the original machine of owner i, and bit firstCopyIndex+i for its second machine, which is written i'.
type diskSet uint16

func getDiskSlot(index int) int { return index % firstCopyIndex }

func (s diskSet) countDisks() int { return bits.OnesCount16(uint16(s)) }

func (s diskSet) hasDisk(index int) bool { return s>>index&1 != 0 }

// iterateIndexes is an iter.Seq of the indexes in s.
func (s diskSet) iterateIndexes(yield func(int) bool) {
	for s != 0 && yield(bits.TrailingZeros16(uint16(s))) {
		s &= s - 1
	}
}

// iterateSubsets is an iter.Seq of the nonempty subsets of s that have at most one machine per owner.
func (s diskSet) iterateSubsets(yield func(diskSet) bool) {
	for subset := s; subset != 0; subset = (subset - 1) & s {
		if subset&(subset>>firstCopyIndex) == 0 && !yield(subset) {
			return
		}
	}
}

func (s diskSet) String() string {
	var names []string
	for slot := range firstCopyIndex {
		if s.hasDisk(slot) {
			names = append(names, fmt.Sprint(slot))
		}
		if s.hasDisk(firstCopyIndex + slot) {
			names = append(names, fmt.Sprint(slot, "'"))
		}
	}
	return strings.Join(names, ",")
}

// step describes one transition. It is formatted only for a counterexample, so a search allocates nothing for it.
type step struct {
	format        string
	arguments     [2]int
	argumentCount int
	// subjects and objects precede and follow the text.
	subjects, objects diskSet
}

func newStep(format string, arguments ...int) (s step) {
	s.format, s.argumentCount = format, copy(s.arguments[:], arguments)
	return s
}

func newDiskStep(subjects diskSet, text string, objects diskSet) step {
	return step{format: text, subjects: subjects, objects: objects}
}

func (s step) String() string {
	text := fmt.Sprintf(s.format, []any{s.arguments[0], s.arguments[1]}[:s.argumentCount]...)
	return strings.TrimSpace(s.subjects.String() + " " + text + " " + s.objects.String())
}
