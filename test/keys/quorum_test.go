package keys

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// rotateOffline rotates without a majority of group 0, and gives the mesh the new keys of reinstated.
func (b backup) rotateOffline(mesh *meshtest.Mesh, reinstated ...topology.NodeID) meshtest.Output {
	b.t.Helper()
	var names []string
	for _, node := range reinstated {
		names = append(names, node.String())
	}
	output := b.rotateAuthority(exitError, "--yes", "--timeout", "1s", "--without-quorum", "--reinstate", strings.Join(names, ","))
	output.RequireText("generation 2")
	b.copyKeys(mesh, reinstated...)
	return output
}

func (b backup) copyKeys(mesh *meshtest.Mesh, nodes ...topology.NodeID) {
	for _, node := range nodes {
		for _, name := range []string{credentials.KeyFile, credentials.CertificateFile} {
			writeFile(b.t, filepath.Join(config.GetNodeDirectory(mesh.Directory, node), name), readFile(b.t, filepath.Join(config.GetNodeDirectory(b.directory, node), name)))
		}
	}
}

func (b backup) copyAddressBook(mesh *meshtest.Mesh, nodes ...topology.NodeID) {
	for _, node := range nodes {
		writeFile(b.t, filepath.Join(config.GetNodeDirectory(mesh.Directory, node), config.AddressBookFile), b.readAddressBook())
	}
}

// replaceWithFastClock gives node the key generation that a clock in 2079 would.
func (b backup) replaceWithFastClock(node topology.NodeID) {
	writeFile(b.t, filepath.Join(meshdirectory.GetAdminDirectory(b.directory), node.String()+"-key-generation.pending"), []byte("3400000000"))
	b.runCommand(exitSuccess, "topology", "replace", node.String())
	require.Equal(b.t, "key generation", uint64(b.readKeys(node).MinGeneration), 3400000001)
}

// requireNodeKeyRejected waits until node-0 rejects a call with the key in nodeDirectory.
func requireNodeKeyRejected(t *testing.T, mesh *meshtest.Mesh, nodeDirectory string) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, meshdirectory.ReplaceDirectory(directory, meshdirectory.GetClientDirectory(mesh.Directory)))
	for _, name := range []string{credentials.KeyFile, credentials.CertificateFile} {
		writeFile(t, filepath.Join(directory, name), readFile(t, filepath.Join(nodeDirectory, name)))
	}
	caller, endpoints := meshtest.OpenClient(t, directory)
	meshtest.WaitUntil(t, func() error {
		if _, err := caller.Service(endpoints[0]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest)); connect.CodeOf(err) != connect.CodePermissionDenied {
			return errors.Join(errors.New("node-0 does not reject the key"), err)
		}
		return nil
	})
}

func TestCommandsChangeNothingWithoutAMajorityOfGroupZero(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	operator := takeBackup(t, mesh)
	mesh.KillNodes(2, 3, 4)
	before := operator.readAddressBook()
	for _, arguments := range [][]string{
		{"identity", "revoke", "node-9", "--force"},
		{"topology", "replace", "node-4"},
		{"topology", "add", "--nodes", "5"},
		{"topology", "activate"},
		{"authority", "enroll", "--recovery-key", operator.recoveryPath},
		{"authority", "rotate", "--recovery-key", operator.recoveryPath, "--yes"},
	} {
		operator.runCommand(exitError, append(arguments, "--timeout", "2s")...).RequireText("nodes of group 0 answer, and 3 are required", "--without-quorum")
		require.Equal(t, "address book", operator.readAddressBook(), before)
	}
}

func TestRevocationSucceedsOnlyAtAMajorityAndThenSurvivesARotation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 5)
	old, current := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	revocation := []string{"identity", "revoke", "node-4", "--force", "--yes"}
	mesh.KillNodes(meshtest.ListOwners(0)...)
	// The revoked node completes the read majority, but does not count among those that store the revocation.
	startUnreadyNodes(t, mesh, 0, 1, 4)
	current.runCommand(exitError, revocation...).RequireText("is not confirmed", "2 of its nodes")
	current.runCommand(exitError, append(revocation, "--without-quorum")...).RequireText("is not confirmed")
	startUnreadyNodes(t, mesh, 2)
	current.runCommand(exitSuccess, revocation...)
	mesh.KillNodes(0, 1, 2, 4)
	startUnreadyNodes(t, mesh, 2, 3)
	old.rotateAuthority(exitError, "--yes", "--timeout", "2s").RequireText("nodes of group 0 answer")
	startUnreadyNodes(t, mesh, 1)
	old.rotateAuthority(exitError, "--yes", "--timeout", "3s").RequireText("generation 2")
	require.Equal(t, "nodes without a key", old.listKeylessOwners(0), []topology.NodeID{4})
}

func TestRotationKeepsTheRevocationsOfAStoppedGroupThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, current := addUsedGroup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(meshtest.ListOwners(1)...)
	current.runCommand(exitSuccess, "topology", "replace", "node-9")
	replaced := current.readKeys(9).MinGeneration
	for _, node := range []string{"node-4", "node-9"} {
		output := current.runCommand(exitSuccess, "identity", "revoke", node, "--force")
		require.Equal(t, "incompleteness of the revocation of "+node, strings.Contains(output.Stderr, "the revocation is incomplete"), node == "node-9")
	}
	old.rotateAuthority(exitSuccess, "--yes", "--adopt", secondGroup)
	require.Equal(t, "revocations", []bool{old.readKeys(4).IsRevoked(0), old.readKeys(9).IsRevoked(replaced)}, []bool{true, true})
}

func TestRevocationWithALateClockCoversTheKeyOfAnotherCopy(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, current := backup{t: t, directory: copyAdminDirectory(t, mesh)}, backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(3, 4)
	current.replaceWithFastClock(4)
	mesh.KillNodes(0, 1, 2)
	old.runCommand(exitError, "topology", "replace", "node-4", "--timeout", "1s").RequireText("nodes of group 0 answer")
	startUnreadyNodes(t, mesh, 1, 2, 3)
	old.runCommand(exitSuccess, "identity", "revoke", "node-4", "--force", "--adopt", "node-4")
	require.Equal(t, "revocation of the other copy's key", old.readKeys(4).IsRevoked(current.readKeys(4).MinGeneration), true)
}

func TestKeysOfADroppedGroupStayInvalid(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, current := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	current.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	current.replaceWithFastClock(9)
	old.rotateAuthority(exitSuccess, "--yes")
	requireNodeKeyRejected(t, mesh, config.GetNodeDirectory(current.directory, 8))
	old.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	for _, node := range meshtest.ListOwners(1) {
		requireNodeKeyRejected(t, mesh, config.GetNodeDirectory(current.directory, node))
		require.NoError(t, meshdirectory.ReplaceDirectory(config.GetNodeDirectory(mesh.Directory, node), config.GetNodeDirectory(old.directory, node)))
	}
	require.NoError(t, mesh.Start(meshtest.ListOwners(1)...))
	old.runCommand(exitSuccess, "topology", "activate")
}

func TestRotationKeepsARevocationFromWhileItsQuestionWasOpen(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force")
	operator, err := admin.Open(old.directory)
	require.NoError(t, err)
	defer operator.Close()
	operator.Timeout = meshtest.Timeout
	_, err = keys.New(membership.New(operator)).RotateAuthority(t.Context(), keys.RotationOptions{RecoveryKeyPath: old.recoveryPath, DiscardNewerAddressBook: true, Confirm: func(context.Context, string) error {
		mesh.RunCommand(exitSuccess, "identity", "revoke", "node-3", "--force")
		return nil
	}})
	require.NoError(t, err)
	require.Equal(t, "revoked nodes", old.listRevokedOwners(0), []topology.NodeID{3, 4})
}

// Two copies have read the same majority, and the other one has made two changes since.
func TestNodeConfirmsNoRevocationThatItsLaterBookLacks(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	slow := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	loaded, err := meshdirectory.LoadMesh(slow.directory)
	require.NoError(t, err)
	require.NoError(t, loaded.RevokeNode(3))
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force")
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	httpClient, url, _ := waitForNodeStatus(t, loaded, 0)
	_, err = qcmeshv1connect.NewAdminServiceClient(httpClient, url).InstallAddressBook(t.Context(), &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: slow.readAddressBook()})
	require.ErrorContains(t, err, "lacks the revocations of [node-3]")
}

func TestLimitRotationLosesAnUnconfirmedReplacementThatNoNodeHas(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, lost := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(meshtest.ListOwners(0)...)
	before := lost.readAddressBook()
	lost.runCommand(exitError, "topology", "replace", "node-4", "--timeout", "1s").RequireText("--without-quorum")
	require.Equal(t, "address book", lost.readAddressBook(), before)
	lost.runCommand(exitSuccess, "topology", "replace", "node-4", "--without-quorum").RequireText("the earlier addresses and keys may stay in force")
	mesh.StartNodes(meshtest.ListOwners(0)...)
	old.rotateAuthority(exitSuccess)
	require.Equal(t, "revocation of node-4", old.readKeys(4).IsRevoked(0), false)
}
