package registryexport_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestChangesFollowTheOrderOfRegistration(t *testing.T) {
	log := newLog(t)
	log.Apply(newEpoch(2, 2, "c", "b", "a"), newEpoch(3, 3, "a", "b", "c"), newEpoch(3, 3, "a", "b", "c"), newEpoch(4, 3, "a", "b", "d"),
		newEpoch(0, 1, "e"), newEpoch(5, 3, "a", "b", "d"), newEpoch(6, 1, "a"))
	// A pruned epoch stays in the log.
	log.Apply(&registry.Update{Seals: newSeal(0).Seals, Prunes: newSeal(0).Seals})
	log.CompleteBarriers()
	require.Equal(t, "changes", formatEach(replayLog(t, log).Changes), []string{
		`committee "eur" epoch 1: 2 of 3, new committee; members a, b, c`,
		`committee "eur" epoch 3: 3 of 3, was 2 of 3 in epoch 2`,
		`committee "eur" epoch 4: 3 of 3, was 3 of 3 in epoch 3; added d; removed c`,
		`committee "eur" epoch 0: 1 of 1, was 3 of 3 in epoch 4; QUORUM REPLACED: a certificate needs 0 of the previous members instead of 3; added e; removed a, b, d`,
		`committee "eur" epoch 5: 3 of 3, was 1 of 1 in epoch 0; QUORUM REPLACED: a certificate needs 0 of the previous members instead of 1; added a, b, d; removed e`,
		`committee "eur" epoch 6: 1 of 1, was 3 of 3 in epoch 5; QUORUM REPLACED: a certificate needs 1 of the previous members instead of 3; removed b, d`,
	})
}

func TestOnlyEffectiveUpdatesAreListed(t *testing.T) {
	log := newLog(t)
	firstAuthority, revocation := log.Authority, &registry.Update{RevokedSigners: []string{"a"}}
	log.Apply(revocation, revocation, newRestore(1e18), newRestore(1e18))
	appendEvidence(log, "b")
	appendEvidence(log, "b")
	rotateAuthority(t, log)
	forger := authority.Signer{Mesh: registrytest.Mesh, PrivateKey: registrytest.DerivePrivateKey("forger")}
	log.AppendEntry(registry.Entry{Updates: []authority.Signed{firstAuthority.Sign(newEpoch(2, 1, "d")), log.Authority.Sign(newEpoch(1, 1, "d"))}})
	log.AppendEntry(registry.Entry{Updates: []authority.Signed{forger.Sign(newEpoch(2, 1, "d"))}})
	log.Apply(newEpoch(2, 2, "a", "b"))

	h := replayLog(t, log)
	require.Equal(t, "later changes", formatEach(h.Changes[1:]), []string{`committee "eur" epoch 2: 2 of 2, was 2 of 3 in epoch 1; removed c`})
	require.Equal(t, "events", formatEach(h.Events), []string{
		`{2 revocation the authority revoked "a" and its descendants}`,
		`{4 restore the authority restored group 0 (restore ID 1000000000000000000, dated 2001-09-09T01:46:40Z)}`,
		fmt.Sprintf(`{6 evidence "b" (%s) signed two digests for committee "eur" epoch 1 round 9}`, registrytest.DerivePublicKey("b")),
		fmt.Sprintf(`{8 authority_key generation 1 has the authority key %s and the recovery key %s}`,
			registrytest.DerivePublicKey("second authority"), registrytest.DerivePublicKey("recovery")),
		`{10 forged_update an update lacks the authority's signature}`,
	})
}

func TestCompareTellsARestoreFromAFork(t *testing.T) {
	type extension func(*registrytest.Log)
	applyUpdates := func(updates ...*registry.Update) extension {
		return func(log *registrytest.Log) { log.Apply(updates...) }
	}
	const consistent, restore, fork = registryexport.RelationConsistent, registryexport.RelationRestore, registryexport.RelationFork
	const rollback = registryexport.RelationRollback
	second, other, replayed, restored := newEpoch(2, 2, "a", "b"), newEpoch(2, 1, "d"), newEpoch(2, 2, "a", "b"), applyUpdates(newRestore(9))
	replayed.Committees[0].Restored = true
	withKey := func(name string) *registry.Update {
		return &registry.Update{Lineage: []registry.Declaration{{ID: "f", PublicKey: registrytest.DerivePublicKey(name)}}}
	}
	// In reversed order, an unlisted case is a rollback that loses only what restore 9 did to epoch 7.
	const lostSeal = `the seal of committee "eur" epoch 7 is missing`
	const lostRestore = `the restore of group 0, which may have lost records of committee "eur" epoch 7, is missing`
	const reopenedEpoch = `committee "eur" epoch 2 is registered again, and not sealed`
	type reversedResult struct {
		relation  registryexport.Relation
		lostFacts []string
	}
	expectedReversed := map[string]reversedResult{
		"equal":                    {consistent, []string{}},
		"prefix":                   {rollback, []string{`committee "eur" epoch 2 is missing`, lostSeal, lostRestore}},
		"shorter log":              {consistent, []string{}},
		"two definitions":          {fork, []string{}},
		"one restore ID in both":   {fork, []string{}},
		"restore of another group": {fork, []string{}},
		"complete restore":         {rollback, []string{reopenedEpoch, lostSeal, lostRestore}},
		"restore of a restore":     {rollback, []string{}},
		"redefined epoch":          {rollback, []string{`committee "eur" epoch 2 has other members or another threshold`, lostSeal, lostRestore}},
		"reopened epoch":           {rollback, []string{reopenedEpoch, lostSeal, lostRestore}},
		"replaced key":             {rollback, []string{lostSeal, lostRestore, fmt.Sprintf(`the key %s of "f" is missing`, registrytest.DerivePublicKey("g"))}},
	}
	for _, c := range []struct {
		name             string
		first, second    extension
		expectedRelation registryexport.Relation
		expectedLoss     string
	}{
		{"equal", applyUpdates(), applyUpdates(), consistent, ""},
		{"prefix", applyUpdates(), applyUpdates(second, newRestore(9)), consistent, ""},
		{"shorter log", applyUpdates(&registry.Update{RevokedSigners: []string{"a"}}), applyUpdates(), rollback, `the revocation of "a" is missing`},
		{"two definitions", applyUpdates(second), applyUpdates(other), fork, ""},
		{"one restore ID in both", applyUpdates(second, newRestore(9)), applyUpdates(other, newRestore(9)), fork, ""},
		{"restore of another group", applyUpdates(second), applyUpdates(&registry.Update{GroupCount: 2, Restores: []registry.Restore{{ID: 9, Group: 1}}}), fork, ""},
		{"complete restore", applyUpdates(second, newParent("a", "b"), newSeal(1)), applyUpdates(replayed, newParent("a", "b"), newRestore(9)), restore, ""},
		{"restore of a restore", applyUpdates(second, newRestore(8)), applyUpdates(replayed, newRestore(9)), restore, ""},
		{"erased epoch", applyUpdates(other), restored, restore, `committee "eur" epoch 2 is missing`},
		{"redefined epoch", applyUpdates(other), applyUpdates(replayed, newRestore(9)), restore, "epoch 2 has other members"},
		{"reopened epoch", applyUpdates(second), applyUpdates(newRestore(9), second), restore, "epoch 2 is registered again, and not sealed"},
		{"erased parent", applyUpdates(newParent("a", "b")), restored, restore, `the parent "b" of "a" is missing`},
		{"erased signer", applyUpdates(withKey("f")), restored, restore, `the lineage ID "f" is missing`},
		{"replaced key", applyUpdates(withKey("f")), applyUpdates(withKey("g"), newRestore(9)), restore, `of "f" is missing`},
		{"erased revocation", applyUpdates(&registry.Update{RevokedSigners: []string{"a"}}), restored, restore, `the revocation of "a" is missing`},
		{"erased identity revocation", applyUpdates(&registry.Update{Revocations: []string{"client"}}), restored, restore, `the identity "client" is missing`},
		{"erased evidence", func(log *registrytest.Log) { appendEvidence(log, "a") }, restored, restore, "the evidence against"},
		{"erased rotation", func(log *registrytest.Log) { rotateAuthority(t, log) }, restored, restore, "the authority key of generation 1 is missing"},
	} {
		t.Run(c.name, func(t *testing.T) {
			first, second := newLog(t), newLog(t)
			// An earlier restore explains no later divergence.
			first.Apply(newRestore(5), newEpoch(7, 2, "a", "b", "c"))
			second.Apply(newRestore(5), newEpoch(7, 2, "a", "b", "c"))
			c.first(first)
			c.second(second)
			a, b := replayLog(t, first), replayLog(t, second)
			comparison, err := registryexport.Compare([2]*registryexport.History{a, b}, [2]string{"first", "second"})
			require.NoError(t, err)
			require.Equal(t, "relation", comparison.Relation, c.expectedRelation)
			require.Equal(t, "commonSize", comparison.CommonSize, 3)
			require.Equal(t, "IsExplained", comparison.IsExplained(), c.expectedRelation != fork && c.expectedRelation != rollback && c.expectedLoss == "")
			if c.expectedLoss != "" && (len(comparison.LostFacts) != 1 || !strings.Contains(comparison.LostFacts[0], c.expectedLoss)) {
				t.Errorf("lost facts are %q, expected only %q", comparison.LostFacts, c.expectedLoss)
			}

			reversed, err := registryexport.Compare([2]*registryexport.History{b, a}, [2]string{"second", "first"})
			require.NoError(t, err)
			require.Equal(t, "reversed commonSize", reversed.CommonSize, 3)
			expected, isListed := expectedReversed[c.name]
			if !isListed {
				expected = reversedResult{rollback, []string{lostSeal, lostRestore}}
			}
			require.Equal(t, "reversed relation", reversed.Relation, expected.relation)
			require.Equal(t, "reversed lost facts", reversed.LostFacts, expected.lostFacts)
			require.Equal(t, "reversed IsExplained", reversed.IsExplained(), c.expectedRelation == rollback || a.State.Checkpoint() == b.State.Checkpoint())
		})
	}
}

func TestRestoreMustKeepTheSealsOfOtherGroups(t *testing.T) {
	const lostSeal = `the seal of committee "eur" epoch 2 is missing`
	const lostRestore = `the restore of group 1, which may have lost records of committee "eur" epoch 2, is missing`
	restoreOfGroup1 := &registry.Update{Restores: []registry.Restore{{ID: 8, Group: 1}}}
	for name, c := range map[string]struct {
		abandoned, replayed *registry.Update
		expected            []string
	}{
		"seal":                       {newSeal(2), newSeal(1), []string{lostSeal}},
		"restore":                    {restoreOfGroup1, newSeal(1), []string{lostSeal, lostRestore}},
		"seal in place of a restore": {restoreOfGroup1, newSeal(2), []string{lostRestore}},
		"later restore":              {restoreOfGroup1, &registry.Update{Restores: []registry.Restore{{ID: 9, Group: 1}}}, []string{}},
	} {
		t.Run(name, func(t *testing.T) {
			abandoned, continued, onGroup1 := newLog(t), newLog(t), newEpoch(2, 1, "a")
			onGroup1.GroupCount, onGroup1.Drains = 2, append(onGroup1.Drains, 0)
			abandoned.Apply(onGroup1, c.abandoned)
			continued.Apply(onGroup1, c.replayed, newRestore(9))
			comparison, err := registryexport.Compare([2]*registryexport.History{replayLog(t, abandoned), replayLog(t, continued)}, [2]string{})
			require.NoError(t, err)
			require.Equal(t, "lost facts", comparison.LostFacts, c.expected)
		})
	}
}

func TestRestoreMustKeepTheEndOfACommittee(t *testing.T) {
	replayedSuccessor := newEpoch(2, 1, "a")
	replayedSuccessor.Committees[0].Restored = true
	for name, c := range map[string]struct {
		updates  []*registry.Update
		expected []string
	}{
		"revived committee":  {[]*registry.Update{newEpoch(2, 1, "a")}, []string{`the end of committee "eur" at epoch 1 is missing`}},
		"end record":         {registry.BuildEndRecords(newSeal(1).Seals), []string{}},
		"replayed successor": {[]*registry.Update{replayedSuccessor}, []string{}},
	} {
		abandoned, continued := newLog(t), newLog(t)
		abandoned.Apply(newSeal(1))
		continued.Apply(newRestore(9))
		continued.Apply(c.updates...)
		comparison, err := registryexport.Compare([2]*registryexport.History{replayLog(t, abandoned), replayLog(t, continued)}, [2]string{})
		require.NoError(t, err)
		require.Equal(t, name, comparison.LostFacts, c.expected)
	}
}

func TestInheritedRevocationsAreListedAtTheirEntry(t *testing.T) {
	log := newLog(t)
	log.Apply(newParent("b", "a"), &registry.Update{RevokedSigners: []string{"a"}}, newParent("c", "b"), &registry.Update{RevokedSigners: []string{"d"}})
	require.Equal(t, "events", formatEach(replayLog(t, log).Events), []string{
		`{3 revocation the authority revoked "a" and its descendants}`,
		`{3 revocation signers that are revoked as descendants of "a": b}`,
		`{4 revocation signers that are revoked as descendants of "a": c}`,
		`{5 revocation the authority revoked "d" and its descendants}`,
	})
}

func TestCompareRejectsTwoMeshes(t *testing.T) {
	_, err := registryexport.Compare([2]*registryexport.History{replayLog(t, newLog(t)), replayLog(t, registrytest.NewLog(t, 2))}, [2]string{"a", "b"})
	require.ErrorContains(t, err, "a and b are from different meshes")
}

// BenchmarkReplayFile replays a year of daily epochs of 2,000 committees, each of which replaces a member monthly.
func BenchmarkReplayFile(b *testing.B) {
	log, population := registrytest.NewLog(b, 100), registrytest.Population{SignerCount: 20_000}.BuildUpdate(registrytest.DeriveFakeKey)
	log.Apply(population)
	for epoch := range uint64(349) {
		for index := range population.Committees {
			committee := &population.Committees[index]
			if committee.Epoch++; epoch%30 == 0 {
				committee.Members[0] = population.Committees[(index+100+int(epoch))%len(population.Committees)].Members[1]
			}
		}
		log.Apply(&registry.Update{Committees: population.Committees})
	}
	path := exportLog(b, log)
	for b.Loop() {
		h, err := replayer.ReplayFile(b.Context(), path)
		require.NoError(b, err)
		require.Equal(b, "epoch count", h.State.Epochs.CountRegisteredEpochs(), 700_000)
	}
}
