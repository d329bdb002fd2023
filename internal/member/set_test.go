package member_test

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/member"
)

func TestSetMatchesSortedIndexes(t *testing.T) {
	for _, indexes := range [][]int{{0}, {31}, {1, 2, 3}, {0, 15, 16, 30, 31}} {
		var set member.Set
		for _, index := range indexes {
			set |= member.Only(index)
		}
		if all := slices.Collect(set.All()); !slices.Equal(all, indexes) || set.Count() != len(indexes) || set.First() != indexes[0] {
			t.Errorf("set of %v has elements %v, count %d and first %d", indexes, all, set.Count(), set.First())
		}
		for index := range member.Every.All() {
			if rank, found := slices.BinarySearch(indexes, index); set.Rank(index) != rank || set.Has(index) != found {
				t.Errorf("set of %v: Rank(%d) is %d and Has is %t, expected %d and %t", indexes, index, set.Rank(index), set.Has(index), rank, found)
			}
		}
	}
}
