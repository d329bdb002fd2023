package lineage

import (
	"math/rand/v2"
	"testing"
)

func TestKnownIssueConnectedFamiliesNeedAFullTraversal(t *testing.T) {
	shape := familyShape{familyCount: 3, depth: 30, width: 600, rootCount: 600, bridgeLength: 2}
	graph, _, leaves := shape.build(rand.New(rand.NewPCG(1, 0)))
	if graph.Relate([]Node{leaves[0][0], leaves[1][0], leaves[2][0]}); len(graph.ancestors) < graph.NodeCount()/4 {
		t.Errorf("Relate visited only %d of %d nodes; remove this known issue from README.md, and invert its test", len(graph.ancestors), graph.NodeCount())
	}
}
