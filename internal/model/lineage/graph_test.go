package lineage

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// addNodes adds nodes whose IDs are their numbers.
func addNodes(graph *Graph, count int) []Node {
	nodes := make([]Node, count)
	for index := range nodes {
		nodes[index] = graph.AddNode(fmt.Sprint(graph.NodeCount()))
	}
	return nodes
}

// buildRandomGraph returns a graph of 64 nodes, and each node's ancestors as a
// bitmask, computed by Warshall's algorithm.
func buildRandomGraph(random *rand.Rand, allowsCycles bool) (*Graph, [64]uint64) {
	graph := new(Graph)
	var ancestors [64]uint64
	for _, node := range addNodes(graph, len(ancestors)) {
		ancestors[node] = 1 << node
	}
	var edges []Edge
	for range random.IntN(130) {
		child, parent := Node(random.IntN(64)), Node(random.IntN(64))
		if !allowsCycles {
			child, parent = min(child, parent), max(child, parent)
		}
		edges = append(edges, Edge{child, parent})
		ancestors[child] |= 1 << parent
	}
	for batch := range slices.Chunk(edges, 1+random.IntN(40)) {
		graph.AddEdges(batch)
	}
	for via := range ancestors {
		for node := range ancestors {
			if ancestors[node]>>via&1 == 1 {
				ancestors[node] |= ancestors[via]
			}
		}
	}
	return graph, ancestors
}

func TestRelationsMatchTransitiveClosure(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		allowsCycles := seed%2 == 0
		graph, ancestors := buildRandomGraph(random, allowsCycles)
		// Several committees per graph show that the scratch arrays are reset.
		for range 3 {
			var members []Node
			for _, node := range random.Perm(64)[:1+random.IntN(12)] {
				members = append(members, Node(node))
			}
			relations := graph.Relate(members)
			for b := range members {
				for a := range b {
					shared := ancestors[members[a]] & ancestors[members[b]]
					named, found := graph.FindNode(relations.SharedAncestor(a, b))
					if found != (shared != 0) || found != relations.Related(b).Has(a) || found && shared>>named&1 == 0 {
						t.Fatalf("seed %d: members %d and %d share %b, but SharedAncestor is %q", seed, a, b, shared, relations.SharedAncestor(a, b))
					}
					for lower := range Node(64) {
						if !allowsCycles && lower != named && shared>>lower&1 == 1 && ancestors[lower]>>named&1 == 1 {
							t.Fatalf("seed %d: SharedAncestor is %d, expected the lower %d", seed, named, lower)
						}
					}
				}
			}
			all := everyone >> (32 - len(members))
			checkSelection(t, relations, all)
			checkSelection(t, relations, all&bitset.Set(random.Uint32()))
		}
	}
}

func TestDescendantsMatchTransitiveClosure(t *testing.T) {
	for seed := range uint64(200) {
		graph, ancestors := buildRandomGraph(rand.New(rand.NewPCG(seed, 0)), true)
		for source := range Node(63) {
			var expected []Node
			for node := range Node(64) {
				if ancestors[node]>>source&0b11 != 0 {
					expected = append(expected, node)
				}
			}
			actual := graph.ListDescendants([]Node{source, source + 1, source})
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: descendants are %v, expected %v", seed, actual, expected)
			}
		}
	}
}

func TestTwelveRelaysAtTheEndOfALongChainCountOnce(t *testing.T) {
	var graph Graph
	root := graph.AddNode("root")
	relays := make([]Node, 12)
	for index := range relays {
		relays[index] = root
		for _, node := range addNodes(&graph, 20_000) {
			graph.AddEdge(Edge{node, relays[index]})
			relays[index] = node
		}
	}
	relations := graph.Relate(relays)
	if selected, ancestor := relations.SelectIndependent(0xfff), relations.SharedAncestor(11, 0); selected != 1 || ancestor != "root" {
		t.Errorf("selected %b with ancestor %q, expected member 0 and root", selected, ancestor)
	}
}

func TestIDsAndKeysSurviveGrowthAndCloning(t *testing.T) {
	formatID := func(prefix string, node Node) string {
		return fmt.Sprint(prefix, node, strings.Repeat("x", int(node%120)))
	}
	addSigners := func(graph *Graph, prefix string) {
		for range 3000 {
			id := formatID(prefix, Node(graph.NodeCount()))
			graph.SetPublicKey(graph.AddNode(id), sha256.Sum256([]byte(id)))
		}
	}
	original := new(Graph)
	addSigners(original, "a")
	clone := original.Clone()
	addSigners(original, "b")
	addSigners(clone, "c")
	for graph, prefixes := range map[*Graph][2]string{original: {"a", "b"}, clone: {"a", "c"}} {
		for node := range Node(6000) {
			for _, prefix := range []string{"a", "b", "c"} {
				id, isExpected := formatID(prefix, node), prefix == prefixes[node/3000]
				byID, isNode := graph.FindNode(id)
				byKey, isSigner := graph.FindSigner(sha256.Sum256([]byte(id)))
				if isNode != isExpected || isSigner != isExpected || isExpected && (byID != node || byKey != node || graph.GetID(node) != id) {
					t.Fatalf("%q: FindNode = %d, %t and FindSigner = %d, %t, expected %d, %t", id, byID, isNode, byKey, isSigner, node, isExpected)
				}
			}
		}
	}
}

func TestTraceSharedAncestor(t *testing.T) {
	var graph Graph
	addNodes(&graph, 7)
	for _, edge := range []Edge{{0, 2}, {0, 3}, {2, 3}, {3, 4}, {1, 4}, {4, 5}, {5, 4}} {
		graph.AddEdge(edge)
	}
	for _, expected := range []Trace{
		{"4", [2][]string{{"0", "3", "4"}, {"1", "4"}}},
		{"3", [2][]string{{"3"}, {"2", "3"}}},
		{"1", [2][]string{{"1"}, {"1"}}},
		{"", [2][]string{{"0"}, {"6"}}},
	} {
		if actual, err := graph.TraceSharedAncestor(expected.Paths[0][0], expected.Paths[1][0]); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("trace is %v, %v, expected %v", actual, err, expected)
		}
	}
	if _, err := graph.TraceSharedAncestor("0", "absent"); err == nil || !strings.Contains(err.Error(), `"absent"`) {
		t.Errorf("error is %v, expected it to name the undeclared ID", err)
	}
}

func ExampleTrace_FormatGraphviz() {
	trace := Trace{SharedAncestor: "image", Paths: [2][]string{{"a/signer", "a/host", "image"}, {"b/signer", "image"}}}
	fmt.Print(trace.FormatGraphviz())
	// Output:
	// strict digraph lineage {
	//   rankdir=BT;
	//   node [shape=box];
	//   "a/signer" [penwidth=2];
	//   "a/signer" -> "a/host";
	//   "a/host" -> "image";
	//   "b/signer" [penwidth=2];
	//   "b/signer" -> "image";
	//   "image" [style=filled, fillcolor=gold];
	// }
}
