package operations

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// rollBackOverlappingApplies returns a mesh whose backup lacks two updates that give one ID different
// keys. The confirmed one also makes all members clones, and the rejected one sorts first in the journal.
func rollBackOverlappingApplies(t *testing.T) (*meshtest.Mesh, *demo.Committee) {
	t.Helper()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(owners...)
	declareSpare := func() *registry.Update {
		publicKey, _, err := ed25519.GenerateKey(nil)
		meshtest.RequireNoError(t, err)
		return &registry.Update{Lineage: []registry.Declaration{{ID: "spare", PublicKey: certificate.PublicKey(publicKey)}, {ID: "image"}}}
	}
	confirmed := declareSpare()
	for index := range committee.Keys {
		confirmed.Lineage = append(confirmed.Lineage, registry.Declaration{ID: committee.GetMemberID(index), Parents: []string{"image"}})
	}
	_, err := mesh.OpenAdmin().ApplyAfterReview(t.Context(), declareSpare(), func(*registryfile.Effects) error {
		mesh.ApplyUpdate(confirmed)
		paths := listJournalFiles(t, mesh, "*.update")
		last := paths[len(paths)-1]
		return os.Rename(last, strings.Replace(last, "-000000-", "-000001-", 1))
	})
	if err == nil || !strings.Contains(err.Error(), "already declared") {
		t.Fatalf("the overlapping apply returned %v, expected a rejection of its key", err)
	}
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
	return mesh, committee
}

func listJournalFiles(t *testing.T, mesh *meshtest.Mesh, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal", pattern))
	meshtest.RequireNoError(t, err)
	return paths
}

func TestRestorePrefersAConfirmedUpdateToARejectedOne(t *testing.T) {
	t.Parallel()
	mesh, committee := rollBackOverlappingApplies(t)
	mesh.RunCommand(exitSuccess, "restore").RequireText("skipped", "replayed 1 updates")
	mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, committee), 1), certificate.ReasonBelowThreshold)
}

func TestRestoreOmitsTheParentsOfARejectedUpdate(t *testing.T) {
	t.Parallel()
	mesh, committee := meshtest.StartMesh(t, 5), demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	clones := *committee
	clones.Parent = "image"
	rejected := clones.BuildUpdate()
	members := rejected.Committees[0].Members
	members[0], members[1] = members[1], members[0]
	_, err := mesh.OpenAdmin().ApplyAfterReview(t.Context(), rejected, func(*registryfile.Effects) error {
		mesh.ApplyUpdate(committee.BuildUpdate())
		return nil
	})
	if err == nil {
		t.Fatal("the second definition of the epoch was applied, expected a rejection")
	}
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("no log is known to have held")
	mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, committee), 1), certificate.ReasonQuorumMet)
}

func TestRestoreFailsIfEitherOfTwoConflictingUpdatesMayBeConfirmed(t *testing.T) {
	t.Parallel()
	mesh, committee := rollBackOverlappingApplies(t)
	otherCopy := copyAdminDirectory(t, mesh)
	meshtest.RequireNoError(t, os.RemoveAll(filepath.Join(meshdirectory.GetAdminDirectory(otherCopy), "journal")))
	// With neither the journal's confirmations nor the nodes' entries, nothing shows which update was stored.
	removeReceivedMatches(t, mesh, "*.entry", meshtest.ListOwners(0)...)
	for _, path := range listJournalFiles(t, mesh, "*.confirmed") {
		meshtest.RequireNoError(t, os.Remove(path))
	}
	// An interrupted restore leaves the rejected update in the log.
	interruptRestore(t, mesh, "Sealing", restore.Options{})
	mesh.RunCommand(exitError, "restore").RequireText("Restored groups [0]", "may have been confirmed", ".resolved")
	committee.Epoch++
	nextEpochPath := meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, committee.BuildUpdate()))
	mesh.RunCommand(exitError, "registry", "apply", "--yes", assumeUnusedFlag, nextEpochPath).RequireText("no epoch can be registered")
	applyFromOtherCopy := []string{"--directory", otherCopy, "registry", "apply", "--yes", assumeUnusedFlag, nextEpochPath}
	meshtest.RunCommand(t, exitError, applyFromOtherCopy...).RequireText("another copy", "no epoch can be registered")

	factsPath := listJournalFiles(t, mesh, "*.jsonl")[0]
	facts, err := os.ReadFile(factsPath)
	meshtest.RequireNoError(t, err)
	corrected := meshtest.WriteFile(t, "corrected.jsonl", string(bytes.ReplaceAll(facts, []byte("spare"), []byte("spare-2"))))
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", assumeUnusedFlag, corrected).RequireText("skipped")
	meshtest.RequireNoError(t, os.WriteFile(strings.TrimSuffix(factsPath, ".jsonl")+".resolved", nil, 0o600))
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", assumeUnusedFlag, nextEpochPath)
	meshtest.RunCommand(t, exitSuccess, applyFromOtherCopy...)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonBelowThreshold)
}

func TestRestoreShowsItsEffectFirst(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee, operator := mesh.RegisterCommittee("eur"), mesh.OpenAdmin()
	mesh.RunCommand(exitSuccess, "restore", "--all", "--dry-run").RequireText("seal 1 epochs", "1 committees", "eur")
	errDeclined := errors.New("declined")
	_, err := restore.New(membership.New(operator)).Restore(t.Context(), restore.Options{AllGroups: true, Review: func(*restore.Result) error { return errDeclined }})
	if !errors.Is(err, errDeclined) {
		t.Fatalf("the restore returned %v, expected %v", err, errDeclined)
	}
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	mesh.RegisterCommittee("usd")
	var planned, actual restore.Result
	mesh.RunCommand(exitSuccess, "restore", "--all", "--dry-run", "--json").DecodeJSON(&planned)
	meshtest.RequireEqual(t, "sealed epoch count", planned.SealedEpochCount, 2)
	output := mesh.RunCommand(exitSuccess, "restore", "--all", "--json")
	output.RequireText("seal 2 epochs")
	output.DecodeJSON(&actual)
	planned.UnusedEpoch, planned.ResultFile = actual.UnusedEpoch, actual.ResultFile // They follow from the time of the restore.
	planned.SuccessorFile, planned.SuccessorCount = getSuccessorPath(mesh), 2       // A dry run writes no file.
	meshtest.RequireEqual(t, "result", actual, planned)
	requireSealedUntilNextEpoch(t, mesh, committee, 1, 0)
}
