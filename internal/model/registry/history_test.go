package registry_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func buildPrune(committee string, epoch uint64) *registry.Update {
	ranges := []registry.Range{{Committee: committee, Epoch: epoch, ThroughRound: registry.AllRounds}}
	return &registry.Update{Seals: ranges, Prunes: ranges}
}

func loadSnapshot(t testing.TB, log *registrytest.Log) *registry.State {
	t.Helper()
	state, err := registry.LoadSnapshot(log.Genesis, log.AppendSnapshot(nil))
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func listMemberIDs(epoch *registry.Epoch) (ids []string) {
	for _, member := range epoch.Members {
		ids = append(ids, member.ID)
	}
	return ids
}

var historySigners = []string{"a", "b", "c", "d", "e", "f", "g", "h"}

func newHistoryLog(t testing.TB) *registrytest.Log {
	log := registrytest.NewLog(t, 10)
	log.Apply(&registry.Update{Lineage: defineCommittee("", 0, historySigners...).Lineage})
	return log
}

func drawCommittee(random *rand.Rand, name string, epoch uint64) registry.Committee {
	members := slices.Clone(historySigners)
	if random.IntN(2) == 0 {
		random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
		members = members[:1+random.IntN(len(members))]
	}
	return registry.Committee{Name: name, Epoch: epoch, Threshold: len(members), Members: members, StripeCount: 3}
}

func TestCompactedEpochsKeepTheirDefinitions(t *testing.T) {
	log, random := newHistoryLog(t), rand.New(rand.NewPCG(1, 2))
	numbers := []uint64{math.MaxUint64 - 1, math.MaxUint64}
	for number := uint64(0); len(numbers) < 700; number += 1 + random.Uint64N(4)/3 {
		numbers = append(numbers, number)
	}
	late := numbers[500:]
	random.Shuffle(len(late), func(a, b int) { late[a], late[b] = late[b], late[a] })
	var committees []registry.Committee
	for _, number := range numbers {
		committees = append(committees, drawCommittee(random, "eur", number))
		log.Apply(&registry.Update{Committees: committees[len(committees)-1:]}, buildPrune("eur", number))
		log.CompleteBarriers()
	}
	log.State = loadSnapshot(t, log)

	require.Equal(t, "epochs with a row", len(log.ListEpochs()), 0)
	require.Equal(t, "numbers", log.Epochs.ListEpochNumbers("eur"), slices.Sorted(slices.Values(numbers)))
	require.Equal(t, "prunes", log.Epochs.ListStoredPrunes(), []registry.PrunedRange{{LastID: 699, ThroughRound: registry.AllRounds}})
	for _, committee := range committees {
		epoch := log.FindEpoch("eur", committee.Epoch)
		require.Equal(t, "members", listMemberIDs(epoch), committee.Members)
		require.Equal(t, "sealed and pruned", epoch.IsSealed(registry.AllRounds) && epoch.IsPruned(registry.AllRounds), true)
		require.Equal(t, "next epoch exists", log.FindEpoch("eur", committee.Epoch+1) != nil, slices.Contains(numbers, committee.Epoch+1))
		require.Equal(t, "status of a repetition", log.GetStatus(&registry.Update{Committees: []registry.Committee{committee}}), registry.UpdateStored)
		committee.StripeCount++
		if _, err := log.CheckUpdate(&registry.Update{Committees: []registry.Committee{committee}}); err == nil {
			t.Fatalf("epoch %d can be registered again with another definition", committee.Epoch)
		}
	}
}

// Markers name barriers by count, so a log that was written before epochs were
// compacted needs the same barriers.
func TestFactsAboutCompactedEpochsOpenBarriersWithoutGroups(t *testing.T) {
	log, eur, usd, _ := buildThreeEpochs(t)
	log.Apply(buildPrune("eur", 1))
	log.CompleteBarriers()
	log.State = loadSnapshot(t, log)
	compacted := log.FindEpoch("eur", 1)
	log.AppendEntry(registry.Entry{Evidence: []certificate.Evidence{buildEvidence(registrytest.Mesh, "a", 0), buildEvidence(registrytest.Mesh, "c", 0)}})
	log.Apply(declareParent("b", "host"), &registry.Update{Restores: []registry.Restore{{ID: 1, Group: eur.Stripes[0]}}})
	require.Equal(t, "barriers", log.Barriers.List(),
		[]registry.Barrier{buildBarrier(2, 6), buildBarrier(3, 6, usd), buildBarrier(4, 7), buildBarrier(5, 8)})
	log.CompleteBarriers()
	require.Equal(t, "Quarantined", compacted.Quarantined, bitset.Only(0)|bitset.Only(2))
	require.Equal(t, "committees of c", log.ListCommitteesOfSigners(registrytest.DerivePublicKey("c")), []string{"eur", "usd"})
	require.Equal(t, "usage", log.Groups.GetUsage(eur.Stripes[0]), registry.GroupUsage{EpochCount: 1})
}

func TestHeldEpochFollowsTheLogAfterItsEviction(t *testing.T) {
	log, eur, _, _ := buildThreeEpochs(t)
	crowd := new(registry.Update)
	for number := range uint64(5000) {
		crowd.Committees = append(crowd.Committees, registry.Committee{Name: "jpy", Epoch: number, Threshold: 1, Members: []string{"h"}})
	}
	log.Apply(crowd)
	log.ListEpochs()
	runtime.GC()
	require.Equal(t, "eur is cached", log.FindEpoch("eur", 1) == eur, false)
	require.Equal(t, "weight", log.Signers.Resolve(eur).SelectIndependent(0b111).Count(), 3)

	log.AppendEntry(registry.Entry{Evidence: []certificate.Evidence{buildEvidence(registrytest.Mesh, "a", 0)}})
	log.Apply(declareParent("b", "c"), buildPrune("eur", 1))
	require.Equal(t, "Accused", eur.Accused, bitset.Only(0))
	require.Equal(t, "weight", log.Signers.Resolve(eur).SelectIndependent(0b111).Count(), 2)
	require.Equal(t, "Version", eur.Version, log.Size())
	require.Equal(t, "IsPruned", eur.IsPruned(7), true)
}

func TestCurrentPlacementsAreTheTwoHighestUnsealedEpochs(t *testing.T) {
	log := newHistoryLog(t)
	for _, number := range []uint64{1, 4, 2, 5, 3} {
		log.Apply(&registry.Update{Committees: []registry.Committee{{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"a"}}}})
	}
	listCurrent := func(firstID uint32) (numbers []uint64) {
		for _, placement := range log.Epochs.GetCurrentPlacements(firstID) {
			numbers = append(numbers, placement.Epoch)
		}
		return numbers
	}
	require.Equal(t, "current epochs", listCurrent(0), []uint64{4, 5})
	require.Equal(t, "current epochs from ID 2", listCurrent(2), []uint64{5})
	log.Apply(&registry.Update{Seals: buildPrune("eur", 5).Seals})
	require.Equal(t, "current epochs after a seal", listCurrent(0), []uint64{4, 3})
}

func appendRandomEntry(log *registrytest.Log, random *rand.Rand) {
	name, number, signer := fmt.Sprint("committee-", random.IntN(3)), random.Uint64N(6), historySigners[random.IntN(len(historySigners))]
	ranges := []registry.Range{{Committee: name, Epoch: number, ThroughRound: random.Uint64N(9)}}
	group := topology.GroupID(random.IntN(10))
	var entry registry.Entry
	update := []*registry.Update{
		{Committees: []registry.Committee{drawCommittee(random, name, number)}},
		{Committees: []registry.Committee{drawCommittee(random, name, number)}},
		buildPrune(name, number), {Seals: ranges}, {Prunes: ranges},
		declareParent(signer, fmt.Sprint("host-", random.IntN(20))),
		{Drains: []topology.GroupID{group}, Revocations: []string{topology.NodeID(group).String()}},
		{Restores: []registry.Restore{{ID: random.Uint64N(3), Group: group}}},
	}[random.IntN(8)]
	entry.Updates = append(entry.Updates, log.Authority.Sign(update))
	if random.IntN(20) == 0 {
		entry.Evidence = append(entry.Evidence, buildEvidence(registrytest.Mesh, signer, 0))
	}
	if pending := log.Barriers.List(); len(pending) > 0 && random.IntN(2) == 0 {
		entry.Markers = append(entry.Markers, pending[random.IntN(len(pending))].ID)
	}
	log.AppendEntry(entry)
}

func describeEpochs(state *registry.State) (descriptions []string) {
	for _, name := range state.Epochs.ListCommittees() {
		for _, number := range state.Epochs.ListEpochNumbers(name) {
			epoch := *state.FindEpoch(name, number)
			if epoch.ID == registry.CompactedEpochID {
				epoch.Version = 0
			}
			counted := state.Signers.Resolve(state.FindEpoch(name, number)).SelectIndependent(bitset.Only(len(epoch.Members)) - 1)
			descriptions = append(descriptions, fmt.Sprint(epoch.ID, name, number, listMemberIDs(&epoch), epoch.Stripes, epoch.Version,
				epoch.Accused, epoch.Quarantined, epoch.Revoked, epoch.StoredRevoked, epoch.RestoredGroups, epoch.IsSealed(4), epoch.IsPruned(4), counted))
		}
	}
	return descriptions
}

// One state replays the log and keeps its views. The other starts from a snapshot after every entry.
func TestSnapshotsEqualAReplay(t *testing.T) {
	for seed := range uint64(20) {
		log, random := newHistoryLog(t), rand.New(rand.NewPCG(seed, 0))
		for range 120 {
			restarted := loadSnapshot(t, log)
			appendRandomEntry(log, random)
			if err := restarted.Append(log.Entries[log.Size()-1]); err != nil {
				t.Fatal(err)
			}
			require.Equal(t, "snapshot", restarted.AppendSnapshot(nil), log.AppendSnapshot(nil))
			require.Equal(t, "epochs", describeEpochs(restarted), describeEpochs(log.State))
			require.Equal(t, "barriers", fmt.Sprint(restarted.Barriers.List()), fmt.Sprint(log.Barriers.List()))
			require.Equal(t, "prunes", restarted.Epochs.ListStoredPrunes(), log.Epochs.ListStoredPrunes())
			require.Equal(t, "node-3 is revoked", restarted.Identities.IsNodeRevoked(3), log.Identities.IsNodeRevoked(3))
		}
	}
}

func TestSnapshotOfAnotherMeshOrFormatIsRejected(t *testing.T) {
	log, _, _, _ := buildThreeEpochs(t)
	otherFormat := log.AppendSnapshot(nil)
	otherFormat[0] += 2
	for name, data := range map[string][]byte{"format": otherFormat, "mesh": registrytest.NewLog(t, 5).AppendSnapshot(nil)} {
		if _, err := registry.LoadSnapshot(log.Genesis, data); err == nil {
			t.Errorf("a snapshot of another %s was loaded", name)
		}
	}
}

func TestPrunedEpochsOfAnUnchangedCommitteeTakeNoSpace(t *testing.T) {
	const epochCount = 2000
	log, update := newHistoryLog(t), new(registry.Update)
	emptyByteCount := len(log.AppendSnapshot(nil))
	for number := range uint64(epochCount) {
		update.Committees = append(update.Committees, registry.Committee{Name: "eur", Epoch: number, Threshold: 5, Members: historySigners})
		update.Seals = append(update.Seals, buildPrune("eur", number).Seals...)
	}
	update.Prunes = update.Seals
	log.Apply(update)
	log.CompleteBarriers()
	if added := len(log.AppendSnapshot(nil)) - emptyByteCount; added > 200 {
		t.Fatalf("%d pruned epochs added %d bytes to the snapshot, expected at most 200", epochCount, added)
	}
}

func TestRoutineUpdateSuffix(t *testing.T) {
	for update, isRoutine := range map[*registry.Update]bool{
		{}: true, buildPrune("eur", 0): true, {Drains: []topology.GroupID{0}}: true,
		{Revocations: []string{"bank"}}: false, buildRevoke("a"): false, {Restores: []registry.Restore{{ID: 1 << 7}}}: false,
	} {
		hasSuffix := strings.HasSuffix(string(codec.Append(nil, update)), registry.RoutineUpdateSuffix)
		require.Equal(t, fmt.Sprintf("suffix of %+v", update), hasSuffix, isRoutine)
	}
}
