package lineage

import (
	"cmp"
	"math"
	"slices"
)

// noNode fills the unused elements of an originSet. It sorts after every node.
const noNode Node = math.MaxUint32

// originSet holds the lowest-numbered origins among a node's ancestors, in
// ascending order. It has all of them if its last element is noNode.
//
// Every node without a lower-numbered parent is an origin, so the lowest-numbered
// ancestor that two nodes share is one, also in a cycle. Other nodes may be
// origins too, depending on the order of the edges. No result depends on that.
type originSet [8]Node

func newOriginSet(node Node) originSet {
	return originSet{node, noNode, noNode, noNode, noNode, noNode, noNode, noNode}
}

// add reports whether origin is new and low enough to enter the set.
func (s *originSet) add(origin Node) bool {
	for index := range s {
		if s[index] == origin {
			return false
		}
		if s[index] > origin {
			copy(s[index+1:], s[index:])
			s[index] = origin
			return true
		}
	}
	return false
}

// findShared returns the lowest origin in both sets, or noNode.
func (s *originSet) findShared(other *originSet) Node {
	for _, origin := range s {
		if origin == noNode || slices.Contains(other[:], origin) {
			return origin
		}
	}
	return noNode
}

// isComparable reports whether s is complete, and other would hold each origin
// of s that its node has. The result of findShared is then exact.
func (s *originSet) isComparable(other *originSet) bool {
	count := slices.Index(s[:], noNode)
	return count > 0 && s[count-1] <= other[len(other)-1]
}

// ancestry is what the graph maintains for each node, so that Relate decides
// most pairs of members without a traversal.
type ancestry struct {
	origins originSet
	// leader is the node's parent in a union-find forest of the connected components.
	// A node without children is a component by itself, so that one signer with parents
	// in two families does not connect those families.
	leader Node
}

// inheritance says that node and its descendants may lack origin.
type inheritance struct{ origin, node Node }

// updateAncestry accounts for an edge that is about to be added. If the edge's
// child has children, it appends the work that remains for propagateOrigins.
func (g *Graph) updateAncestry(inheritances []inheritance, edge Edge) []inheritance {
	if g.nodes[edge.Parent].firstChild == 0 {
		for grandparent := range g.Parents(edge.Parent) {
			g.joinComponents(edge.Parent, grandparent)
		}
	}
	if g.nodes[edge.Child].firstChild != 0 {
		g.joinComponents(edge.Child, edge.Parent)
	}

	origins, inherited := &g.ancestries[edge.Child].origins, g.ancestries[edge.Parent].origins
	switch child := &g.nodes[edge.Child]; {
	case child.firstChild != 0:
		for _, origin := range inherited {
			if origin != noNode {
				inheritances = append(inheritances, inheritance{origin, edge.Child})
			}
		}
	case child.firstParent == 0 && edge.Parent < edge.Child:
		// No other set has the child yet, so the child can stop being an origin.
		*origins = inherited
	default:
		for _, origin := range inherited {
			origins.add(origin)
		}
	}
	return inheritances
}

// propagateOrigins visits only the nodes whose sets change, and their children.
// The lowest origins go first, so no set changes more often than it has elements.
func (g *Graph) propagateOrigins(inheritances []inheritance) {
	slices.SortFunc(inheritances, func(a, b inheritance) int { return cmp.Compare(a.origin, b.origin) })
	var queue []Node
	for _, next := range inheritances {
		visitNode := func(node Node) {
			if g.ancestries[node].origins.add(next.origin) {
				queue = append(queue, node)
			}
		}
		queue = queue[:0]
		visitNode(next.node)
		for index := 0; index < len(queue); index++ {
			for child := range g.Children(queue[index]) {
				visitNode(child)
			}
		}
	}
}

func (g *Graph) joinComponents(a, b Node) {
	a, b = g.findComponent(a), g.findComponent(b)
	g.ancestries[max(a, b)].leader = min(a, b)
}

// listComponents returns the components of all ancestors of node.
func (g *Graph) listComponents(node Node) []Node {
	components := []Node{g.findComponent(node)}
	if g.nodes[node].firstChild == 0 {
		for parent := range g.Parents(node) {
			components = append(components, g.findComponent(parent))
		}
	}
	return components
}

// findComponent returns the lowest-numbered node of node's component, and halves
// the path to it.
func (g *Graph) findComponent(node Node) Node {
	for g.ancestries[node].leader != node {
		leader := &g.ancestries[node].leader
		*leader = g.ancestries[*leader].leader
		node = *leader
	}
	return node
}
