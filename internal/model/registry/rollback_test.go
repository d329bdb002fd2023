package registry_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestSkippedEpochIDsAreNeitherCountedNorPruned(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	registerEpoch := func(number uint64) {
		log.Apply(&registry.Update{
			Lineage:    []registry.Declaration{{ID: "signer", PublicKey: registrytest.DeriveFakeKey("signer")}},
			Committees: []registry.Committee{{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"signer"}}},
		})
	}
	skipIDs := func(nextID uint32) {
		log.Apply(&registry.Update{Rollback: registry.RollbackFacts{NextEpochID: nextID}})
	}
	registerEpoch(0)
	skipIDs(10)
	skipIDs(20)
	registerEpoch(1)
	skipIDs(15)
	registerEpoch(2)
	skipIDs(30)
	for offset, id := range []uint32{0, 20, 21, 30} {
		require.Equal(t, "ID", log.Epochs.FindEpochID(uint32(offset)), id)
		require.Equal(t, "offset", log.Epochs.CountEpochsBelow(id), uint32(offset))
	}
	log.Apply(buildPrune("eur", 0), buildPrune("eur", 1), buildPrune("eur", 2))
	log.CompleteBarriers()
	require.Equal(t, "pruned ranges", fmt.Sprint(log.Epochs.ListStoredPrunes()), fmt.Sprintf("[{0 0 %d} {20 21 %[1]d}]", registry.AllRounds))
	if _, err := log.CheckUpdate(&registry.Update{Rollback: registry.RollbackFacts{NextEpochID: registry.MaxNextEpochID + 1}}); err == nil {
		t.Fatal("a NextEpochID above the maximum is valid, expected an error")
	}
}

func TestUpdateWithRollbackFactsIsNotRoutine(t *testing.T) {
	encoded := codec.Append(nil, &registry.Update{Rollback: registry.RollbackFacts{NextEpochID: 1}})
	require.Equal(t, "routine suffix", strings.HasSuffix(string(encoded), registry.RoutineUpdateSuffix), false)
}

func TestOnlyNumbersFromTheRestoresTimeCountAsUnused(t *testing.T) {
	const unused, high = 1_800_000_000_000_000, 1 << 60
	log := registrytest.NewLog(t, 1)
	registerEpoch := func(name string, number uint64) {
		log.Apply(&registry.Update{
			Lineage:    []registry.Declaration{{ID: "signer", PublicKey: registrytest.DeriveFakeKey("signer")}},
			Committees: []registry.Committee{{Name: name, Epoch: number, Threshold: 1, Members: []string{"signer"}}},
		})
	}
	for name, number := range map[string]uint64{"low": 1, "high": high, "last": math.MaxUint64 - 1, "renewed": 1} {
		registerEpoch(name, number)
	}
	log.Apply(&registry.Update{Restores: []registry.Restore{registry.UnknownEpochsMarker, {ID: unused * 1000}}})
	registerEpoch("renewed", 5)
	for name, expected := range map[string]uint64{"low": unused, "unknown": unused, "high": high + unused, "renewed": 6} {
		number, _ := log.FindUnusedEpoch(name)
		require.Equal(t, "unused epoch of "+name, number, expected)
		require.Equal(t, "doubt about the unused epoch of "+name, log.MayHaveLostEpoch(name, number), false)
		require.Equal(t, "doubt about epoch 2 of "+name, log.MayHaveLostEpoch(name, 2), true)
	}
	for name, number := range map[string]uint64{"unknown": high, "high": high + 1, "last": math.MaxUint64} {
		require.Equal(t, "doubt about a high epoch of "+name, log.MayHaveLostEpoch(name, number), true)
	}
}
