package keys

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// expectKnownIssue marks an expected failure: the test fails once its bug no longer shows.
func expectKnownIssue(t *testing.T, isShown bool) {
	t.Helper()
	if !isShown {
		t.Error("the bug no longer shows; remove this known issue from README.md, and invert its test")
	}
}

func TestKnownIssueTopologyChangeAdoptsAThiefsAddressBook(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	owner, thief := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	thief.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.KillNodes(4)
	owner.runCommand(exitSuccess, "topology", "replace", "node-4")
	owner.rotateAuthority(exitSuccess, "--yes")
	rotated, err := meshdirectory.LoadMesh(owner.directory)
	require.NoError(t, err)
	expectKnownIssue(t, len(rotated.AddressBook.Nodes) == 10 && !rotated.AddressBook.GetKeys(5).IsRevoked(0))
}

func TestKnownIssueTopologyChangeAdoptsAThiefsReplacement(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	owner, thief := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(3, 4)
	thief.runCommand(exitSuccess, "topology", "replace", "node-3", "--host", "127.0.1.3")
	owner.runCommand(exitSuccess, "topology", "replace", "node-4")
	owner.rotateAuthority(exitSuccess, "--yes")
	rotated, err := meshdirectory.LoadMesh(owner.directory)
	require.NoError(t, err)
	address := rotated.AddressBook.Nodes[3]
	expectKnownIssue(t, meshdirectory.GetHost(address).Name == "127.0.1.3" && !address.Keys.IsRevoked(thief.readKeys(3).MinGeneration))
}
