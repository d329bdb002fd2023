package lineage

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Trace shows whether and how two nodes share an ancestor.
type Trace struct {
	// SharedAncestor is empty if the nodes are independent.
	SharedAncestor string `json:"sharedAncestor"`
	// Paths holds, for each node, a shortest chain of lineage IDs from the node
	// to SharedAncestor, both included. Without one it holds just the node.
	Paths [2][]string `json:"paths"`
}

// TraceSharedAncestor finds the paths from two lineage IDs to an ancestor that
// they share. It fails if an ID is not declared.
func (g *Graph) TraceSharedAncestor(firstID, secondID string) (Trace, error) {
	var trace Trace
	var nodes [2]Node
	for index, id := range [2]string{firstID, secondID} {
		node, found := g.FindNode(id)
		if !found {
			return Trace{}, fmt.Errorf("lineage ID %q is not declared", id)
		}
		nodes[index], trace.Paths[index] = node, []string{id}
	}
	trace.SharedAncestor = g.relateByTraversal(nodes[:], 0b11, math.MaxInt).SharedAncestor(0, 1)
	if ancestor, found := g.FindNode(trace.SharedAncestor); found {
		trace.Paths = [2][]string{g.findPath(nodes[0], ancestor), g.findPath(nodes[1], ancestor)}
	}
	return trace, nil
}

// findPath searches breadth-first from start to one of its ancestors.
func (g *Graph) findPath(start, ancestor Node) []string {
	predecessors := map[Node]Node{start: start}
	for queue := []Node{start}; queue[0] != ancestor; queue = queue[1:] {
		for parent := range g.Parents(queue[0]) {
			if _, found := predecessors[parent]; !found {
				predecessors[parent] = queue[0]
				queue = append(queue, parent)
			}
		}
	}
	path := []string{g.GetID(ancestor)}
	for node := ancestor; node != start; node = predecessors[node] {
		path = append(path, g.GetID(predecessors[node]))
	}
	slices.Reverse(path)
	return path
}

// FormatGraphviz draws the trace in the DOT language, with arrows from child to
// parent, the two nodes in bold and the shared ancestor filled.
func (t Trace) FormatGraphviz() string {
	var drawing strings.Builder
	drawing.WriteString("strict digraph lineage {\n  rankdir=BT;\n  node [shape=box];\n")
	for _, path := range t.Paths {
		for index, id := range path {
			if index == 0 {
				fmt.Fprintf(&drawing, "  %q [penwidth=2];\n", id)
			} else {
				fmt.Fprintf(&drawing, "  %q -> %q;\n", path[index-1], id)
			}
		}
	}
	if t.SharedAncestor != "" {
		fmt.Fprintf(&drawing, "  %q [style=filled, fillcolor=gold];\n", t.SharedAncestor)
	}
	drawing.WriteString("}\n")
	return drawing.String()
}
