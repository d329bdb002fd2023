package registry_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func buildRevoke(ids ...string) *registry.Update { return &registry.Update{RevokedSigners: ids} }

func TestRevocationIsStoredAtItsMarker(t *testing.T) {
	log, eur, usd, gbp := buildThreeEpochs(t)
	log.Apply(buildRevoke("c"))
	checkBarriers(t, log, buildBarrier(1, 4, eur, usd))
	require.Equal(t, "status", log.GetStatus(buildRevoke("c")), registry.UpdatePending)
	log.Apply(defineCommittee("later", 1, "a", "c", "f"))
	later := log.FindEpoch("later", 1)
	require.Equal(t, "Revoked", []bitset.Set{eur.Revoked, usd.Revoked, gbp.Revoked, later.Revoked}, []bitset.Set{0b100, 0b001, 0, 0b010})
	require.Equal(t, "StoredRevoked", eur.StoredRevoked|usd.StoredRevoked|later.StoredRevoked, 0)

	log.CompleteBarriers()
	require.Equal(t, "status", log.GetStatus(buildRevoke("c")), registry.UpdateStored)
	require.Equal(t, "StoredRevoked", []bitset.Set{eur.StoredRevoked, usd.StoredRevoked, later.StoredRevoked}, []bitset.Set{0b100, 0b001, 0b010})
	require.Equal(t, "Version", []uint64{eur.Version, usd.Version, gbp.Version}, []uint64{4, 4, 3})
	require.Equal(t, "revoked at sizes 3 and 4", []bitset.Set{log.Signers.SelectRevokedAt(eur, 3), log.Signers.SelectRevokedAt(eur, 4)}, []bitset.Set{0, 0b100})
}

func TestRevocationOfAnAncestorReachesPresentAndFutureDescendants(t *testing.T) {
	log, eur, usd, gbp := buildThreeEpochs(t)
	log.Apply(declareParent("a", "clone"), declareParent("clone", "machine"))
	log.CompleteBarriers()
	log.Apply(buildRevoke("machine"))
	checkBarriers(t, log, buildBarrier(3, log.Size(), eur))
	log.CompleteBarriers()

	added := defineCommittee("later", 1, "new", "b", "d")
	added.Lineage[0].Parents = []string{"clone"}
	log.Apply(added)
	checkBarriers(t, log)
	require.Equal(t, "StoredRevoked of a new descendant", log.FindEpoch("later", 1).StoredRevoked, 0b001)

	log.Apply(declareParent("g", "a"))
	checkBarriers(t, log, buildBarrier(4, log.Size(), gbp))
	require.Equal(t, "after a late parent", []bitset.Set{gbp.Revoked, gbp.StoredRevoked}, []bitset.Set{0b010, 0})
	log.CompleteBarriers()
	require.Equal(t, "StoredRevoked", []bitset.Set{eur.StoredRevoked, usd.StoredRevoked, gbp.StoredRevoked}, []bitset.Set{0b001, 0, 0b010})

	var listed []string
	for node, revocation := range log.Signers.GetLineageRevocations(0) {
		listed = append(listed, log.Lineage().GetID(node)+" by "+log.Lineage().GetID(revocation.Cause))
	}
	require.Equal(t, "revocations", listed, []string{"a by machine", "g by machine", "machine by machine", "new by machine"})
}

func TestRevocationOfAnUndeclaredIDIsInvalid(t *testing.T) {
	log, _, _, _ := buildThreeEpochs(t)
	_, err := log.CheckUpdate(buildRevoke("a", "typo"))
	require.ErrorContains(t, err, `revoke[1].signer "typo" is not declared`)
}

func TestSummaryCountsRevokedSignersAndDisabledEpochs(t *testing.T) {
	log, _, _, _ := buildThreeEpochs(t)
	log.Apply(declareParent("a", "machine"), buildRevoke("machine"))
	log.CompleteBarriers()
	log.Apply(buildRevoke("c"))
	var summarizer registry.Summarizer
	for !summarizer.ExamineNext(log.State) {
	}
	require.Equal(t, "summary", summarizer.Summary, registry.Summary{
		RevokedSignerCount: 1, PendingRevokedSignerCount: 1, DisabledEpochCount: 1,
		DisabledEpochs: []registry.DisabledEpoch{{Committee: "eur", Epoch: 1, AttainableWeight: 1, Threshold: 2}},
	})
}

// A restore recognizes updates by their hashes, and an earlier release must stop at an entry that it would misread.
func TestEncodingOfRevocations(t *testing.T) {
	for expected, update := range map[string]*registry.Update{
		"0000000000000000":                   {},
		"000000000000000005000001":           {Rollback: registry.RollbackFacts{NextEpochID: 5}},
		"0000000000000000000000010007":       {Suspension: registry.Suspension{ID: 7}},
		"0000000000000000000000010000010161": buildRevoke("a"),
		"0000000000000000050000010007010161": {Rollback: registry.RollbackFacts{NextEpochID: 5}, Suspension: registry.Suspension{ID: 7}, RevokedSigners: []string{"a"}},
	} {
		encoded, decoded := codec.Append(nil, update), buildRevoke("earlier")
		require.Equal(t, "encoding", hex.EncodeToString(encoded), expected)
		require.NoError(t, codec.Decode(encoded, decoded))
		require.Equal(t, "decoded update", fmt.Sprint(decoded), fmt.Sprint(update))
	}
	require.Equal(t, "entry format version", codec.Append(nil, &registry.Entry{Extension: buildRevoke("a").GetExtension()})[0], 3)

	log, _, _, _ := buildThreeEpochs(t)
	log.Apply(buildRevoke("a"))
	require.Equal(t, "snapshot format version", log.AppendSnapshot(nil)[0], 9)
}

// revocationModel is a naive reference, which searches all ancestors for each question.
type revocationModel []*registry.Update

func (m revocationModel) isRevoked(id string) bool {
	ancestors := []string{id}
	for index := 0; index < len(ancestors); index++ {
		for _, update := range m {
			if slices.Contains(update.RevokedSigners, ancestors[index]) {
				return true
			}
			for _, declaration := range update.Lineage {
				for _, parent := range declaration.Parents {
					if declaration.ID == ancestors[index] && !slices.Contains(ancestors, parent) {
						ancestors = append(ancestors, parent)
					}
				}
			}
		}
	}
	return false
}

func drawLineageUpdate(random *rand.Rand) *registry.Update {
	drawID := func() string {
		if random.IntN(3) == 0 {
			return historySigners[random.IntN(len(historySigners))]
		}
		return fmt.Sprint("host-", random.IntN(24))
	}
	update := new(registry.Update)
	for range random.IntN(3) {
		child, parent := drawID(), drawID()
		update.Lineage = append(update.Lineage, registry.Declaration{ID: parent}, registry.Declaration{ID: child, Parents: []string{parent}})
	}
	if random.IntN(6) == 0 {
		id := drawID()
		update.Lineage, update.RevokedSigners = append(update.Lineage, registry.Declaration{ID: id}), []string{id}
	}
	return update
}

// checkRevokedMembers also requires that each newly revoked member's epoch has a new version, and a barrier on its groups.
func checkRevokedMembers(t *testing.T, log *registrytest.Log, epoch *registry.Epoch, logged revocationModel) {
	t.Helper()
	stored := slices.DeleteFunc(slices.Clone(logged), func(update *registry.Update) bool { return log.GetStatus(update) != registry.UpdateStored })
	barriers := log.Barriers.List()
	for index, member := range epoch.Members {
		require.Equal(t, member.ID+" is revoked", epoch.Revoked.Has(index), logged.isRevoked(member.ID))
		if stored.isRevoked(member.ID) && len(barriers) == 0 && !epoch.StoredRevoked.Has(index) {
			t.Fatalf("the revocation of %s is pending without a barrier", member.ID)
		}
		node, _ := log.Lineage().FindNode(member.ID)
		if log.Signers.GetLineageRevocation(node).LogSize == log.Size() && epoch.ID != registry.CompactedEpochID {
			require.Equal(t, "Version", epoch.Version, log.Size())
			require.Equal(t, "stored without a marker", epoch.StoredRevoked.Has(index), false)
			require.Equal(t, "the barrier has the epoch's group", slices.Contains(barriers[len(barriers)-1].Groups, epoch.Stripes[0]), true)
		}
	}
}

func TestRandomRevocationsMatchAReferenceAndSnapshots(t *testing.T) {
	for seed := range uint64(40) {
		log, random := newHistoryLog(t), rand.New(rand.NewPCG(seed, 0))
		for number := range uint64(4) {
			log.Apply(&registry.Update{Committees: []registry.Committee{drawCommittee(random, "eur", number)}})
		}
		log.Apply(buildPrune("eur", 0))
		log.CompleteBarriers()
		var logged revocationModel
		for range 30 {
			restarted, update := loadSnapshot(t, log), drawLineageUpdate(random)
			preview, err := log.PreviewUpdate(update)
			require.NoError(t, err)
			log.Apply(update)
			logged = append(logged, update)
			for node, revocation := range log.Signers.GetLineageRevocations(0) {
				require.Equal(t, "previewed cause", preview.GetLineageRevocation(node).Cause, revocation.Cause)
			}
			for number := range uint64(4) {
				checkRevokedMembers(t, log, log.FindEpoch("eur", number), logged)
			}
			if pending := log.Barriers.List(); len(pending) > 0 && random.IntN(2) == 0 {
				log.AppendEntry(registry.Entry{Markers: []uint64{pending[random.IntN(len(pending))].ID}})
			}
			for _, entry := range log.Entries[restarted.Size():] {
				require.NoError(t, restarted.Append(entry))
			}
			require.Equal(t, "snapshot", restarted.AppendSnapshot(nil), log.AppendSnapshot(nil))
			require.Equal(t, "epochs", describeEpochs(restarted), describeEpochs(log.State))
		}
		log.CompleteBarriers()
		for number := range uint64(4) {
			epoch := log.FindEpoch("eur", number)
			require.Equal(t, "StoredRevoked", epoch.StoredRevoked, epoch.Revoked)
		}
	}
}
