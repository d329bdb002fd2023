package registryexport_test

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/receipt"
)

var voteTime = time.Unix(1_800_000_000, 0)

func checkReceipts(t *testing.T, path string, receipts ...*certificate.Receipt) []registryexport.ReceiptResult {
	t.Helper()
	results, err := replayer.CheckReceipts(t.Context(), path, receipts)
	require.NoError(t, err)
	return results
}

func TestFactCountsOnlyAgainstLaterReceipts(t *testing.T) {
	for _, c := range []struct {
		name                          string
		addFact                       func(*registrytest.Log)
		expectedError, expectedStatus string
	}{
		{"evidence", func(log *registrytest.Log) { appendEvidence(log, "b") }, "is 1, but the receipt counts 2", "quarantined"},
		{"revocation", func(log *registrytest.Log) { log.Apply(&registry.Update{RevokedSigners: []string{"b"}}) }, "is 1, but the receipt counts 2", "revoked"},
		{"revoked ancestor", func(log *registrytest.Log) {
			log.Apply(newParent("b", "e"), &registry.Update{RevokedSigners: []string{"e"}})
		}, "is 1, but the receipt counts 2", "revoked"},
		{"shared ancestor", func(log *registrytest.Log) {
			log.Apply(newParent("a", "d"), newParent("d", "e"), newParent("b", "e"))
		}, `signer "b" has the status shared_lineage`, "shared_lineage"},
		{"prune", func(log *registrytest.Log) {
			log.Apply(&registry.Update{Seals: newSeal(1).Seals, Prunes: newSeal(1).Seals})
		}, "refuse (sealed)", "counted"},
		{"restore", func(log *registrytest.Log) { log.Apply(newRestore(9)) }, "refuse (sealed)", "counted"},
	} {
		t.Run(c.name, func(t *testing.T) {
			log := newLog(t)
			earlier, mixed := newReceipt(log, 1, 2, "a", "b"), newReceipt(log, 1, 2, "a", "b")
			c.addFact(log)
			pending := newReceipt(log, 1, 2, "a", "b")
			addVote(mixed, log)
			log.CompleteBarriers()
			rotateAuthority(t, log)
			results := checkReceipts(t, exportLog(t, log), earlier, mixed, pending, newReceipt(log, 1, 2, "a", "b"))
			require.NoError(t, results[0].Err)
			require.Equal(t, "status of b", results[0].Approval.Signers[1].CurrentStatus, c.expectedStatus)
			require.Equal(t, "currentWeight is 2", results[0].Approval.CurrentWeight == 2, c.expectedStatus == "counted")
			for _, result := range results[1:] {
				require.ErrorContains(t, result.Err, c.expectedError)
				require.Equal(t, "approval", result.Approval, nil)
			}
		})
	}
}

func TestVerifiersCannotVouchForWhatTheRegistryContradicts(t *testing.T) {
	log, longer, forked := newLog(t), newLog(t), newLog(t)
	unregistered := newReceipt(log, 2, 1, "d")
	log.Apply(newEpoch(2, 1, "d"))
	longer.Apply(newEpoch(2, 1, "d"), newEpoch(3, 1, "d"))
	forked.Apply(newEpoch(2, 1, "e"))
	changeValid := func(change func(*certificate.Receipt)) *certificate.Receipt {
		r := newReceipt(log, 1, 2, "a", "b")
		change(r)
		return r
	}
	path := exportLog(t, log)
	for expectedError, r := range map[string]*certificate.Receipt{
		"epoch 2 is not registered in the 1 entries": unregistered,
		"is not registered in the 0 entries":         newReceipt(registrytest.NewLog(t, 1), 1, 2, "a", "b"),
		"threshold is 1, but the registry has 2":     newReceipt(log, 1, 1, "a"),
		"is not a member":                            newReceipt(log, 1, 2, "a", "d"),
		"export the registry again":                  newReceipt(longer, 3, 1, "d"),
		"node-0 voted on a registry log of 2":        newReceipt(forked, 2, 1, "e"),
		"the logs fork":                              changeValid(func(r *certificate.Receipt) { addVote(r, forked) }),
		"version 1 lacks the signers' signatures":    changeValid(func(r *certificate.Receipt) { r.Signatures = nil }),
		`from mesh "other"`:                          changeValid(func(r *certificate.Receipt) { r.Mesh = "other" }),
		"with genesis hash":                          changeValid(func(r *certificate.Receipt) { r.GenesisHash[0]++ }),
	} {
		require.ErrorContains(t, checkReceipts(t, path, r)[0].Err, expectedError)
	}
	log.Apply(newRestore(uint64(voteTime.Add(time.Hour).UnixNano())))
	require.ErrorContains(t, checkReceipts(t, exportLog(t, log), newReceipt(forked, 2, 1, "e"))[0].Err, "use an export from before it")
}

// Whoever has the keys of one group, even of a retired one, must not be able to vouch for the keys of the others.
func TestOnlyTheOwnersOfAKeyVouchForIt(t *testing.T) {
	log := newLog(t)
	log.Apply(&registry.Update{GroupCount: 3}, newEpoch(2, 2, "a", "b", "c"))
	path := exportLog(t, log)
	for group := range topology.GroupID(3) {
		r := newReceipt(log, 2, 2, "a", "b")
		r.Votes[0].Node = uint32(topology.Layout{Replicas: r.Replicas}.Owner(group, 0))
		if err := checkReceipts(t, path, r)[0].Err; group == log.FindEpoch("eur", 2).Stripes.Locate(r.Key) {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "owns the key")
		}
	}
}

func TestLaterChangesDoNotHideAReplacement(t *testing.T) {
	log := newLog(t)
	log.Apply(newEpoch(2, 1, "d"))
	for epoch := range uint64(12) {
		log.Apply(newEpoch(3+epoch, 2, "d", "e", []string{"a", "b"}[epoch%2]))
	}
	results := checkReceipts(t, exportLog(t, log), newReceipt(log, 1, 2, "a", "b"), newReceipt(log, 14, 2, "d", "e"))
	first, last := results[0].Approval, results[1].Approval
	require.Equal(t, "counts of epoch 1", []int{len(first.Changes), first.ChangeCount, first.ReplacementCount}, []int{1, 1, 0})
	require.Equal(t, "counts of epoch 14", []int{len(last.Changes), last.ChangeCount, last.ReplacementCount}, []int{10, 14, 2})
	require.Equal(t, "last listed epoch", last.Changes[9].Epoch, 14)
}

func TestVectorPassesWithItsPayloadAndExport(t *testing.T) {
	const directory = "../../../receipt/testdata/version2"
	vector, err := receipt.ReadFile(filepath.Join(directory, "receipt.json"))
	require.NoError(t, err)
	payload, err := os.ReadFile(filepath.Join(directory, "payload.txt"))
	require.NoError(t, err)
	require.Equal(t, "digest", vector.HeadDigest, sha256.Sum256(payload))
	result := checkReceipts(t, filepath.Join(directory, "registry.jsonl"), vector)[0]
	require.NoError(t, result.Err)
	var signers []string
	for _, signer := range result.Approval.Signers {
		signers = append(signers, signer.ID+" "+signer.CurrentStatus)
	}
	require.Equal(t, "signers", strings.Join(signers, ", "), "bank-1/signer counted, bank-3/signer revoked")
}
