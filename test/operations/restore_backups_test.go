package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// backUpDirectories returns a function that gives directories their present content again.
func backUpDirectories(t *testing.T, directories ...string) (rollBack func()) {
	t.Helper()
	backups := map[string]string{}
	for _, directory := range directories {
		backups[directory] = t.TempDir()
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(backups[directory], directory))
	}
	return func() {
		for directory, backup := range backups {
			meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(directory, backup))
		}
	}
}

// listMachineDirectories returns all directories of the nodes, including their anchor directories.
func listMachineDirectories(mesh *meshtest.Mesh, ids ...topology.NodeID) (directories []string) {
	for _, id := range ids {
		directories = append(directories, config.GetNodeDirectory(mesh.Directory, id))
		if node := mesh.LoadNode(id); node.IsAnchorDeclared() {
			directories = append(directories, node.GetAnchorDirectory())
		}
	}
	return directories
}

// backUpForUnnoticedRollback is BackUpDisks whose rollback includes the commit journals, and is followed by a false statement.
// The nodes are then ready. They keep received-updates/.
func backUpForUnnoticedRollback(t *testing.T, mesh *meshtest.Mesh, ids ...topology.NodeID) (rollBack func()) {
	t.Helper()
	mesh.KillNodes(ids...)
	rollBackMachines := backUpDirectories(t, listMachineDirectories(mesh, ids...)...)
	mesh.StartNodes(ids...)
	return func() {
		mesh.KillNodes(ids...)
		var archives []string
		for _, id := range ids {
			archives = append(archives, getReceivedDirectory(mesh, id))
			meshtest.RequireNoError(t, os.MkdirAll(getReceivedDirectory(mesh, id), 0o700))
		}
		keepArchives := backUpDirectories(t, archives...)
		rollBackMachines()
		keepArchives()
		meshtest.RequireNoError(t, mesh.Start(ids...))
		mesh.Resume()
	}
}

func removeDataDirectories(t *testing.T, mesh *meshtest.Mesh, ids ...topology.NodeID) {
	t.Helper()
	for _, id := range ids {
		meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, id)))
	}
}

func getReceivedDirectory(mesh *meshtest.Mesh, id topology.NodeID) string {
	return mesh.LoadNode(id).GetReceivedUpdatesDirectory()
}

// removeReceivedFiles stops the registry owners, and deletes the updates and proofs that they keep outside data/.
func removeReceivedFiles(t *testing.T, mesh *meshtest.Mesh) {
	t.Helper()
	mesh.StopNodes(mesh.ListOwners(0)...)
	for _, id := range mesh.ListOwners(0) {
		meshtest.RequireNoError(t, os.RemoveAll(getReceivedDirectory(mesh, id)))
	}
}

// removeReceivedMatches deletes the files of the stopped nodes' received-updates/ that match pattern.
func removeReceivedMatches(t *testing.T, mesh *meshtest.Mesh, pattern string, nodes ...topology.NodeID) {
	t.Helper()
	for _, id := range nodes {
		paths, err := filepath.Glob(filepath.Join(getReceivedDirectory(mesh, id), pattern))
		meshtest.RequireNoError(t, err)
		for _, path := range paths {
			meshtest.RequireNoError(t, os.Remove(path))
		}
	}
}
