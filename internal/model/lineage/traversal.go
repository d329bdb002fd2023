package lineage

import (
	"math"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// Traversal is the part of one Relate whose duration grows with the graph.
type Traversal struct {
	members   []Node
	connected bitset.Set
	oldest    oldestAncestors
	// edges aliases those of the graph, which never modifies one.
	edges     []edgeRecord
	nodeCount int
}

// StartRelate returns the result of Relate, or else a Traversal if that would read over maxNamingEdgeCount edges.
func (g *Graph) StartRelate(members []Node) (*Relations, *Traversal) {
	oldest, connected := g.findOldestInIndex(members)
	if connected == 0 {
		return g.nameRelations(members, oldest), nil
	}
	var starts []Node
	for index := range connected.All() {
		starts = append(starts, members[index])
	}
	if len(g.listFrontier(starts, maxNamingEdgeCount)) == 0 {
		return g.Relate(members), nil
	}
	return nil, &Traversal{members: slices.Clone(members), connected: connected, oldest: oldest, edges: g.edges, nodeCount: len(g.nodes)}
}

// Run may run on another goroutine while the graph is used, and while it grows.
func (t *Traversal) Run() {
	detached := Graph{nodes: make([]nodeRecord, t.nodeCount), edges: t.edges}
	for index := range t.edges {
		detached.nodes[t.edges[index].Child].firstParent = link(index + 1)
	}
	detached.visitSharedAncestors(t.members, t.connected, math.MaxInt, t.oldest.addAncestor)
}

// FinishRelate returns the result of Relate after t has run. No ancestor of the members may have got a parent since StartRelate.
func (g *Graph) FinishRelate(t *Traversal) *Relations { return g.nameRelations(t.members, t.oldest) }
