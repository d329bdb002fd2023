package lineage

import (
	"maps"
	"math"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
)

// maxNamingEdgeCount bounds the search for a lowest common ancestor, which only
// provides a name, to about 0.2 ms. See journal/decisions/lineage-index.md.
const maxNamingEdgeCount = 4096

// Relate computes the relations among up to certificate.MaxMembers nodes. The
// result depends only on their ancestors and on the order of the edges among
// those, so it stays valid until one of the ancestors gets a new parent.
//
// The work is independent of the size of the graph, except for members that are
// connected and have more origins than an originSet holds, none of them shared.
// Relate traverses the ancestors of those members. StartRelate leaves that to its caller.
func (g *Graph) Relate(members []Node) *Relations {
	return g.nameRelations(members, g.findOldestShared(members))
}

func (g *Graph) findOldestShared(members []Node) oldestAncestors {
	oldest, connected := g.findOldestInIndex(members)
	if connected != 0 {
		g.visitSharedAncestors(members, connected, math.MaxInt, oldest.addAncestor)
	}
	return oldest
}

// oldestAncestors maps sets of members to an ancestor that they share. Each
// related pair is in a set that maps to its lowest-numbered shared ancestor.
type oldestAncestors map[bitset.Set]Node

func (o *oldestAncestors) addAncestor(ancestor Node, descendants bitset.Set) {
	if *o == nil {
		*o = make(oldestAncestors)
	}
	if known, found := (*o)[descendants]; !found || ancestor < known {
		(*o)[descendants] = ancestor
	}
}

func (g *Graph) nameRelations(members []Node, oldest oldestAncestors) *Relations {
	if len(oldest) == 0 {
		return &unrelated
	}
	var related bitset.Set
	for descendants := range oldest {
		related |= descendants
	}
	relations := g.relateByTraversal(members, related, maxNamingEdgeCount)
	compareAges := func(a, b bitset.Set) int { return int(oldest[a]) - int(oldest[b]) }
	for _, descendants := range slices.SortedFunc(maps.Keys(oldest), compareAges) {
		relations.addAncestor(g.GetID(oldest[descendants]), descendants)
	}
	return relations
}

// findOldestInIndex also returns the members whose pairs need a traversal.
func (g *Graph) findOldestInIndex(members []Node) (oldest oldestAncestors, connected bitset.Set) {
	var undecided []bitset.Set // of pairs
	for b := range members {
		for a := range b {
			first, second := &g.ancestries[members[a]].origins, &g.ancestries[members[b]].origins
			pair := bitset.Only(a) | bitset.Only(b)
			switch shared := first.findShared(second); {
			case shared != noNode:
				oldest.addAncestor(shared, pair)
			case !first.isComparable(second) && !second.isComparable(first):
				undecided = append(undecided, pair)
			}
		}
	}
	return oldest, g.selectConnected(members, undecided)
}

// selectConnected returns the members of those pairs that have ancestors in one component.
func (g *Graph) selectConnected(members []Node, pairs []bitset.Set) (connected bitset.Set) {
	if len(pairs) == 0 {
		return 0
	}
	byComponent := make(map[Node]bitset.Set)
	for index, node := range members {
		for _, component := range g.listComponents(node) {
			byComponent[component] |= bitset.Only(index)
		}
	}
	for _, descendants := range byComponent {
		for _, pair := range pairs {
			if pair&^descendants == 0 {
				connected |= pair
			}
		}
	}
	return connected
}

// relateByTraversal relates the selected members through the ancestors that the
// nearest maxEdgeCount edges lead to.
func (g *Graph) relateByTraversal(members []Node, selected bitset.Set, maxEdgeCount int) *Relations {
	relations := newRelations(len(members))
	g.visitSharedAncestors(members, selected, maxEdgeCount, func(ancestor Node, descendants bitset.Set) {
		relations.addAncestor(g.GetID(ancestor), descendants)
	})
	return relations
}

// visitSharedAncestors calls visit, children before parents, for each ancestor of
// two or more selected members. It follows at most maxEdgeCount distinct edges.
//
// It propagates to each ancestor the set of members that reach it. The queue
// starts in topological order, so without cycles each edge is relaxed once. A
// node is queued again only when its set grows, at most once per member.
func (g *Graph) visitSharedAncestors(members []Node, selected bitset.Set, maxEdgeCount int, visit func(Node, bitset.Set)) {
	var starts []Node
	g.reachedBy = reuse.ExtendWithZeros(g.reachedBy, len(g.nodes))
	for index := range selected.All() {
		starts = append(starts, members[index])
		g.reachedBy[members[index]] |= bitset.Only(index)
	}
	frontier := g.listFrontier(starts, maxEdgeCount)
	setFlags(g.isFrontier, frontier, true)
	g.ancestors = g.appendAncestors(g.ancestors[:0], starts)
	slices.Reverse(g.ancestors)
	setFlags(g.visited, g.ancestors, true) // here, visited means queued
	for queue := g.ancestors; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		g.visited[node] = false
		if g.isFrontier[node] {
			continue
		}
		for parent := range g.Parents(node) {
			added := g.reachedBy[node] &^ g.reachedBy[parent]
			g.reachedBy[parent] |= added
			if !g.visited[parent] && added != 0 {
				g.visited[parent] = true
				queue = append(queue, parent)
			}
		}
	}
	setFlags(g.isFrontier, frontier, false)
	for _, node := range g.ancestors {
		if descendants := g.reachedBy[node]; descendants.Count() > 1 {
			visit(node, descendants)
		}
		g.reachedBy[node] = 0
	}
}

// listFrontier searches breadth-first from starts through at most maxEdgeCount
// edges, and returns the nodes that it reached without reading all their parents.
func (g *Graph) listFrontier(starts []Node, maxEdgeCount int) []Node {
	g.extendFlags()
	if maxEdgeCount >= len(g.edges) {
		return nil
	}
	reached := append(g.ancestors[:0], starts...)
	setFlags(g.visited, starts, true)
	index, edgeCount := 0, 0
search:
	for ; index < len(reached); index++ {
		for parent := range g.Parents(reached[index]) {
			if edgeCount == maxEdgeCount {
				break search
			}
			edgeCount++
			if !g.visited[parent] {
				g.visited[parent] = true
				reached = append(reached, parent)
			}
		}
	}
	setFlags(g.visited, reached, false)
	g.ancestors = reached
	return slices.Clone(reached[index:])
}
