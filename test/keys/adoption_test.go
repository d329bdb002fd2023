package keys

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const secondGroup = "node-5,node-6,node-7,node-8,node-9"

func (b backup) readAddresses() []topology.Address {
	loaded, err := meshdirectory.LoadMesh(b.directory)
	require.NoError(b.t, err)
	return loaded.AddressBook.Nodes
}

// requireNoAdoption runs each command that can save the mesh's address book, and expects an error with texts.
func (b backup) requireNoAdoption(texts ...string) {
	b.t.Helper()
	before := b.readAddressBook()
	for _, arguments := range [][]string{
		{"topology", "add", "--nodes", "5"},
		{"topology", "activate"},
		{"topology", "replace", "node-4", "--yes", "--without-quorum"},
		{"identity", "revoke", "node-4", "--force", "--yes"},
		{"restore", "--all", "--yes"},
		{"authority", "enroll", "--recovery-key", b.recoveryPath},
	} {
		b.runCommand(exitError, arguments...).RequireText(texts...)
	}
	require.Equal(b.t, "address book", b.readAddressBook(), before)
}

func TestTopologyChangeAdoptsNoGroupOfAThief(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	owner, thief := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	thief.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.KillNodes(4)
	owner.requireNoAdoption("--adopt "+secondGroup, "--discard-address-book")
	owner.runCommand(exitError, "topology", "replace", "node-4", "--adopt", "node-5,node-6,node-7,node-8").RequireText("node-9: API")
	owner.rotateAuthority(exitSuccess, "--yes")
	owner.runCommand(exitSuccess, "topology", "replace", "node-4")
	require.Equal(t, "node count", len(owner.readAddresses()), 5)
}

func TestTopologyChangeAdoptsNoReplacementOfAThief(t *testing.T) {
	t.Parallel()
	for name, host := range map[string]string{"moved": "127.0.1.3", "same address": meshdirectory.LoopbackHost} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 5)
			owner, thief := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
			expectedPeer := owner.readAddresses()[3].Peer
			mesh.KillNodes(3, 4)
			thief.runCommand(exitSuccess, "topology", "replace", "node-3", "--host", host)
			owner.requireNoAdoption("--adopt node-3", host)
			owner.rotateAuthority(exitError, "--yes").RequireText("node-3: API", host, "--adopt", "--reinstate")
			owner.rotateAuthority(exitSuccess, "--yes", "--reinstate", "node-3")
			require.Equal(t, "address of node-3", owner.readAddresses()[3].Peer, expectedPeer)
			require.Equal(t, "revocation of the thief's key", owner.readKeys(3).IsRevoked(thief.readKeys(3).MinGeneration), true)
		})
	}
}

func TestRotationRevokesTheKeysOfAThiefsGroupWithRecords(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	owner := addUsedGroup(t, mesh)
	owner.rotateAuthority(exitError, "--yes").RequireText(secondGroup)
	owner.rotateAuthority(exitSuccess, "--yes", "--reinstate", secondGroup)
	require.Equal(t, "revoked nodes", owner.listRevokedOwners(1), meshtest.ListOwners(1))
	mesh.KillNodes(meshtest.ListOwners(1)...)
	owner.runCommand(exitSuccess, "topology", "replace", "node-5", "--host", "127.0.1.5", "--yes")
}

func TestBackupAdoptsTheNamedNodes(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	first, second, current := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}, backup{t: t, directory: mesh.Directory}
	mesh.KillNodes(3)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-3", "--host", "127.0.1.3")
	mesh.StartNodes(3)
	second.runCommand(exitSuccess, "restore", "--all", "--dry-run").RequireText("--adopt node-3;")
	mesh.KillNodes(4)
	// A revocation admits no key, so it needs no name.
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force")
	second.runCommand(exitSuccess, "topology", "activate", "--adopt", "node-3")
	require.Equal(t, "addresses after the adoption", second.readAddresses(), current.readAddresses())
	first.rotateAuthority(exitSuccess, "--yes", "--adopt", "node-3")
	require.Equal(t, "addresses after the rotation", first.readAddresses(), current.readAddresses())
}
