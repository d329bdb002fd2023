package keys

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// isRevokedInNewIdentity issues an identity, and reports whether its revoked-nodes.json names node.
func (b backup) isRevokedInNewIdentity(node string) bool {
	directory := b.t.TempDir()
	b.runCommand(exitSuccess, "identity", "issue", "bank/payments", "--output", directory)
	revoked, err := credentials.ReadRevokedNodes(directory)
	require.NoError(b.t, err)
	return revoked[node] > 0
}

func TestOutdatedCopyIssuesTheRevocationsOfTheMesh(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	require.Equal(t, "revocation of node-4", old.isRevokedInNewIdentity("node-4"), true)
}

func TestActivationDropsAnAbandonedRevocationOnceAllNodesAnswer(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	current := backup{t: t, directory: mesh.Directory}
	path := filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), credentials.RevokedNodesFile)
	require.NoError(t, os.WriteFile(path, []byte(`{"formatVersion": 1, "minKeyGenerations": {"node-2": 7}}`), 0o600))
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	require.Equal(t, "revocation of node-2 while node-4 is down", current.isRevokedInNewIdentity("node-2"), true)
	mesh.StartNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	require.Equal(t, "revocation of node-2", current.isRevokedInNewIdentity("node-2"), false)
}

// The first run was killed after it had written the address book.
func TestRerunOfANodesRevocationWritesTheClientFile(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	directory := meshdirectory.GetClientDirectory(mesh.Directory)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force").RequireText("group 0 lacks an owner, and so tolerates one failure fewer")
	require.NoError(t, os.Remove(filepath.Join(directory, credentials.RevokedNodesFile)))
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force")
	revoked, err := credentials.ReadRevokedNodes(directory)
	require.NoError(t, err)
	require.Equal(t, "revocation of node-4", revoked["node-4"] > 0, true)
}

func TestRerunOfANodesRevocationPublishesItDespiteAnUnwritableClientFile(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	require.NoError(t, os.MkdirAll(filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), credentials.RevokedNodesFile, "obstacle"), 0o700))
	for range 2 {
		mesh.RunCommand(exitError, "identity", "revoke", "node-4", "--force").RequireText(credentials.RevokedNodesFile)
	}
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	require.NoError(t, err)
	_, _, status := waitForNodeStatus(t, loaded, 0)
	require.Equal(t, "revocations at node-0", len(status.KeyRevocations), 1)
}
