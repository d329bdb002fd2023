package registry_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestPlacementIsBalancedVariedAndStable(t *testing.T) {
	log := registrytest.NewLog(t, 120)
	log.Apply(registrytest.Population{SignerCount: 20_000}.BuildUpdate(registrytest.DeriveFakeKey))
	loads := make([]int, log.GroupCount())
	distinctSets := make(map[string]bool)
	for _, epoch := range log.ListEpochs() {
		groups := slices.Compact(slices.Sorted(slices.Values(epoch.Stripes)))
		require.Equal(t, "distinct group count", len(groups), registry.DefaultStripeCount)
		distinctSets[fmt.Sprint(groups)] = true
		for _, group := range groups {
			loads[group]++
		}
		if slices.Max(loads)-slices.Min(loads) > 1 {
			t.Fatalf("loads after epoch %d are %v, expected them to differ by at most 1", epoch.ID, loads)
		}
	}
	require.Equal(t, "distinct set count", len(distinctSets), len(log.ListEpochs()))
	// Records on disk depend on the placement that a log replays to.
	require.Equal(t, "last stripes", log.ListEpochs()[1999].Stripes, topology.Stripes{
		3, 6, 7, 8, 13, 20, 23, 26, 29, 31, 33, 36, 40, 45, 46, 49, 53, 54, 56, 57, 58, 59, 60, 67,
		68, 71, 72, 74, 76, 78, 81, 84, 87, 88, 92, 93, 94, 96, 98, 103, 105, 107, 108, 112, 113, 115, 116, 119,
	})
}

func TestPlacementFollowsGrowthDrainsAndSeals(t *testing.T) {
	log := registrytest.NewLog(t, 2)
	checkPlacement := func(name string, stripeCount int, expected ...topology.GroupID) {
		t.Helper()
		log.Apply(defineCommittee(name, stripeCount, "a"))
		require.Equal(t, name+" stripes", log.FindEpoch(name, 1).Stripes, expected)
	}
	checkPlacement("capped", 0, 0, 1)
	log.Apply(&registry.Update{GroupCount: 4})
	checkPlacement("capped", registry.DefaultStripeCount, 0, 1)
	for index := range 5 {
		name := fmt.Sprint("sealed-", index)
		checkPlacement(name, 2, 2, 3)
		log.Apply(&registry.Update{Seals: slices.Repeat(buildRanges(name, registry.AllRounds), 2)})
	}
	log.Apply(&registry.Update{GroupCount: 1, Drains: []topology.GroupID{2, 2}})
	checkPlacement("undrained", 4, 0, 1, 3)
}
