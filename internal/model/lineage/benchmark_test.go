package lineage_test

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
)

// BenchmarkRelate measures the first resolution of one committee after another.
func BenchmarkRelate(b *testing.B) {
	for _, population := range registrytest.BenchmarkPopulations {
		b.Run(population.String(), func(b *testing.B) {
			log := registrytest.NewLog(b, 120)
			log.Apply(population.BuildUpdate(registrytest.DeriveFakeKey))
			graph, epochs := log.Lineage(), log.ListEpochs()
			members := make([]lineage.Node, len(epochs[0].Members))
			for iteration := 0; b.Loop(); iteration++ {
				for index, signer := range epochs[iteration*7919%len(epochs)].Members {
					members[index], _ = graph.FindNode(signer.ID)
				}
				graph.Relate(members)
			}
			b.ReportMetric(float64(len(graph.ListAncestors(members))), "ancestors")
		})
	}
}
