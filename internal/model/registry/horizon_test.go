package registry_test

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestPruneHorizonIsUnknownFromEachPruneUntilItsUpdate(t *testing.T) {
	log := newRevocationLog(t)
	requireHorizon := func(step string, expected int64) {
		t.Helper()
		loaded, err := registry.LoadSnapshot(log.Genesis, log.AppendSnapshot(nil))
		require.NoError(t, err)
		actual, isKnown := loaded.GetPruneHorizon()
		if !isKnown {
			actual = -1
		}
		require.Equal(t, "horizon "+step, actual, expected)
	}
	requireHorizon("without a prune", 0)
	for index, round := range []uint64{5, registry.AllRounds} {
		version, ranges := uint64(index+1), []registry.Range{{Committee: "pair", Epoch: 1, ThroughRound: round}}
		horizon := &registry.Update{PruneHorizon: registry.PruneHorizon{PruneVersion: version, UnixMilli: int64(version) * 1000}}
		log.Apply(&registry.Update{Seals: ranges, Prunes: ranges}, horizon)
		requireHorizon("during the barrier", -1)
		log.CompleteBarriers()
		log.Apply(&registry.Update{PruneHorizon: registry.PruneHorizon{PruneVersion: version - 1, UnixMilli: 1}})
		requireHorizon("after updates for other versions", -1)
		log.Apply(horizon, &registry.Update{PruneHorizon: registry.PruneHorizon{PruneVersion: version, UnixMilli: 1}})
		requireHorizon("after its update", horizon.PruneHorizon.UnixMilli)
	}
}
