package lineage

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// Relations says which members of a committee share an ancestor. It is
// immutable and safe for concurrent use. In the zero value none do.
type Relations struct {
	anyRelated bitset.Set // the members whose element of related is not empty
	related    [certificate.MaxMembers]bitset.Set

	ancestorIDs   []string
	pairAncestors []uint16 // getPairIndex(a, b) -> index into ancestorIDs
}

// unrelated serves every committee without a shared ancestor: the usual case.
var unrelated Relations

func newRelations(memberCount int) *Relations {
	return &Relations{pairAncestors: make([]uint16, getPairIndex(0, memberCount))}
}

// Relate computes the relations among up to certificate.MaxMembers nodes. The
// result depends only on the edges among their ancestors and on the order of
// those edges, so it stays valid until one of the ancestors gets a new parent.
//
// It propagates to each ancestor the set of members that reach it. The queue
// starts in topological order, so without cycles each edge is relaxed once. A
// node is queued again only when its set grows, at most once per member.
func (g *Graph) Relate(members []Node) *Relations {
	g.ancestors = g.appendAncestors(g.ancestors[:0], members)
	ancestors := g.ancestors
	slices.Reverse(ancestors)
	g.reachedBy = extendWithZeros(g.reachedBy, len(g.nodes))
	for index, node := range members {
		g.reachedBy[node] |= bitset.Only(index)
	}
	g.setVisited(ancestors, true) // here, visited means queued
	for queue := ancestors; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		g.visited[node] = false
		for parent := range g.Parents(node) {
			added := g.reachedBy[node] &^ g.reachedBy[parent]
			g.reachedBy[parent] |= added
			if !g.visited[parent] && added != 0 {
				g.visited[parent] = true
				queue = append(queue, parent)
			}
		}
	}

	relations := &unrelated
	var previous bitset.Set
	for _, node := range ancestors {
		descendants := g.reachedBy[node]
		g.reachedBy[node] = 0
		if descendants.Count() < 2 || descendants&^previous == 0 {
			continue
		}
		if relations == &unrelated {
			relations = newRelations(len(members))
		}
		relations.addAncestor(g.GetID(node), descendants)
		previous = descendants
	}
	return relations
}

// addAncestor records id for each pair of descendants that has no ancestor yet.
func (r *Relations) addAncestor(id string, descendants bitset.Set) {
	isUsed := false
	for a := range descendants.All() {
		added := descendants &^ bitset.Only(a) &^ r.related[a]
		r.related[a] |= added
		for b := range added.All() {
			r.pairAncestors[getPairIndex(a, b)] = uint16(len(r.ancestorIDs))
			isUsed = true
		}
	}
	if isUsed {
		r.anyRelated |= descendants
		r.ancestorIDs = append(r.ancestorIDs, id)
	}
}

// getPairIndex numbers the unordered pairs of distinct members.
func getPairIndex(a, b int) int {
	high := max(a, b)
	return high*(high-1)/2 + min(a, b)
}

// Related returns the other members that share an ancestor with member index.
func (r *Relations) Related(index int) bitset.Set { return r.related[index] }

// SharedAncestor returns the lineage ID of an ancestor of the distinct members
// a and b, or "" if they share none. Without cycles it is a lowest common
// ancestor. Verifiers with the same log name the same one.
func (r *Relations) SharedAncestor(a, b int) string {
	if !r.related[a].Has(b) {
		return ""
	}
	return r.ancestorIDs[r.pairAncestors[getPairIndex(a, b)]]
}
