package registry_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// buildThreeEpochs returns a log of three entries, with each epoch on a group of
// its own. Only eur and usd share a member, c.
func buildThreeEpochs(t *testing.T) (log *registrytest.Log, eur, usd, gbp *registry.Epoch) {
	log = registrytest.NewLog(t, 4)
	log.Apply(defineCommittee("eur", 1, "a", "b", "c"), defineCommittee("usd", 1, "c", "d", "e"), defineCommittee("gbp", 1, "f", "g", "h"))
	return log, log.ListEpochs()[0], log.ListEpochs()[1], log.ListEpochs()[2]
}

func buildBarrier(id, size uint64, epochs ...*registry.Epoch) registry.Barrier {
	var groups []topology.GroupID
	for _, epoch := range epochs {
		groups = append(groups, epoch.Stripes...)
	}
	slices.Sort(groups)
	return registry.Barrier{ID: id, Size: size, Groups: groups}
}

func checkBarriers(t *testing.T, log *registrytest.Log, expected ...registry.Barrier) {
	t.Helper()
	require.Equal(t, "pending barriers", log.Barriers.List(), append([]registry.Barrier{}, expected...))
}

func TestEvidenceQuarantinesAtItsOwnMarker(t *testing.T) {
	log, eur, usd, gbp := buildThreeEpochs(t)
	var proofs []certificate.Evidence
	for _, signer := range []string{"f", "c", "undeclared"} {
		proofs = append(proofs, buildEvidence(registrytest.Mesh, signer, 0))
	}
	log.AppendEntry(registry.Entry{Evidence: proofs})
	checkBarriers(t, log, buildBarrier(1, 4, gbp), buildBarrier(2, 4, eur, usd))

	log.Apply(defineCommittee("later", 1, "undeclared", "c", "f", "a"))
	later := log.FindEpoch("later", 1)
	require.Equal(t, "Accused", []bitset.Set{eur.Accused, usd.Accused, gbp.Accused, later.Accused}, []bitset.Set{0b100, 0b001, 0b001, 0b111})
	listQuarantined := func() []bitset.Set {
		return []bitset.Set{eur.Quarantined, usd.Quarantined, gbp.Quarantined, later.Quarantined}
	}
	require.Equal(t, "Quarantined", listQuarantined(), []bitset.Set{0, 0, 0, 0b001})

	log.AppendEntry(registry.Entry{Markers: []uint64{2, 2}})
	checkBarriers(t, log, buildBarrier(1, 4, gbp))
	require.Equal(t, "Quarantined", listQuarantined(), []bitset.Set{0b100, 0b001, 0, 0b011})
	require.Equal(t, "Version", []uint64{eur.Version, usd.Version, gbp.Version, later.Version}, []uint64{4, 4, 4, 5})
	for index, expected := range []bool{false, true, true} {
		require.Equal(t, "Stored", log.Signers.FindEvidence(proofs[index].PublicKey).Stored, expected)
	}
}

func TestLateParentReachesMembersThroughAPendingEdge(t *testing.T) {
	log, eur, usd, _ := buildThreeEpochs(t)
	log.Apply(declareParent("a", "image"))
	log.CompleteBarriers()
	first, second, unrelated := declareParent("b", "host"), declareParent("host", "image"), declareParent("spare", "image")
	log.Apply(first)
	require.Equal(t, "selection", log.Signers.Resolve(eur).SelectIndependent(0b111), 0b111)
	log.Apply(second, declareParent("spare", "spare"), unrelated)
	require.Equal(t, "selection", log.Signers.Resolve(eur).SelectIndependent(0b111), 0b101)
	require.Equal(t, "shared ancestor", log.Signers.Resolve(eur).SharedAncestor(0, 1), "image")
	require.Equal(t, "Version", []uint64{eur.Version, usd.Version}, []uint64{7, 2})
	checkBarriers(t, log, buildBarrier(2, 6, eur), buildBarrier(3, 7, eur))
	require.Equal(t, "status without an affected epoch", log.GetStatus(unrelated), registry.UpdateStored)

	log.AppendEntry(registry.Entry{Markers: []uint64{2}})
	require.Equal(t, "first status", log.GetStatus(first), registry.UpdateStored)
	require.Equal(t, "second status", log.GetStatus(second), registry.UpdatePending)
}

func TestUpdateThatRepeatsAPendingFactWaitsForItsBarrier(t *testing.T) {
	log, eur, _, _ := buildThreeEpochs(t)
	stored := &registry.Update{Seals: buildRanges("eur", 0)}
	log.Apply(stored)
	log.CompleteBarriers()
	covered := &registry.Update{Seals: buildRanges("eur", 5), Revocations: []string{"client-1"}}
	log.Apply(&registry.Update{Seals: buildRanges("eur", 10)}, covered)
	checkBarriers(t, log, buildBarrier(2, 6, eur))
	require.Equal(t, "Version", eur.Version, 6)
	require.Equal(t, "status of the stored seal", log.GetStatus(stored), registry.UpdateStored)
	require.Equal(t, "status of the covered seal", log.GetStatus(covered), registry.UpdatePending)
	log.CompleteBarriers()
	require.Equal(t, "status after the marker", log.GetStatus(covered), registry.UpdateStored)
}

func TestRestoreSealsTheEpochsOfItsGroupOnce(t *testing.T) {
	log, eur, usd, _ := buildThreeEpochs(t)
	restore := &registry.Update{Restores: []registry.Restore{{ID: 5, Group: eur.Stripes[0]}}}
	seal := &registry.Update{Seals: buildRanges("eur", registry.AllRounds)}
	log.Apply(restore, defineCommittee("later", 4, "a"), restore)
	checkBarriers(t, log, buildBarrier(1, 4, eur))
	for _, epoch := range []*registry.Epoch{eur, usd, log.FindEpoch("later", 1)} {
		require.Equal(t, epoch.Name+" Restored", epoch.IsRestored(), epoch == eur)
		require.Equal(t, epoch.Name+" IsSealed", epoch.IsSealed(registry.AllRounds), epoch == eur)
	}
	for _, expected := range []registry.UpdateStatus{registry.UpdatePending, registry.UpdateStored} {
		require.Equal(t, "restore status", log.GetStatus(restore), expected)
		require.Equal(t, "seal status", log.GetStatus(seal), expected)
		log.CompleteBarriers()
	}
}

func TestRestoredCommitteeIsSealedOnlyIfItIsNew(t *testing.T) {
	log, _, _, _ := buildThreeEpochs(t)
	for name, isNew := range map[string]bool{"eur": false, "lost": true} {
		update := defineCommittee(name, 1, "a", "b", "c")
		update.Committees[0].Restored = true
		log.Apply(update, defineCommittee(name, 1, "a", "b", "c"))
		epoch := log.FindEpoch(name, 1)
		require.Equal(t, name+" Restored", epoch.IsRestored(), isNew)
		require.Equal(t, name+" IsSealed", epoch.IsSealed(registry.AllRounds), isNew)
	}
	require.Equal(t, "seal status", log.GetStatus(&registry.Update{Seals: buildRanges("lost", 3)}), registry.UpdateStored)
	checkBarriers(t, log)
}

// TestStoredEdgesBindTheOldestPermittedCoordinator adds random edges and completes
// barriers in random order. A coordinator may lag back to the last completed
// barrier of the epoch's group; it must see every relation of the stored edges.
func TestStoredEdgesBindTheOldestPermittedCoordinator(t *testing.T) {
	ids := []string{"a", "b", "c", "d", "e", "f", "g", "h", "p", "q", "r", "s", "t", "u"}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		log, _, _, _ := buildThreeEpochs(t)
		oldestStates := slices.Repeat([]*registry.State{replayLog(t, log, log.Size())}, log.GroupCount())
		var edges []lineage.Edge
		for step := range 25 {
			name := fmt.Sprintf("seed %d step %d", seed, step)
			if barriers := log.Barriers.List(); len(barriers) > 0 && random.IntN(3) == 0 {
				barrier := barriers[random.IntN(len(barriers))]
				log.AppendEntry(registry.Entry{Markers: []uint64{barrier.ID}})
				for _, group := range barrier.Groups {
					if oldestStates[group].Size() < barrier.Size {
						oldestStates[group] = replayLog(t, log, barrier.Size)
					}
				}
			} else {
				edge := lineage.Edge{Child: lineage.Node(random.IntN(len(ids))), Parent: lineage.Node(random.IntN(len(ids)))}
				edges = append(edges, edge)
				log.Apply(declareParent(ids[edge.Child], ids[edge.Parent]))
			}

			var logged, stored lineage.Graph
			for _, id := range ids {
				logged.AddNode(id)
				stored.AddNode(id)
			}
			for _, edge := range edges {
				if logged.AddEdge(edge); log.GetStatus(declareParent(ids[edge.Child], ids[edge.Parent])) == registry.UpdateStored {
					stored.AddEdge(edge)
				}
			}
			for _, epoch := range log.ListEpochs() {
				var members []lineage.Node
				for _, signer := range epoch.Members {
					members = append(members, lineage.Node(slices.Index(ids, signer.ID)))
				}
				oldest := oldestStates[epoch.Stripes[0]]
				oldestEpoch := oldest.FindEpochByID(epoch.ID)
				for index := range members {
					current, lagging := log.Signers.Resolve(epoch).Related(index), oldest.Signers.Resolve(oldestEpoch).Related(index)
					require.Equal(t, name+": cached relations", current, logged.Relate(members).Related(index))
					require.Equal(t, name+": stored relations that a coordinator can miss", stored.Relate(members).Related(index)&^lagging, 0)
					if oldestEpoch.Version == epoch.Version {
						require.Equal(t, name+": relations at the same version", lagging, current)
					}
				}
			}
		}
	}
}
