package lineage

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

const everyone = ^bitset.Set(0)

// buildRelations gives each pair a < b for which isRelated holds its own parent.
func buildRelations(memberCount int, isRelated func(a, b int) bool) *Relations {
	var graph Graph
	members := addNodes(&graph, memberCount)
	for b := range members {
		for a := range b {
			if isRelated(a, b) {
				parent := graph.AddNode(fmt.Sprintf("%d-%d", a, b))
				graph.AddEdge(Edge{members[a], parent})
				graph.AddEdge(Edge{members[b], parent})
			}
		}
	}
	return graph.Relate(members)
}

// selectByEnumeration visits every independent set.
func selectByEnumeration(relations *Relations, candidates bitset.Set) bitset.Set {
	if candidates == 0 {
		return 0
	}
	last := bits.Len32(uint32(candidates)) - 1
	others := candidates &^ bitset.Only(last)
	with := bitset.Only(last) | selectByEnumeration(relations, others&^relations.Related(last))
	without := selectByEnumeration(relations, others)
	if with.Count() > without.Count() || with.Count() == without.Count() && with.Has((with^without).First()) {
		return with
	}
	return without
}

func checkSelection(t *testing.T, relations *Relations, eligible bitset.Set) {
	t.Helper()
	if actual, expected := relations.SelectIndependent(eligible), selectByEnumeration(relations, eligible); actual != expected {
		t.Fatalf("SelectIndependent(%b) = %b, expected %b; relations %b", eligible, actual, expected, relations.related)
	}
}

func TestSelectionMatchesEnumerationOnEveryGraphOfSixMembers(t *testing.T) {
	for pairs := range 1 << 15 {
		checkSelection(t, buildRelations(6, func(a, b int) bool { return pairs>>getPairIndex(a, b)&1 == 1 }), 1<<6-1)
	}
}

func TestSelectionMatchesEnumerationOnRandomGraphs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		density := random.Float64() * random.Float64()
		relations := buildRelations(32, func(int, int) bool { return random.Float64() < density })
		checkSelection(t, relations, bitset.Set(random.Uint32()))
		if density > 0.12 {
			checkSelection(t, relations, everyone)
		}
	}
}

func TestSelectionIsNotGreedy(t *testing.T) {
	star := buildRelations(8, func(a, _ int) bool { return a == 0 })
	if actual := star.SelectIndependent(0xff); actual != 0xfe {
		t.Errorf("selected %b, expected every member but the one that bridges them", actual)
	}
}

func isAtOffset(offsets ...int) func(a, b int) bool {
	return func(a, b int) bool {
		for _, offset := range offsets {
			if b-a == offset || b-a == 32-offset {
				return true
			}
		}
		return false
	}
}

func BenchmarkSelectIndependent(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, shape := range []struct {
		name        string
		memberCount int
		isRelated   func(a, b int) bool
	}{
		{"unrelated", 11, func(int, int) bool { return false }},
		{"seven-clones", 11, func(_, b int) bool { return b < 7 }},
		{"ring", 11, func(a, b int) bool { return b-a == 1 || b-a == 10 }},
		{"ring", 32, isAtOffset(1)},
		{"triangles", 32, func(a, b int) bool { return a/3 == b/3 }},
		{"hypercube", 32, func(a, b int) bool { return bits.OnesCount(uint(a^b)) == 1 }},
		{"octahedra", 32, func(a, b int) bool { return a/6 == b/6 && a/2 != b/2 }},
		{"4-regular", 32, isAtOffset(1, 6)},
		{"6-regular", 32, isAtOffset(1, 4, 10)},
		{"8-regular", 32, isAtOffset(1, 4, 10, 15)},
		{"random", 32, func(int, int) bool { return random.IntN(5) == 0 }},
	} {
		relations := buildRelations(shape.memberCount, shape.isRelated)
		b.Run(fmt.Sprintf("%s/members=%d", shape.name, shape.memberCount), func(b *testing.B) {
			for b.Loop() {
				relations.SelectIndependent(everyone >> (32 - shape.memberCount))
			}
		})
	}
}
