package lineage

import (
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
)

func TestConnectedFamiliesAreTraversedBesideAGrowingGraph(t *testing.T) {
	shape := familyShape{familyCount: 3, depth: 30, width: 600, rootCount: 600, bridgeLength: 2}
	graph, roots, leaves := shape.build(rand.New(rand.NewPCG(1, 0)))
	members := []Node{leaves[0][0], leaves[1][0], leaves[2][0]}
	for _, isRelated := range []bool{false, true} {
		if isRelated { // This root has the highest number, so no set of origins holds it.
			shared := addNodes(graph, 1)[0]
			for _, root := range append(roots[0][300:], roots[1][300:]...) {
				graph.AddEdge(Edge{root, shared})
			}
		}
		relations, traversal := graph.StartRelate(members)
		if relations != nil || len(graph.ancestors) > len(members)+maxNamingEdgeCount {
			t.Fatalf("StartRelate has visited %d of %d nodes, expected a Traversal instead", len(graph.ancestors), graph.NodeCount())
		}
		var run sync.WaitGroup
		run.Go(traversal.Run)
		for _, node := range addNodes(graph, 1000) {
			graph.AddEdge(Edge{node, members[0]})
		}
		run.Wait()
		actual := graph.FinishRelate(traversal)
		if expected := graph.Relate(members); !reflect.DeepEqual(actual, expected) || actual.Related(0).Has(1) != isRelated {
			t.Fatalf("FinishRelate returned %+v, expected %+v with members 0 and 1 related: %t", actual, expected, isRelated)
		}
		graph.ancestors = nil
	}
}

func TestSmallConnectedFamiliesNeedNoTraversal(t *testing.T) {
	shape := familyShape{familyCount: 3, depth: 8, width: 40, rootCount: 40, bridgeLength: 2}
	graph, _, leaves := shape.build(rand.New(rand.NewPCG(1, 0)))
	members := []Node{leaves[0][0], leaves[1][0], leaves[2][0]}
	if actual, _ := graph.StartRelate(members); !reflect.DeepEqual(actual, graph.Relate(members)) {
		t.Fatalf("StartRelate returned %+v, expected the result of Relate", actual)
	}
}
