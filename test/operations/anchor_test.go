package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// findJournal returns the path of a stopped node's journal.
func findJournal(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(mesh.GetAnchorDirectory(id), "*journal*"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "journal count of "+id.String(), len(paths), 1)
	return paths[0]
}

// removeAnchors kills the nodes and deletes their anchors, as the loss of their machines would.
func removeAnchors(t *testing.T, mesh *meshtest.Mesh, ids ...topology.NodeID) {
	t.Helper()
	mesh.KillNodes(ids...)
	for _, id := range ids {
		mesh.RemoveAnchor(id)
	}
}

// swapPaths exchanges two files or directories.
func swapPaths(t *testing.T, first, second string) {
	t.Helper()
	temporary := first + ".swapped"
	meshtest.RequireNoError(t, errors.Join(os.Rename(first, temporary), os.Rename(second, first), os.Rename(temporary, second)))
}

func TestNodeRefusesFilesOfAnotherNodeOrMesh(t *testing.T) {
	t.Parallel()
	mesh, otherMesh := meshtest.StartMesh(t, 10), meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	round := mesh.FindRound(committee, 0)
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.KillNodes(0, 1, 5)
	otherMesh.KillNodes(0)

	data, anchor := config.GetDataDirectory(mesh.Directory, 0), mesh.GetAnchorDirectory(0)
	for _, test := range []struct{ own, foreign, expected string }{
		{data, config.GetDataDirectory(mesh.Directory, 1), "data directory belongs to node-1, expected node-0"},
		{data, config.GetDataDirectory(mesh.Directory, 5), "data directory belongs to node-5, expected node-0"},
		{data, config.GetDataDirectory(otherMesh.Directory, 0), "data directory belongs to node-0 of another mesh"},
		{anchor, mesh.GetAnchorDirectory(1), "belongs to node-1, expected node-0"},
		{anchor, otherMesh.GetAnchorDirectory(0), "belongs to node-0 of another mesh"},
	} {
		swapPaths(t, test.own, test.foreign)
		mesh.RunCommand(exitError, "node", "--id", "node-0").RequireText(test.expected, "back to its owner")
		swapPaths(t, test.own, test.foreign)
	}
	mesh.StartNodes(0, 1, 5)
	otherMesh.StartNodes(0)
	mesh.RequireConflictRefused(committee, round)
}

// The mesh has no witnesses, and the two disks that are not rolled back never saw the acceptance.
func TestAnchorsHoldARolledBackMajorityUntilItsDisksReturn(t *testing.T) {
	t.Parallel()
	mesh, majority := meshtest.StartMesh(t, 5), []topology.NodeID{0, 1, 2}
	committee, backups := mesh.RegisterCommittee("eur"), t.TempDir()
	swapData := func() {
		mesh.KillNodes(majority...)
		for _, id := range majority {
			swapPaths(t, config.GetDataDirectory(mesh.Directory, id), filepath.Join(backups, id.String()))
		}
	}
	mesh.KillNodes(majority...)
	for _, id := range majority {
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(filepath.Join(backups, id.String()), config.GetDataDirectory(mesh.Directory, id)))
	}
	mesh.StartNodes(majority...)
	mesh.KillNodes(3, 4)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	swapData()
	meshtest.RequireNoError(t, mesh.Start(meshtest.ListOwners(0)...))
	waitForRecoveryState(t, mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	mesh.RunCommand(exitHold, "verify", "--timeout", "500ms", writeCertificate(t, meshtest.SignConflict(committee, 1)))

	swapData()
	mesh.StartNodes(majority...)
	result := mesh.RequireConflictRefused(committee, 1)
	meshtest.RequireEqual(t, "possibly accepted digest count", len(result.PossiblyAcceptedDigests), 1)
}

func TestOwnersWithoutAUsableJournalAreRefilled(t *testing.T) {
	t.Parallel()
	mesh, old := meshtest.StartMesh(t, 6), t.TempDir()
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	mesh.KillNodes(1)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(old, mesh.GetAnchorDirectory(1)))
	mesh.StartNodes(1)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	for _, damage := range []func() error{
		func() error {
			return errors.Join(os.RemoveAll(mesh.GetAnchorDirectory(0)), meshdirectory.ReplaceDirectory(mesh.GetAnchorDirectory(1), old))
		},
		func() error {
			return errors.Join(os.WriteFile(findJournal(t, mesh, 2), bytes.Repeat([]byte{0xff}, 1<<16), 0o600), os.Truncate(findJournal(t, mesh, 3), 0))
		},
	} {
		mesh.KillNodes(owners...)
		meshtest.RequireNoError(t, damage())
		mesh.StartNodes(owners...)
	}
	mesh.KillNodes(4, 5)
	mesh.RequireConflictRefused(committee, 1)
}

func TestUnusableAnchorDirectoryIsAnError(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(0)
	linkPath, danglingPath := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "dangling")
	meshtest.RequireNoError(t, errors.Join(os.Symlink(config.GetDataDirectory(mesh.Directory, 0), linkPath), os.Symlink("missing", danglingPath)))
	for path, expected := range map[string]string{
		linkPath:       "inside the data directory",
		"data/anchors": "inside the data directory",
		danglingPath:   "symbolic link without a target",
		"key.pem":      "config.json: anchorDirectory:",
	} {
		mesh.SetAnchorDirectory(path, 0)
		mesh.RunCommand(exitError, "node", "--id", "node-0").RequireText(expected)
	}
	mesh.SetAnchorDirectory(t.TempDir(), 0)
	mesh.StartNodes(0)
	findJournal(t, mesh, 0)
}

// After each SIGKILL, only the journals have the last acceptance.
func TestChangeOfTheSettingKeepsCommitsAndVouchesForNothing(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 6)
	owners := mesh.ListOwners(0)
	for index, directory := range []string{t.TempDir(), t.TempDir(), ""} {
		committee := mesh.RegisterCommittee(fmt.Sprint("committee-", index))
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
		mesh.KillNodes(owners...)
		mesh.SetAnchorDirectory(directory, owners...)
		for range 2 {
			mesh.KillNodes(owners...)
			meshtest.RequireNoError(t, mesh.Start(owners...))
			mesh.WaitForStatus(needsResume, owners...)
		}
		mesh.Resume()
		if directory != "" {
			mesh.KillNodes(owners...)
			mesh.StartNodes(owners...)
		}
		mesh.RequireConflictRefused(committee, 1)
	}
}

func TestRollingDeclarationNeedsNoStatement(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartUndeclaredMesh(t, 5), t.TempDir()
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	for _, id := range owners {
		mesh.KillNodes(id)
		mesh.SetAnchorDirectory(directory, id)
		mesh.StartNodes(id)
	}
	mesh.KillNodes(owners...)
	mesh.StartNodes(owners...)
	requireFullService(mesh, committee, 1)
	var status meshclient.Status
	mesh.RunCommand(exitSuccess, "status", "--json").DecodeJSON(&status)
	if len(status.Notes) != 1 || !strings.Contains(status.Notes[0], "groups of 5 tolerate no silent rollback") {
		t.Fatalf("notes are %q, expected only the one about groups of five", status.Notes)
	}
}

// Two meshes on one host can be given one anchorDirectory in their upgrades.
func TestStartOnTheAnchorDirectoryOfAnotherMeshMovesNoReceivedUpdate(t *testing.T) {
	t.Parallel()
	mesh, otherMesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 5}, 0), meshtest.StartMesh(t, 5)
	otherMesh.StopNodes(0)
	earlierPath := filepath.Join(mesh.LoadNode(0).ListEarlierReceivedUpdatesDirectories()[0], "earlier.update")
	meshtest.RequireNoError(t, errors.Join(os.Mkdir(filepath.Dir(earlierPath), 0o700), os.WriteFile(earlierPath, []byte("update"), 0o600)))
	mesh.SetAnchorDirectory(filepath.Dir(otherMesh.GetAnchorDirectory(0)), 0)
	mesh.RunCommand(exitError, "node", "--id", "node-0").RequireText("belongs to node-0 of another mesh")
	_, err := os.Stat(earlierPath)
	meshtest.RequireNoError(t, err)
}
