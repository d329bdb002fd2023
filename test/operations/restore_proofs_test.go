package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func requireQuarantineInNextEpoch(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee) {
	t.Helper()
	result := mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, committee), 1), certificate.ReasonBelowThreshold)
	meshtest.RequireEqual(t, "weight", result.Weight, 4)
}

// Without the .entry files, received-updates/ is as after a kill at the moment of the last marker.
func TestStoredFactsOutliveAKillBeforeTheirEntriesAreCopied(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(owners...)
	committee := mesh.RegisterCommittee("eur")
	quarantineSharedMembers(t, mesh, committee, 1)
	mesh.KillNodes(owners...)
	removeReceivedMatches(t, mesh, "*.entry", owners...)
	removeReceivedMatches(t, mesh, "*", 0, 1)
	rollBack()
	waitForAnswers(t, mesh)
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all", confirmRegistryOwners).RequireText("quarantine 3 signers", "replayed 1 updates")
	mesh.RequireReason(meshtest.SignConflict(committee, 2), certificate.ReasonSealed)
	requireQuarantineInNextEpoch(t, mesh, committee)
}

func TestUpdateIsNotStoredUntilAMajorityHasItOutsideData(t *testing.T) {
	t.Parallel()
	mesh, blocked := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)[2:]
	mesh.KillNodes(blocked...)
	for _, id := range blocked {
		meshtest.RequireNoError(t, os.RemoveAll(getReceivedDirectory(mesh, id)))
		meshtest.RequireNoError(t, os.WriteFile(getReceivedDirectory(mesh, id), nil, 0o600))
	}
	mesh.StartNodes(blocked...)
	path := writeRegistryFile(t, &registry.Update{Lineage: []registry.Declaration{{ID: "image"}}})
	mesh.RunCommand(exitError, "registry", "apply", "--timeout=2s", path)
	meshtest.RequireNoError(t, os.Remove(getReceivedDirectory(mesh, blocked[0])))
	mesh.RunCommand(exitSuccess, "registry", "apply", path)
}

func TestJournalKeepsProofsThroughARollbackOfWholeMachines(t *testing.T) {
	t.Parallel()
	for name, usesOtherCopy := range map[string]bool{"same copy": false, "other copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
			committee := mesh.RegisterCommittee("eur")
			otherCopy, rollBack := copyAdminDirectory(t, mesh), backUpForUnnoticedRollback(t, mesh, owners...)
			quarantineSharedMembers(t, mesh, committee, 1)
			meshtest.WaitUntil(t, func() error { return mesh.OpenAdmin().CopyRecentUpdates(t.Context()) })
			removeReceivedFiles(t, mesh)
			rollBack()
			mesh.RunCommand(exitError, "registry", "apply", writeRegistryFile(t, committee.BuildUpdate())).RequireText("lacks the proofs against 3 signers")
			if usesOtherCopy {
				meshtest.RunCommand(t, exitSuccess, "--directory", otherCopy, "restore", "--all")
			} else {
				mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("quarantine 3 signers")
			}
			requireQuarantineInNextEpoch(t, mesh, committee)
		})
	}
}

// An earlier release confirmed updates without saving the proofs before them.
func TestReadsCopyProofsFromBeforeTheLastConfirmation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	quarantineSharedMembers(t, mesh, mesh.RegisterCommittee("eur"), 1)
	mesh.RegisterCommittee("usd")
	for _, path := range listJournalFiles(t, mesh, "*.proofs") {
		meshtest.RequireNoError(t, os.Remove(path))
	}
	meshtest.WaitUntil(t, func() error { return mesh.OpenAdmin().CopyRecentUpdates(t.Context()) })
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal", "*.proofs"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "count of proof files", len(paths), 1)
}

func TestReadsWarnThatTheLogLacksAProofOfTheJournal(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	rollBack := backUpForUnnoticedRollback(t, mesh, owners...)
	quarantineSharedMembers(t, mesh, committee, 1)
	meshtest.WaitUntil(t, func() error { return mesh.OpenAdmin().CopyRecentUpdates(t.Context()) })
	removeReceivedFiles(t, mesh)
	rollBack()
	var warnings string
	operator := mesh.OpenAdmin()
	operator.ReportProgress = func(format string, arguments ...any) { warnings += fmt.Sprintf(format, arguments...) }
	meshtest.WaitUntil(t, func() error { return operator.CopyRecentUpdates(t.Context()) })
	if expected := "lacks the proofs against 3 signers"; !strings.Contains(warnings, expected) {
		t.Fatalf("the warnings are %q, expected %q", warnings, expected)
	}
}
