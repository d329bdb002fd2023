package retention

import (
	"errors"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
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
		log.Apply(admin.BuildReplay(log.State, registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: ranges}}))
		if isWithdrawn {
			log.Apply(&registry.Update{Suspension: registry.Suspension{ID: 1}})
		}
		log.Apply(admin.BuildReplay(log.State, registry.Update{Prunes: ranges, Suspension: registry.Suspension{ID: 1}}))
		require.Equal(t, "pruned", log.FindEpoch("eur", 1).IsPruned(1), !isWithdrawn)
	}
}

func TestPartlyPrunedEpochExpiresOnlyOnceItIsSealed(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	finished := []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: 5}}
	log.Apply(&registry.Update{
		Lineage: []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
		Committees: []registry.Committee{
			{Name: "eur", Epoch: 1, Threshold: 1, Members: []string{"a"}}, {Name: "eur", Epoch: 2, Threshold: 1, Members: []string{"a"}},
		},
		Seals: finished, Prunes: finished,
	})
	ages := epochAges{log.FindEpoch("eur", 2).ID: {100 * day, 100 * day, 100 * day}}
	require.Equal(t, "epochs in use", listEpochNumbers(classifyEpochs(listEpochSequences(log.State), ages, 90*day).InUseEpochs), []uint64{1})
	log.Apply(&registry.Update{Seals: []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}})
	require.Equal(t, "expired epochs", listEpochNumbers(classifyEpochs(listEpochSequences(log.State), ages, 90*day).Epochs), []uint64{1})
}

func TestSkipCauseBelongsToTheFirstSkippedCommittee(t *testing.T) {
	run, result := new(retentionRun), new(Result)
	for _, name := range []string{"eur", "usd"} {
		run.skipCommittee(result, name, errors.New(name))
	}
	require.Equal(t, "cause", result.SkipCause.Error(), result.SkippedCommittees[0])
}
