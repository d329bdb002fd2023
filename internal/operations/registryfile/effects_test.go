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
