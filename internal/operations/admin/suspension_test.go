package admin

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestReplayPrunesOnlyUnderTheOriginalSuspension(t *testing.T) {
	ranges := []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}
	for _, isWithdrawn := range []bool{false, true} {
		log := registrytest.NewLog(t, 1)
		log.Apply(&registry.Update{
			Lineage:    []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
			Committees: []registry.Committee{{Name: "eur", Epoch: 1, Threshold: 1, Members: []string{"a"}}},
		})
		log.Apply(buildReplay(log.State, registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: ranges}}))
		if isWithdrawn {
			log.Apply(&registry.Update{Suspension: registry.Suspension{ID: 1}})
		}
		log.Apply(buildReplay(log.State, registry.Update{Seals: ranges, Prunes: ranges, Suspension: registry.Suspension{ID: 1}}))
		require.Equal(t, "pruned", log.FindEpoch("eur", 1).IsPruned(1), !isWithdrawn)
	}
}
