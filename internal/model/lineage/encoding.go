package lineage

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// Code implements codec.Value.
func (e *Edge) Code(c *codec.Coder) {
	codec.Uint(c, &e.Child)
	codec.Uint(c, &e.Parent)
}

// Code implements codec.Value. The layout is the three counts, and then the IDs,
// the keys and the edges in the order of their addition. Decoding repeats those
// additions in an empty graph, so every traversal keeps its order.
func (g *Graph) Code(c *codec.Coder) {
	nodeCount, signerCount, edgeCount := len(g.nodes), len(g.signers), len(g.edges)
	codec.Uint(c, &nodeCount)
	codec.Uint(c, &signerCount)
	codec.Uint(c, &edgeCount)
	if c.IsDecoding() {
		g.decodeElements(c, nodeCount, signerCount, edgeCount)
		return
	}
	for index := range nodeCount {
		id := g.getIDAt(index)
		c.String(&id)
	}
	for index := range g.signers {
		codec.Uint(c, &g.signers[index].node)
		c.Array(g.signers[index].publicKey[:])
	}
	for index := range g.edges {
		g.edges[index].Code(c)
	}
}

func (g *Graph) decodeElements(c *codec.Coder, nodeCount, signerCount, edgeCount int) {
	g.Reserve(nodeCount, signerCount, edgeCount)
	for range nodeCount {
		var id string
		c.String(&id)
		g.AddNode(id)
	}
	for range signerCount {
		var node Node
		var publicKey certificate.PublicKey
		codec.Uint(c, &node)
		c.Array(publicKey[:])
		g.SetPublicKey(node, publicKey)
	}
	edges := make([]Edge, edgeCount)
	for index := range edges {
		edges[index].Code(c)
	}
	g.AddEdges(edges)
}
