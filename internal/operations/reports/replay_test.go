package reports

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestReplayFindsOnlyEpochsThatWereRestoredBeforeTheirPrune(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	registerEpoch := func(number uint64, isRestored bool) {
		log.Apply(&registry.Update{Committees: []registry.Committee{{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"a"}, Restored: isRestored}}})
	}
	pruneEpoch := func(number uint64) {
		ranges := []registry.Range{{Committee: "eur", Epoch: number, ThroughRound: registry.AllRounds}}
		log.Apply(&registry.Update{Seals: ranges, Prunes: ranges})
		log.CompleteBarriers()
	}
	log.Apply(&registry.Update{Lineage: []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}}})
	registerEpoch(1, false)
	registerEpoch(2, false)
	pruneEpoch(1)
	log.Apply(&registry.Update{Restores: []registry.Restore{{ID: 9}}})
	registerEpoch(3, true)
	registerEpoch(4, false)
	for _, number := range []uint64{2, 3, 4} {
		pruneEpoch(number)
	}

	past, restored := registry.NewState(log.Genesis), restoredPrunes{}
	for _, entry := range log.Entries {
		require.NoError(t, restored.appendEntry(past, entry))
	}
	require.Equal(t, "restored epochs", restored, restoredPrunes{{Committee: "eur", Epoch: 2}: true, {Committee: "eur", Epoch: 3}: true})
}
