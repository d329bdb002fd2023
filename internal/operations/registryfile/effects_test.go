package registryfile

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
)

func TestEffectsFlagOnlyTheWeightThatAnUpdateRemoves(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	defineEpoch := func(epoch uint64, members ...string) []registry.Committee {
		return []registry.Committee{{Name: "eur", Epoch: epoch, Threshold: 3, Members: members}}
	}
	log.Apply(&registry.Update{
		Lineage:    []registry.Declaration{{ID: "hsm"}, declareSigner("a", "hsm"), declareSigner("b", "hsm"), declareSigner("c"), declareSigner("d")},
		Committees: slices.Concat(defineEpoch(1, "a", "b", "c", "d"), defineEpoch(2, "a", "b", "c", "d")),
		Seals:      []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}},
	})
	log.CompleteBarriers()
	for expected, update := range map[string]registry.Update{
		"":                              {Committees: defineEpoch(2, "a", "b", "c", "d")},
		"epoch 3: new to 3, loss false": {Committees: defineEpoch(3, "a", "b", "c", "d")},
		"epoch 3: new to 3, loss true":  {Committees: defineEpoch(3, "a", "c", "d", "e"), Lineage: []registry.Declaration{declareSigner("e", "hsm")}},
		"epoch 3: new to 4, loss false": {Committees: defineEpoch(3, "a", "c", "d", "e"), Lineage: []registry.Declaration{declareSigner("e")}},
		"epoch 2: 3 to 2, loss true":    {Lineage: []registry.Declaration{{ID: "c", Parents: []string{"hsm"}}}},
		"epoch 2: 3 to 3, loss false":   {Lineage: []registry.Declaration{{ID: "vendor"}, {ID: "hsm", Parents: []string{"vendor"}}}},
	} {
		var actual string
		_, _, err := Plan(log.State, &update, func(effects *Effects) error {
			for _, change := range effects.Committees {
				before := "new"
				if change.WeightBefore != nil {
					before = fmt.Sprint(*change.WeightBefore)
				}
				actual += fmt.Sprintf("epoch %d: %s to %d, loss %t", change.Epoch, before, change.WeightAfter, change.LosesWeight)
			}
			return nil
		})
		if err != nil || actual != expected {
			t.Errorf("effects are %q with error %v, expected %q", actual, err, expected)
		}
	}
}

func TestOutagesAreDisablingParentsAndPrunesOfHighestEpochs(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	defineEpoch := func(epoch uint64) []registry.Committee {
		return []registry.Committee{{Name: "eur", Epoch: epoch, Threshold: 2, Members: []string{"a", "b", "c"}}}
	}
	pruneEpoch := func(epoch, throughRound uint64, added ...registry.Committee) registry.Update {
		ranges := []registry.Range{{Committee: "eur", Epoch: epoch, ThroughRound: throughRound}}
		return registry.Update{Committees: added, Seals: ranges, Prunes: ranges}
	}
	log.Apply(&registry.Update{
		Lineage:    []registry.Declaration{declareSigner("a"), declareSigner("b"), declareSigner("c")},
		Committees: slices.Concat(defineEpoch(0), defineEpoch(1), defineEpoch(2)),
	})
	log.Apply(&registry.Update{Seals: pruneEpoch(0, registry.AllRounds).Seals})
	parents := []registry.Declaration{{ID: "b", Parents: []string{"a"}}, {ID: "c", Parents: []string{"a"}}}
	for name, test := range map[string]struct {
		update        registry.Update
		expectedCount int
	}{
		"weight at the threshold":    {registry.Update{Lineage: parents[:1]}, 0},
		"weight below the threshold": {registry.Update{Lineage: parents}, 2},
		"also a new epoch":           {registry.Update{Lineage: parents, Committees: defineEpoch(3)}, 3},
		"one epoch sealed":           {registry.Update{Lineage: parents, Seals: pruneEpoch(1, registry.AllRounds).Seals}, 1},
		"one epoch partly sealed":    {registry.Update{Lineage: parents, Seals: pruneEpoch(1, 9).Seals}, 2},
		"prune of a lower epoch":     {pruneEpoch(1, registry.AllRounds), 1},
		"prune of a sealed epoch":    {pruneEpoch(0, registry.AllRounds), 0},
		"prune of the highest epoch": {pruneEpoch(2, registry.AllRounds), 1},
		"partial prune":              {pruneEpoch(2, 9), 1},
		"prune of sealed rounds":     {pruneEpoch(0, 9), 0},
		"prune with a new successor": {pruneEpoch(2, registry.AllRounds, defineEpoch(3)...), 1},
	} {
		var outages []string
		_, _, err := Plan(log.State, &test.update, func(effects *Effects) error {
			outages = effects.Outages
			return nil
		})
		if err != nil || len(outages) != test.expectedCount {
			t.Errorf("%s: outages are %q with error %v, expected %d", name, outages, err, test.expectedCount)
		}
	}
}

func TestEffectsOfRevocationsAndOfNewEpochsBelowTheirThresholds(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	defineEpoch := func(epoch uint64, members ...string) []registry.Committee {
		return []registry.Committee{{Name: "eur", Epoch: epoch, Threshold: 2, Members: members}}
	}
	log.Apply(&registry.Update{
		Lineage: []registry.Declaration{
			{ID: "hsm"}, {ID: "stolen"}, {ID: "unused"}, declareSigner("a", "hsm"), declareSigner("b"), declareSigner("c"), declareSigner("d", "hsm"), declareSigner("e", "stolen"),
		},
		Committees: defineEpoch(1, "a", "b", "c"), RevokedSigners: []string{"stolen"},
	})
	sealed := []registry.Range{{Committee: "eur", Epoch: 2, ThroughRound: registry.AllRounds}}
	for name, test := range map[string]struct {
		update   registry.Update
		expected string
	}{
		"ancestor":           {registry.Update{RevokedSigners: []string{"hsm"}}, "[{hsm [a d] false}], 1 losses, 0 outages"},
		"two members":        {registry.Update{RevokedSigners: []string{"c", "b"}}, "[{b [b] false} {c [c] false}], 1 losses, 1 outages"},
		"no descendants":     {registry.Update{RevokedSigners: []string{"unused"}}, "[{unused [] false}], 0 losses, 0 outages"},
		"already revoked":    {registry.Update{RevokedSigners: []string{"stolen", "e"}}, "[], 0 losses, 0 outages"},
		"late parent":        {registry.Update{Lineage: []registry.Declaration{{ID: "b", Parents: []string{"e"}}}}, "[{stolen [b] true}], 1 losses, 0 outages"},
		"key of a revoked":   {registry.Update{Lineage: []registry.Declaration{declareSigner("stolen")}}, "[{stolen [stolen] true}], 0 losses, 0 outages"},
		"new with a revoked": {registry.Update{Committees: defineEpoch(2, "b", "e")}, "[], 0 losses, 1 outages"},
		"new with clones":    {registry.Update{Committees: defineEpoch(2, "a", "d")}, "[], 0 losses, 1 outages"},
		"new and sealed":     {registry.Update{Committees: defineEpoch(2, "a", "d"), Seals: sealed}, "[], 0 losses, 0 outages"},
	} {
		var actual string
		_, _, err := Plan(log.State, &test.update, func(effects *Effects) error {
			actual = fmt.Sprintf("%v, %d losses, %d outages", effects.Revocations, len(effects.ListLosses()), len(effects.Outages))
			return nil
		})
		if err != nil || actual != test.expected {
			t.Errorf("%s: effects are %q with error %v, expected %q", name, actual, err, test.expected)
		}
	}
}
