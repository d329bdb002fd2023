package lineage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// familyShape describes families of levels in which each node has two parents.
type familyShape struct {
	familyCount, depth, width int
	// rootCount is the number of parentless nodes above each family.
	rootCount int
	// bridgeLength is the length of a chain of nodes that descends from every family.
	bridgeLength int
}

// build returns the graph, and the roots and the last level of each family.
func (s familyShape) build(random *rand.Rand) (graph *Graph, roots, leaves [][]Node) {
	graph = new(Graph)
	for range s.familyCount {
		above := addNodes(graph, s.rootCount)
		roots = append(roots, above)
		for range s.depth {
			level := addNodes(graph, s.width)
			for column, node := range level {
				graph.AddEdge(Edge{node, above[column%len(above)]})
				graph.AddEdge(Edge{node, above[random.IntN(len(above))]})
			}
			above = level
		}
		leaves = append(leaves, above)
	}
	var parents []Node
	for _, level := range leaves {
		parents = append(parents, level[0])
	}
	for _, node := range addNodes(graph, s.bridgeLength) {
		for _, parent := range parents {
			graph.AddEdge(Edge{node, parent})
		}
		parents = []Node{node}
	}
	return graph, roots, leaves
}

// rebuildAsOrigins copies graph so that most nodes remain origins: each gets its
// children before its parents. The order of each node's parents is unchanged.
func rebuildAsOrigins(graph *Graph) *Graph {
	rebuilt := new(Graph)
	var edges []Edge
	for _, node := range slices.Backward(addNodes(rebuilt, graph.NodeCount())) {
		for _, parent := range slices.Backward(slices.Collect(graph.Parents(node))) {
			edges = append(edges, Edge{node, parent})
		}
	}
	rebuilt.AddEdges(edges)
	return rebuilt
}

// markAncestors is the naive reference. It marks start and all its ancestors.
func markAncestors(graph *Graph, start Node, isAncestor []bool) []bool {
	if !isAncestor[start] {
		isAncestor[start] = true
		for parent := range graph.Parents(start) {
			markAncestors(graph, parent, isAncestor)
		}
	}
	return isAncestor
}

func checkAgainstNaiveAncestors(t *testing.T, graph *Graph, members []Node) {
	t.Helper()
	relations, oldest := graph.Relate(members), graph.findOldestShared(members)
	var ancestors [][]bool
	for b, member := range members {
		ancestors = append(ancestors, markAncestors(graph, member, make([]bool, graph.NodeCount())))
		for a := range b {
			expected, actual := noNode, noNode
			for node := range Node(graph.NodeCount()) {
				if ancestors[a][node] && ancestors[b][node] {
					expected = min(expected, node)
				}
			}
			for descendants, node := range oldest {
				if descendants.Has(a) && descendants.Has(b) {
					actual = min(actual, node)
				}
			}
			if actual != expected || relations.Related(a).Has(b) != (expected != noNode) {
				t.Fatalf("members %d and %d: the oldest shared ancestor is %d and Related is %b, expected %d", a, b, actual, relations.Related(a), expected)
			}
			named, found := graph.FindNode(relations.SharedAncestor(a, b))
			if found != (expected != noNode) || found && (!ancestors[a][named] || !ancestors[b][named]) {
				t.Fatalf("members %d and %d do not share %q", a, b, relations.SharedAncestor(a, b))
			}
		}
	}
}

func checkSameNames(t *testing.T, actual, expected *Relations, memberCount int) {
	t.Helper()
	for b := range memberCount {
		for a := range b {
			if actual.SharedAncestor(a, b) != expected.SharedAncestor(a, b) {
				t.Fatalf("members %d and %d share %q, expected %q", a, b, actual.SharedAncestor(a, b), expected.SharedAncestor(a, b))
			}
		}
	}
}

func TestRelationsMatchNaiveAncestorsAfterEachLateEdge(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			shape := familyShape{familyCount: 4, depth: 1 + random.IntN(30), width: 2 + random.IntN(100), rootCount: 1 + random.IntN(30), bridgeLength: 1 + random.IntN(2)}
			graph, _, leaves := shape.build(random)
			var members []Node
			for _, level := range leaves {
				members = append(members, level[:2]...)
			}
			members = append(members, Node(graph.NodeCount()-1))
			drawNode := func() Node { return Node(random.IntN(graph.NodeCount())) }
			for range 6 {
				checkAgainstNaiveAncestors(t, graph, members)
				checkSameNames(t, rebuildAsOrigins(graph).Relate(members), graph.Relate(members), len(members))
				node := addNodes(graph, 1)[0]
				edges := []Edge{{drawNode(), drawNode()}, {drawNode(), node}, {node, drawNode()}}
				random.Shuffle(len(edges), func(a, b int) { edges[a], edges[b] = edges[b], edges[a] })
				graph.AddEdges(edges[:1+random.IntN(len(edges))])
			}
		})
	}
}

func TestSmallGraphsNameTheAncestorsOfAFullTraversal(t *testing.T) {
	for seed := range uint64(1000) {
		graph, _ := buildRandomGraph(rand.New(rand.NewPCG(seed, 0)), seed%2 == 0)
		members := []Node{3, 9, 1, 20, 40, 17, 5, 63}
		checkAgainstNaiveAncestors(t, graph, members)
		checkSameNames(t, graph.Relate(members), graph.relateByTraversal(members, bitset.Only(len(members))-1, math.MaxInt), len(members))
	}
}

func TestWideFamiliesNeedNoFullTraversal(t *testing.T) {
	for _, shape := range []familyShape{{3, 30, 600, 1, 2}, {3, 30, 600, 600, 1}} {
		graph, roots, leaves := shape.build(rand.New(rand.NewPCG(1, 0)))
		if graph.Relate([]Node{leaves[0][0], leaves[1][0], leaves[2][0]}); len(graph.ancestors) > 0 {
			t.Errorf("%+v: separate families took a traversal of %d nodes, expected none", shape, len(graph.ancestors))
		}
		vendor, clones := graph.AddNode("vendor"), addNodes(graph, 2)
		graph.AddEdge(Edge{roots[0][0], vendor})
		for _, clone := range clones {
			graph.AddEdge(Edge{clone, leaves[0][5]})
		}
		named := graph.Relate([]Node{clones[0], clones[1], leaves[1][0]}).SharedAncestor(0, 1)
		if expected := graph.GetID(leaves[0][5]); named != expected || len(graph.ancestors) > maxNamingEdgeCount {
			t.Errorf("%+v: the clones share %q after a traversal of %d nodes, expected %q", shape, named, len(graph.ancestors), expected)
		}
	}
}

// BenchmarkWideFamilies measures 200,000 signers in 30 levels.
func BenchmarkWideFamilies(b *testing.B) {
	for _, shape := range []familyShape{
		{11, 30, 606, 1, 2}, {11, 30, 606, 606, 1}, {11, 30, 606, 606, 2}, {1, 30, 6666, 6666, 0},
	} {
		random := rand.New(rand.NewPCG(1, 0))
		graph, roots, leaves := shape.build(random)
		name := fmt.Sprintf("families=%d/roots=%d/bridge=%d/", shape.familyCount, shape.rootCount, shape.bridgeLength)
		members := make([]Node, 11)
		measure := func(relate func()) func(*testing.B) {
			return func(b *testing.B) {
				for b.Loop() {
					for index := range members {
						members[index] = leaves[index%len(leaves)][random.IntN(shape.width)]
					}
					relate()
				}
			}
		}
		b.Run(name+"first-use", measure(func() { graph.Relate(members) }))
		b.Run(name+"full-traversal", measure(func() { graph.relateByTraversal(members, 1<<11-1, math.MaxInt) }))
		b.Run(name+"late-parent", func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				clone := graph.Clone()
				clone.Reserve(1, 0, 1)
				b.StartTimer()
				clone.ListDescendants(roots[0][:1])
				clone.AddEdge(Edge{roots[0][0], clone.AddNode("vendor")})
			}
		})
	}
}

func TestMembersWithManyRootsMatchNaiveAncestors(t *testing.T) {
	const rootCount = 120
	for seed := range uint64(300) {
		random, graph := rand.New(rand.NewPCG(seed, 0)), new(Graph)
		roots, members := addNodes(graph, rootCount), addNodes(graph, 6)
		for index, member := range members {
			for _, root := range roots[index*rootCount/len(members):][:10] {
				graph.AddEdge(Edge{member, root})
			}
		}
		for range 40 {
			graph.AddEdge(Edge{Node(random.IntN(graph.NodeCount())), Node(random.IntN(graph.NodeCount()))})
			graph.AddEdge(Edge{members[random.IntN(len(members))], addNodes(graph, 1)[0]})
			checkAgainstNaiveAncestors(t, graph, members)
		}
	}
}
