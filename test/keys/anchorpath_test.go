package keys

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func setAnchorPaths(t *testing.T, mesh *meshtest.Mesh, ids ...topology.NodeID) {
	for _, id := range ids {
		path := filepath.Join(config.GetNodeDirectory(mesh.Directory, id), config.SettingsFile)
		writeFile(t, path, bytes.Replace(readFile(t, path), []byte("{"), fmt.Appendf(nil, `{"anchorPath": "../%s.anchor",`, id), 1))
	}
}

// waitUntilWaitingFor also requires that node id is not ready.
func waitUntilWaitingFor(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID, expected string) {
	verifier, endpoints := mesh.OpenClient()
	meshtest.WaitUntil(t, func() error {
		status, err := verifier.Service(endpoints[id]).GetStatus(t.Context(), &qcmeshv1.GetStatusRequest{})
		require.Equal(t, "readiness without an anchorPath", status.GetReady(), false)
		if err == nil && !strings.Contains(status.WaitingFor, expected) {
			return fmt.Errorf("%s waits for %q, expected %q", id, status.WaitingFor, expected)
		}
		return err
	})
}

func TestOfflineReplacementWaitsForTheAnchorPathOfItsPeers(t *testing.T) {
	t.Parallel()
	for name, patterns := range map[string][]string{"empty disk": nil, "backup": {"data"}, "backup with its anchor": {"data", "anchor.bin*"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, peers := meshtest.StartMesh(t, 5), []topology.NodeID{0, 1, 2, 3}
			mesh.KillNodes(meshtest.ListOwners(0)...)
			directory, backup := config.GetNodeDirectory(mesh.Directory, 4), t.TempDir()
			require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
			mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
			for _, pattern := range patterns {
				files, err := fs.Glob(os.DirFS(backup), pattern)
				require.NoError(t, err)
				for _, file := range files {
					require.NoError(t, os.RemoveAll(filepath.Join(directory, file)))
					require.NoError(t, os.Rename(filepath.Join(backup, file), filepath.Join(directory, file)))
				}
			}
			setAnchorPaths(t, mesh, peers...)
			require.NoError(t, mesh.Start(4))
			mesh.StartNodes(peers...)
			waitUntilWaitingFor(t, mesh, 4, "anchorPath")
			mesh.KillNodes(4)
			require.NoError(t, mesh.Start(4))
			waitUntilWaitingFor(t, mesh, 4, "anchorPath")
			mesh.KillNodes(4)
			setAnchorPaths(t, mesh, 4)
			mesh.StartNodes(4)
		})
	}
}

func TestReplacementsOfAllNodesWaitForTheAnchorPathOfTheirDisks(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	mesh.KillNodes(owners...)
	setAnchorPaths(t, mesh, owners...)
	mesh.StartNodes(owners...)
	mesh.RegisterCommittee("payments")
	mesh.KillNodes(owners...)
	for _, id := range owners {
		data, backup := config.GetDataDirectory(mesh.Directory, id), filepath.Join(t.TempDir(), "data")
		require.NoError(t, os.Rename(data, backup))
		require.NoError(t, os.RemoveAll(config.GetNodeDirectory(mesh.Directory, id)))
		mesh.RunCommand(exitSuccess, "topology", "replace", id.String(), "--yes")
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.Rename(backup, data))
	}
	for range 2 {
		for _, id := range owners {
			require.NoError(t, mesh.Start(id))
		}
		for _, id := range owners {
			waitUntilWaitingFor(t, mesh, id, "anchorPath")
		}
		mesh.KillNodes(owners...)
	}
	setAnchorPaths(t, mesh, owners...)
	mesh.StartNodes(owners...)
}

// The two ready owners have no anchorPath, which says nothing about the other three.
func TestReplacementBesideAReadyMinorityWaitsForTheAnchorPathOfItsDisk(t *testing.T) {
	t.Parallel()
	mesh, lost := meshtest.StartMesh(t, 5), []topology.NodeID{2, 3, 4}
	for _, id := range lost {
		mesh.KillNodes(id)
		setAnchorPaths(t, mesh, id)
		mesh.StartNodes(id)
	}
	mesh.RegisterCommittee("payments")
	mesh.KillNodes(lost...)
	data, backup := config.GetDataDirectory(mesh.Directory, 4), filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Rename(data, backup))
	require.NoError(t, os.RemoveAll(config.GetNodeDirectory(mesh.Directory, 4)))
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4").RequireText("anchorPath")
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(backup, data))
	require.NoError(t, mesh.Start(4))
	waitUntilWaitingFor(t, mesh, 4, "anchorPath")
}

func TestReplacementBesideAWaitingOneWaitsForTheAnchorPath(t *testing.T) {
	t.Parallel()
	mesh, peers := meshtest.StartMesh(t, 5), []topology.NodeID{0, 1, 2}
	mesh.KillNodes(meshtest.ListOwners(0)...)
	for _, id := range []topology.NodeID{3, 4} {
		mesh.RunCommand(exitSuccess, "topology", "replace", id.String())
		require.NoError(t, mesh.Start(id))
		waitUntilWaitingFor(t, mesh, id, "")
	}
	setAnchorPaths(t, mesh, peers...)
	mesh.StartNodes(peers...)
	waitUntilWaitingFor(t, mesh, 4, "anchorPath")
}

func TestOfflineReplacementThatHasUsedAnAnchorPathIsNotCheckedAgain(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	mesh.KillNodes(owners...)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	path := filepath.Join(config.GetNodeDirectory(mesh.Directory, 4), config.SettingsFile)
	settings := readFile(t, path)
	setAnchorPaths(t, mesh, 4)
	mesh.StartNodes(owners...)
	committee := mesh.RegisterCommittee("payments")
	mesh.KillNodes(0, 1)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet) // needs node-4's anchor
	mesh.StartNodes(0, 1)
	mesh.KillNodes(4)
	writeFile(t, path, settings)
	mesh.StartNodes(4)
}

func TestOfflineReplacementThatHasBeenActiveIsRefilled(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(meshtest.ListOwners(0)...)
	committee := mesh.RegisterCommittee("payments")
	mesh.KillNodes(0, 1)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet) // needs node-4's anchor
	setAnchorPaths(t, mesh, 0, 1)
	mesh.StartNodes(0, 1)
	mesh.KillNodes(4)
	mesh.RemoveAnchor(4)
	mesh.StartNodes(4)
	mesh.KillNodes(4)
	require.NoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, 4)))
	mesh.StartNodes(4)
}
