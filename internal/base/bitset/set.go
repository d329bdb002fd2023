// Package bitset represents subsets of a committee, or of a group, as bitmasks,
// and larger sets as bitmaps.
package bitset

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// Set is a set of member indexes, 0 to 31. Combine sets with |, & and &^.
type Set uint32

// Every is the set of all indexes.
const Every = ^Set(0)

// Only returns the set that holds just index.
func Only(index int) Set { return 1 << index }

// Has reports whether index is in the set.
func (s Set) Has(index int) bool { return s&Only(index) != 0 }

// Count returns the number of members.
func (s Set) Count() int { return bits.OnesCount32(uint32(s)) }

// First returns the lowest index of a set that is not empty.
func (s Set) First() int { return bits.TrailingZeros32(uint32(s)) }

// Rank returns the number of members below index.
func (s Set) Rank(index int) int { return (s & (Only(index) - 1)).Count() }

// All iterates over the indexes in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0; rest &= rest - 1 {
			if !yield(rest.First()) {
				return
			}
		}
	}
}

// String lists the indexes.
func (s Set) String() string { return fmt.Sprint(slices.Collect(s.All())) }
