package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func getAnchorPath(mesh *meshtest.Mesh, id topology.NodeID) string {
	return filepath.Join(config.GetNodeDirectory(mesh.Directory, id), "anchor.bin")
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

	data, anchor := config.GetDataDirectory(mesh.Directory, 0), getAnchorPath(mesh, 0)
	for _, test := range []struct{ own, foreign, expected string }{
		{data, config.GetDataDirectory(mesh.Directory, 1), "data directory belongs to node-1, expected node-0"},
		{data, config.GetDataDirectory(mesh.Directory, 5), "data directory belongs to node-5, expected node-0"},
		{data, config.GetDataDirectory(otherMesh.Directory, 0), "data directory belongs to node-0 of another mesh"},
		{anchor, getAnchorPath(mesh, 1), "anchor.bin: it belongs to node-1, expected node-0"},
		{anchor, getAnchorPath(otherMesh, 0), "anchor.bin: it belongs to node-0 of another mesh"},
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
	// A running node replaces an anchor that was deleted.
	meshtest.RequireNoError(t, os.Remove(getAnchorPath(mesh, 0)))
	meshtest.WaitUntil(t, func() error {
		_, err := os.Stat(getAnchorPath(mesh, 0))
		return err
	})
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

func TestMissingOldOrDamagedAnchorsGiveNoAlarm(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	old, err := os.ReadFile(getAnchorPath(mesh, 1))
	meshtest.RequireNoError(t, err)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	mesh.KillNodes(owners...)
	meshtest.RequireNoError(t, errors.Join(
		os.Remove(getAnchorPath(mesh, 0)),
		os.WriteFile(getAnchorPath(mesh, 1), old, 0o600),
		os.WriteFile(getAnchorPath(mesh, 2), []byte(strings.Repeat("\xff", len(old))), 0o600),
		os.Truncate(getAnchorPath(mesh, 3), 0),
	))
	mesh.StartNodes(owners...)
	for _, id := range owners {
		log, err := os.ReadFile(mesh.GetProcess(id).LogPath)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, id.String()+" reported a stale disk", strings.Contains(string(log), "the disk is stale"), false)
	}
	mesh.RequireConflictRefused(committee, 1)
}

func TestAnchorPathIsConfigurable(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(0)
	configPath := filepath.Join(config.GetNodeDirectory(mesh.Directory, 0), "config.json")
	original, err := os.ReadFile(configPath)
	meshtest.RequireNoError(t, err)
	setAnchorPath := func(path string) {
		meshtest.RequireNoError(t, os.WriteFile(configPath, append([]byte(`{"anchorPath": "`+path+`",`), original[1:]...), 0o600))
	}
	linkPath := filepath.Join(t.TempDir(), "link")
	meshtest.RequireNoError(t, os.Symlink(filepath.Join(config.GetDataDirectory(mesh.Directory, 0), "MANIFEST"), linkPath))
	for path, expected := range map[string]string{
		linkPath:               "inside the data directory",
		"data/anchor.bin":      "inside the data directory",
		"key.pem":              "not an anchor",
		"missing/anchor.bin":   "set anchorPath",
		"../node-1/anchor.bin": "each node needs its own anchorPath",
	} {
		setAnchorPath(path)
		mesh.RunCommand(exitError, "node", "--id", "node-0").RequireText(expected)
	}
	path := filepath.Join(t.TempDir(), "node-0.anchor")
	setAnchorPath(path)
	mesh.StartNodes(0)
	_, err = os.Stat(path)
	meshtest.RequireNoError(t, err)
}
