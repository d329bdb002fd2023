package upgrade

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// roundRanges describes a committee whose rounds from 0 to count - 1 were all accepted.
type roundRanges struct{ firstUnpruned, firstUnsealed, count int }

var eurRounds = roundRanges{firstUnpruned: 10, firstUnsealed: 20, count: 50}

var allNodes = meshtest.ListOwners(0, 1)

// requireReleasedFacts checks everything that the fixture's mesh had confirmed.
// No request of it has a quorum, so it cannot recreate a lost acceptance.
func (f *fixture) requireReleasedFacts() {
	f.t.Helper()
	f.requireRounds("eur", eurRounds)
	f.requireSignerStatus(f.readCertificate("usd", 1, "first"), 3, certificate.SignerStatusQuarantined)
	f.requireSignerStatus(f.readCertificate("gbp", 0, "first"), 1, certificate.SignerStatusSharedLineage)
	f.RunCommand(exitSuccess, "evidence", "list").RequireText("usd/3 stored usd 1 0")
	f.requireClientRevocation()
	f.requireRecords("eur", 30, 49, 4)
	if f.release != firstRelease {
		f.requireRecords("eur", 20, 29, 5)
		f.requireRounds("chf", roundRanges{firstUnpruned: 6, firstUnsealed: 6, count: 6}) // on the retired group
	}
}

func (f *fixture) requireRounds(committee string, rounds roundRanges) {
	f.t.Helper()
	verifier, _ := f.OpenClient()
	for round := range rounds.count {
		signed := f.readCertificate(committee, round, "first")
		signed.Signatures = signed.Signatures[:1]
		result, err := verifier.Verify(meshtest.NewContext(f.t), signed)
		meshtest.RequireNoError(f.t, err)
		isPruned, name := round < rounds.firstUnpruned, fmt.Sprint(committee, " round ", round)
		meshtest.RequireEqual(f.t, "verdict of "+name, result.Verdict, certificate.VerdictRefuse)
		meshtest.RequireEqual(f.t, "seal of "+name, result.Reason == certificate.ReasonSealed, round < rounds.firstUnsealed)
		meshtest.RequireEqual(f.t, "historyIncomplete of "+name, result.HistoryIncomplete, isPruned)
		if isPruned {
			meshtest.RequireEqual(f.t, "digest count of "+name, len(result.PossiblyAcceptedDigests), 0)
		} else {
			meshtest.RequireEqual(f.t, "digests of "+name, result.PossiblyAcceptedDigests, []certificate.Digest{signed.HeadDigest})
		}
	}
}

func (f *fixture) requireSignerStatus(signed *certificate.Certificate, signerIndex int, expected certificate.SignerStatus) {
	f.t.Helper()
	signer := f.RequireReason(signed, certificate.ReasonBelowThreshold).Signers[signerIndex]
	meshtest.RequireEqual(f.t, "status of "+signer.ID, signer.Status, expected)
}

func (f *fixture) requireClientRevocation() {
	f.t.Helper()
	signed := f.readCertificate("eur", 0, "first")
	for name, isRevoked := range map[string]bool{"valid": false, "revoked": true} {
		verifier, _ := meshtest.OpenClient(f.t, f.getPath("identities", name))
		_, err := verifier.Verify(meshtest.NewContext(f.t), signed)
		if errors.Is(err, client.ErrRejected) != isRevoked || !isRevoked && err != nil {
			f.t.Fatalf("identity bank/%s got error %v, expected a rejection: %t", name, err, isRevoked)
		}
	}
}

// requireConflictIsRefused quarantines eur/3.
func (f *fixture) requireConflictIsRefused() {
	f.t.Helper()
	first := f.readCertificate("eur", eurRounds.count-1, "first")
	result := f.RequireReason(f.readCertificate("eur", eurRounds.count-1, "conflict"), certificate.ReasonBelowThreshold)
	meshtest.RequireEqual(f.t, "possiblyAcceptedDigests", result.PossiblyAcceptedDigests, []certificate.Digest{first.HeadDigest})
}

func TestReleasedMeshOpensWhole(t *testing.T) {
	runOnFixtures(t, []string{"mesh", "clean-stop", "interrupted-prune"}, func(t *testing.T, mesh *fixture) {
		mesh.upgradeNodes(allNodes...)
		mesh.requireReleasedFacts()
		mesh.requireNoSalvage()

		// The second start reads whatever the first one has migrated.
		mesh.KillNodes(allNodes...)
		mesh.StartNodes(allNodes...)
		mesh.requireReleasedFacts()

		// The only majorities left have two nodes that were refilled from released stores.
		refilled := []topology.NodeID{0, 1, 5, 6}
		mesh.KillNodes(refilled...)
		for _, id := range refilled {
			meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, id)))
		}
		mesh.StartNodes(refilled...)
		mesh.KillNodes(2, 3, 7, 8)
		mesh.requireReleasedFacts()
		mesh.RequireReason(mesh.readCertificate("eur", eurRounds.firstUnsealed, "first"), certificate.ReasonQuorumMet)
		mesh.requireConflictIsRefused()
	})
}

func TestReleasedAdminDirectoryRunsEveryCommand(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		mesh.RunCommand(exitSuccess, "identity", "renew")
		mesh.upgradeNodes(allNodes...)
		mesh.RunCommand(exitSuccess, "status").RequireText("10 of 10 ready")
		mesh.RunCommand(exitSuccess, "topology").RequireText("node-6 127.0.0.2:")
		mesh.RunCommand(exitSuccess, "committee", "usd").RequireText("usd 1 7 6 4 active", "quarantined")
		mesh.RunCommand(exitSuccess, "lineage", "gbp/0", "gbp/1").RequireText("gbp/image")
		mesh.RunCommand(exitSuccess, "record", "--committee", "eur", "--epoch", "1", "--round", "49").
			RequireText(mesh.readCertificate("eur", 49, "first").HeadDigest.String())
		mesh.RunCommand(exitSuccess, "evidence", "exposure", "--signer", "usd/3").RequireText("1 possibly accepted releases")
		mesh.RunCommand(exitSuccess, "evidence", "export", "--output", mesh.getPath("evidence.json"))
		mesh.RunCommand(exitSuccess, "evidence", "verify", mesh.getPath("evidence.json"))
		mesh.RunCommand(exitError, "identity", "issue", "bank/revoked", "--output", t.TempDir()).RequireText("revoked")
		mesh.RunCommand(exitSuccess, "registry", "apply", mesh.getPath("registry.jsonl"))
		committee := mesh.RegisterCommittee("new")
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

		mesh.KillNodes(2)
		mesh.RunCommand(exitSuccess, "topology", "replace", "node-2")
		mesh.StartNodes(2)
		mesh.requireReleasedFacts()
	})
}

func (f *fixture) startAndWaitUntilRestorable() {
	f.t.Helper()
	meshtest.RequireNoError(f.t, f.Start(allNodes...))
	observer := f.OpenAdmin()
	meshtest.WaitUntil(f.t, func() error {
		_, err := restore.New(membership.New(observer)).Restore(f.t.Context(), restore.Options{AllGroups: true, DryRun: true})
		return err
	})
}

func TestReleasedJournalRestoresAMeshThatLostEveryDisk(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		for _, id := range allNodes {
			meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, id)))
		}
		mesh.startAndWaitUntilRestorable()
		expected := "3 committees need a new epoch"
		if mesh.release != firstRelease { // The fixture also has chf, which is pruned on a retired group.
			expected = "4 committees need a new epoch"
		}
		mesh.RunCommand(exitSuccess, "restore", "--all").RequireText(expected)
		result := mesh.RequireReason(mesh.readCertificate("eur", eurRounds.count-1, "conflict"), certificate.ReasonSealed)
		meshtest.RequireEqual(t, "historyIncomplete", result.HistoryIncomplete, true)
		mesh.RunCommand(exitSuccess, "lineage", "gbp/0", "gbp/1").RequireText("gbp/image")
		mesh.requireClientRevocation()
	})
}
