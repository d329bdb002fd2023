package reports

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestTruncatedCommitteeListKeepsAnEpochThatAnUnloggedProofDisables(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	accused := registrytest.DerivePublicKey("a")
	update := &registry.Update{
		Lineage:    []registry.Declaration{{ID: "a", PublicKey: accused}, {ID: "b", PublicKey: registrytest.DerivePublicKey("b")}},
		Committees: []registry.Committee{{Name: "eur", Threshold: 1, Members: []string{"a"}}},
	}
	for index := range uint64(maxListedEpochs + 3) {
		update.Committees = append(update.Committees, registry.Committee{Name: "eur", Epoch: index + 1, Threshold: 1, Members: []string{"b"}})
	}
	log.Apply(update)
	view := &admin.RegistryView{State: log.State, IsAccused: map[certificate.PublicKey]bool{accused: true}}
	for _, name := range []string{"", "eur"} {
		list, err := DescribeCommittees(view, name)
		require.NoError(t, err)
		require.Equal(t, "first epoch", list.Committees[0].Epoch, 0)
		require.Equal(t, "state of the first epoch", list.Committees[0].State, CommitteeDisabled)
		require.Equal(t, "omitted epoch count", list.OmittedEpochCount, 3)
	}
}

func TestCommitteeIsSealedOnlyOnceItsSealIsStored(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	log.Apply(&registry.Update{
		Lineage:    []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
		Committees: []registry.Committee{{Name: "eur", Threshold: 1, Members: []string{"a"}}},
	})
	requireSeals := func(state CommitteeState, storedRound, pendingRound *uint64) {
		t.Helper()
		list, err := DescribeCommittees(&admin.RegistryView{State: log.State}, "eur")
		require.NoError(t, err)
		require.Equal(t, "state", list.Committees[0].State, state)
		require.Equal(t, "sealedThroughRound", list.Committees[0].SealedThroughRound, storedRound)
		require.Equal(t, "pendingSealThroughRound", list.Committees[0].PendingSealThroughRound, pendingRound)
	}
	firstRound, allRounds := uint64(0), registry.AllRounds
	log.Apply(&registry.Update{Seals: []registry.Range{{Committee: "eur", ThroughRound: firstRound}}})
	requireSeals(CommitteeActive, nil, &firstRound)
	log.CompleteBarriers()
	log.Apply(&registry.Update{Seals: []registry.Range{{Committee: "eur", ThroughRound: allRounds}}})
	requireSeals(CommitteeActive, &firstRound, &allRounds)
	log.CompleteBarriers()
	requireSeals(CommitteeSealed, &allRounds, nil)
	log.Apply(&registry.Update{Prunes: []registry.Range{{Committee: "eur", ThroughRound: allRounds}}})
	log.CompleteBarriers()
	requireSeals(CommitteeSealed, &allRounds, nil)
}
