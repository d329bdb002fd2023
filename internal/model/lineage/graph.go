// Package lineage holds the declared provenance of signers and computes weight.
//
// The graph is directed and only grows. Its nodes are signers, machines, images
// and snapshots, and each edge leads from a node to a parent. A node is its own
// ancestor, and cycles are legal. The weight of a set of signers is the size of
// its largest subset in which no two share an ancestor.
//
// Every verifier holds the whole graph, so nodes, edges and hash indexes are
// flat arrays of integers that the garbage collector does not scan.
package lineage

import (
	"iter"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
)

// Node is the index of a node, counted from 0 in the order of AddNode calls.
type Node uint32

// Edge states that Child derives from Parent.
type Edge struct{ Child, Parent Node }

// link is an array index plus one, so that the zero value means none.
type link uint32

type nodeRecord struct {
	id                      stringReference
	firstParent, firstChild link // into Graph.edges
	signer                  link // into Graph.signers
}

// edgeRecord is an element of two linked lists: its child's edges to parents,
// and its parent's edges to children.
type edgeRecord struct {
	Edge
	nextParent, nextChild link
}

type signerRecord struct {
	publicKey certificate.PublicKey
	node      Node
}

// Graph is a lineage graph. The zero value is empty. It is not safe for
// concurrent use, even by readers, because traversals share scratch arrays.
type Graph struct {
	ids      stringArena
	nodes    []nodeRecord
	edges    []edgeRecord
	signers  []signerRecord
	idIndex  hashIndex[string]
	keyIndex hashIndex[certificate.PublicKey]
	// ancestries is indexed by Node.
	ancestries []ancestry

	// Scratch arrays, indexed by Node and all zero between traversals.
	visited    []bool
	isFrontier []bool // a traversal ignores the parents of these nodes
	reachedBy  []bitset.Set
	// ancestors is the buffer of Relate.
	ancestors []Node
}

// Clone returns a graph that can grow independently of g.
func (g *Graph) Clone() *Graph {
	return &Graph{
		ids:        stringArena{chunks: slices.Clone(g.ids.chunks)},
		nodes:      slices.Clone(g.nodes),
		edges:      slices.Clone(g.edges),
		signers:    slices.Clone(g.signers),
		idIndex:    slices.Clone(g.idIndex),
		keyIndex:   slices.Clone(g.keyIndex),
		ancestries: slices.Clone(g.ancestries),
	}
}

// NodeCount returns the number of nodes.
func (g *Graph) NodeCount() int { return len(g.nodes) }

// EdgeCount returns the number of edges, which only grows.
func (g *Graph) EdgeCount() int { return len(g.edges) }

// SignerCount returns the number of nodes that have a public key.
func (g *Graph) SignerCount() int { return len(g.signers) }

// Reserve makes room for that many more nodes, signers and edges.
func (g *Graph) Reserve(nodeCount, signerCount, edgeCount int) {
	g.nodes = slices.Grow(g.nodes, nodeCount)
	g.ancestries = slices.Grow(g.ancestries, nodeCount)
	g.signers = slices.Grow(g.signers, signerCount)
	g.edges = slices.Grow(g.edges, edgeCount)
	g.idIndex.reserve(len(g.nodes), nodeCount, g.getIDAt)
	g.keyIndex.reserve(len(g.signers), signerCount, g.getPublicKeyAt)
}

// AddNode adds a node without parents. The ID must pass
// certificate.ValidateName and must not be in the graph.
func (g *Graph) AddNode(id string) Node {
	node := Node(len(g.nodes))
	g.nodes = append(g.nodes, nodeRecord{id: g.ids.add(id)})
	g.ancestries = append(g.ancestries, ancestry{origins: newOriginSet(node), leader: node})
	g.idIndex.add(int(node), g.getIDAt)
	return node
}

// AddEdge is AddEdges for one edge.
func (g *Graph) AddEdge(edge Edge) { g.AddEdges([]Edge{edge}) }

// AddEdges adds edges between nodes of the graph. An edge whose child has no
// children takes constant time. All others together take time that is linear in
// the number of edges below their children.
func (g *Graph) AddEdges(edges []Edge) {
	var inheritances []inheritance
	for _, edge := range edges {
		inheritances = g.updateAncestry(inheritances, edge)
		child, parent := &g.nodes[edge.Child], &g.nodes[edge.Parent]
		g.edges = append(g.edges, edgeRecord{Edge: edge, nextParent: child.firstParent, nextChild: parent.firstChild})
		child.firstParent, parent.firstChild = link(len(g.edges)), link(len(g.edges))
	}
	g.propagateOrigins(inheritances)
}

// SetPublicKey makes node a signer. The node must have no key yet, and no other
// node may have publicKey.
func (g *Graph) SetPublicKey(node Node, publicKey certificate.PublicKey) {
	g.signers = append(g.signers, signerRecord{publicKey: publicKey, node: node})
	g.nodes[node].signer = link(len(g.signers))
	g.keyIndex.add(len(g.signers)-1, g.getPublicKeyAt)
}

// FindNode returns the node with the given ID.
func (g *Graph) FindNode(id string) (Node, bool) {
	index, found := g.idIndex.find(id, g.getIDAt)
	return Node(index), found
}

// FindSigner returns the node that has publicKey.
func (g *Graph) FindSigner(publicKey certificate.PublicKey) (Node, bool) {
	if index, found := g.keyIndex.find(publicKey, g.getPublicKeyAt); found {
		return g.signers[index].node, true
	}
	return 0, false
}

// GetID returns the lineage ID of node, without allocating.
func (g *Graph) GetID(node Node) string { return g.getIDAt(int(node)) }

// GetPublicKey returns the key of node, or false if it is not a signer.
func (g *Graph) GetPublicKey(node Node) (certificate.PublicKey, bool) {
	if signer := g.nodes[node].signer; signer != 0 {
		return g.signers[signer-1].publicKey, true
	}
	return certificate.PublicKey{}, false
}

func (g *Graph) getIDAt(index int) string { return g.ids.get(g.nodes[index].id) }

func (g *Graph) getPublicKeyAt(index int) certificate.PublicKey { return g.signers[index].publicKey }

// Parents iterates over the direct parents of node, newest edge first.
func (g *Graph) Parents(node Node) iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for next := g.nodes[node].firstParent; next != 0; next = g.edges[next-1].nextParent {
			if !yield(g.edges[next-1].Parent) {
				return
			}
		}
	}
}

// Children iterates over the direct children of node, newest edge first.
func (g *Graph) Children(node Node) iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for next := g.nodes[node].firstChild; next != 0; next = g.edges[next-1].nextChild {
			if !yield(g.edges[next-1].Child) {
				return
			}
		}
	}
}

// ListDescendants returns, once each, the nodes that have an ancestor in
// ancestors. That includes those nodes themselves.
func (g *Graph) ListDescendants(ancestors []Node) []Node {
	g.extendFlags()
	var descendants []Node
	visitNode := func(node Node) {
		if !g.visited[node] {
			g.visited[node] = true
			descendants = append(descendants, node)
		}
	}
	for _, node := range ancestors {
		visitNode(node)
	}
	for index := 0; index < len(descendants); index++ {
		for child := range g.Children(descendants[index]) {
			visitNode(child)
		}
	}
	setFlags(g.visited, descendants, false)
	return descendants
}

// ListAncestors returns, once each, the ancestors of the given nodes, in
// depth-first postorder: a node follows its parents, except for a parent that
// closes a cycle.
func (g *Graph) ListAncestors(descendants []Node) []Node { return g.appendAncestors(nil, descendants) }

func (g *Graph) appendAncestors(ancestors, descendants []Node) []Node {
	type frame struct {
		node     Node
		nextEdge link
	}
	g.extendFlags()
	stack := make([]frame, 0, 64)
	visitNode := func(node Node) {
		if !g.visited[node] {
			g.visited[node] = true
			stack = append(stack, frame{node, g.nodes[node].firstParent})
		}
	}
	for _, node := range descendants {
		for visitNode(node); len(stack) > 0; {
			top := &stack[len(stack)-1]
			if top.nextEdge == 0 || g.isFrontier[top.node] {
				ancestors = append(ancestors, top.node)
				stack = stack[:len(stack)-1]
				continue
			}
			edge := &g.edges[top.nextEdge-1]
			top.nextEdge = edge.nextParent
			visitNode(edge.Parent)
		}
	}
	setFlags(g.visited, ancestors, false)
	return ancestors
}

func (g *Graph) extendFlags() {
	g.visited, g.isFrontier = reuse.ExtendWithZeros(g.visited, len(g.nodes)), reuse.ExtendWithZeros(g.isFrontier, len(g.nodes))
}

func setFlags(flags []bool, nodes []Node, value bool) {
	for _, node := range nodes {
		flags[node] = value
	}
}
