package lineage

import "github.com/wilhaven/qcmesh/internal/base/bitset"

// maxPrefixEdgeCount bounds the edges that RelateByEdgePrefix reads for one member.
const maxPrefixEdgeCount = 4096

// RelateByEdgePrefix relates members as the graph did when it had edgeCount edges.
// It omits a relation that lies beyond the nearest maxPrefixEdgeCount edges of a member.
func (g *Graph) RelateByEdgePrefix(members []Node, edgeCount int) *Relations {
	relations, reachedBy := newRelations(len(members)), make(map[Node]bitset.Set)
	for index, member := range members {
		readCount := 0
		for queue := []Node{member}; len(queue) > 0; queue = queue[1:] {
			node := queue[0]
			if reachedBy[node].Has(index) {
				continue
			}
			if reachedBy[node] |= bitset.Only(index); reachedBy[node].Count() > 1 {
				relations.addAncestor(g.GetID(node), reachedBy[node])
			}
			for next := g.nodes[node].firstParent; next != 0 && readCount < maxPrefixEdgeCount; next = g.edges[next-1].nextParent {
				if readCount++; int(next) <= edgeCount {
					queue = append(queue, g.edges[next-1].Parent)
				}
			}
		}
	}
	return relations
}
