package bitset_test

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

func TestSetMatchesSortedIndexes(t *testing.T) {
	for _, indexes := range [][]int{{0}, {31}, {1, 2, 3}, {0, 15, 16, 30, 31}} {
		var set bitset.Set
		for _, index := range indexes {
			set |= bitset.Only(index)
		}
		if all := slices.Collect(set.All()); !slices.Equal(all, indexes) || set.Count() != len(indexes) || set.First() != indexes[0] {
			t.Errorf("set of %v has elements %v, count %d and first %d", indexes, all, set.Count(), set.First())
		}
		for index := range bitset.Every.All() {
			if rank, found := slices.BinarySearch(indexes, index); set.Rank(index) != rank || set.Has(index) != found {
				t.Errorf("set of %v: Rank(%d) is %d and Has is %t, expected %d and %t", indexes, index, set.Rank(index), set.Has(index), rank, found)
			}
		}
	}
}
