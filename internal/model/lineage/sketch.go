package lineage

import "github.com/wilhaven/qcmesh/internal/base/bitset"

const sketchRootCount = 8

// Sketch relates many committees without a traversal for each. It holds a
// bounded number of every node's roots: two nodes share an ancestor exactly if
// they share a root. It is valid until the graph changes.
type Sketch struct {
	graph *Graph
	nodes []sketchedNode
}

type sketchedNode struct {
	roots [sketchRootCount]Node
	count uint8
}

// BuildSketch takes time and memory linear in the size of the graph.
func (g *Graph) BuildSketch() *Sketch {
	sketch := &Sketch{graph: g, nodes: make([]sketchedNode, len(g.nodes))}
	all := make([]Node, len(g.nodes))
	for index := range all {
		all[index] = Node(index)
	}
	// With parents first, a node that no earlier root reached is a root itself,
	// or stands for a cycle.
	for _, node := range g.ListAncestors(all) {
		if sketch.nodes[node].count == 0 {
			sketch.propagateRoot(node)
		}
	}
	return sketch
}

// propagateRoot stops at a full node, whose descendants are all full too.
func (s *Sketch) propagateRoot(root Node) {
	for stack := []Node{root}; len(stack) > 0; {
		node := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		sketched := &s.nodes[node]
		if sketched.count == sketchRootCount || sketched.count > 0 && sketched.roots[sketched.count-1] == root {
			continue
		}
		sketched.roots[sketched.count] = root
		sketched.count++
		for child := range s.graph.Children(node) {
			stack = append(stack, child)
		}
	}
}

// Relate is like Graph.Relate, but names roots as the shared ancestors. Unless
// isComplete, it may miss relations, and its weights are then upper bounds.
func (s *Sketch) Relate(members []Node) (relations *Relations, isComplete bool) {
	relations, isComplete = newRelations(len(members)), true
	descendants := make(map[Node]bitset.Set, 2*len(members))
	for index, node := range members {
		sketched := &s.nodes[node]
		isComplete = isComplete && sketched.count < sketchRootCount
		for _, root := range sketched.roots[:sketched.count] {
			descendants[root] |= bitset.Only(index)
			relations.addAncestor(s.graph.GetID(root), descendants[root])
		}
	}
	return relations, isComplete
}
