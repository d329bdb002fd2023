package keys

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestLaterReplacementRevokesTheKeyOfEitherCopy(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	copies := []backup{{t: t, directory: copyAdminDirectory(t, mesh)}, {t: t, directory: copyAdminDirectory(t, mesh)}}
	mesh.KillNodes(meshtest.ListOwners(0)...)
	copies[0].runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
	for step := range 4 {
		if step == 3 {
			mesh.StartNodes(meshtest.ListOwners(0)...)
			mesh.KillNodes(4)
			copies[1].directory = mesh.Directory
		}
		later, earlier := copies[step%2], copies[1-step%2]
		later.runCommand(exitSuccess, "topology", "replace", "node-4", "--yes", "--without-quorum")
		require.Equal(t, fmt.Sprint("revocation of the earlier key in step ", step), later.readKeys(4).IsRevoked(earlier.readKeys(4).MinGeneration), true)
	}
}

func TestOfflineReplacementRevokesEveryKeyOfALostCopy(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	lost, current := backup{t: t, directory: copyAdminDirectory(t, mesh)}, backup{t: t, directory: mesh.Directory}
	mesh.KillNodes(meshtest.ListOwners(0)...)
	for _, operator := range []backup{lost, lost, current} {
		operator.runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
	}
	require.Equal(t, "revocation of the lost copy's key", current.readKeys(3).IsRevoked(lost.readKeys(3).MinGeneration), true)
}

func TestDivergentRevocationSurvivesARestartAndARotation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	current := backup{t, old.recoveryPath, mesh.Directory}
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	old.replaceNode(mesh, 3)
	mesh.StartNodes(meshtest.ListOwners(0)...)
	operator, endpoints := mesh.OpenClient()
	waitForRevocation := func() {
		meshtest.WaitUntil(t, func() error {
			status, err := operator.Service(endpoints[0]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
			if err == nil && !slices.ContainsFunc(status.KeyRevocations, func(r *qcmeshv1.KeyRevocation) bool { return r.NodeId == "node-3" }) {
				return fmt.Errorf("node-0 has the revocations %v, expected one of node-3", status.KeyRevocations)
			}
			return err
		})
	}
	waitForRevocation()
	mesh.KillNodes(3)
	require.NoError(t, os.RemoveAll(config.GetNodeDirectory(mesh.Directory, 3)))
	mesh.RegisterCommittee("eur") // This commits the earlier writes.
	mesh.KillNodes(0)
	mesh.StartNodes(0)
	waitForRevocation()
	current.rotateAuthority(exitSuccess, "--yes", "--adopt", "node-3").RequireText("[node-3] stay revoked")
	require.Equal(t, "keys of node-3", current.readKeys(3).MinGeneration, old.readKeys(3).MinGeneration)
}

func TestRotationWithoutQuorumKeepsOnlyTheKeysOfAnsweringGroups(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := takeBackup(t, mesh)
	mesh.KillNodes(0, 1, 2)
	before := old.readAddressBook()
	old.rotateAuthority(exitError, "--yes", "--timeout", "1s").RequireText("nodes of group 0 answer")
	require.Equal(t, "address book", old.readAddressBook(), before)
	// node-4 answers, but may not know of its own revocation.
	old.rotateAuthority(exitError, "--yes", "--timeout", "5s", "--without-quorum", "--reinstate", "node-0,node-1,node-2,node-3,node-5").RequireText("[node-4] get no new key")
	require.Equal(t, "nodes with a revoked key", slices.Concat(old.listRevokedOwners(0), old.listRevokedOwners(1)), meshtest.ListOwners(0))
	require.Equal(t, "nodes without a key", old.listKeylessOwners(0), []topology.NodeID{4})
}

func TestOfflineRotationRevokesNoMajority(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	before := old.readAddressBook()
	old.rotateAuthority(exitError, "--yes", "--timeout", "1s", "--reinstate", "node-0,node-1", "--without-quorum").RequireText("groups [0] without a majority")
	require.Equal(t, "address book", old.readAddressBook(), before)
}

func TestOfflineRotationDropsNoActiveGroup(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0, 1)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.RegisterCommittee("eur")
	mesh.KillNodes(nodes...)
	old.rotateOffline(mesh, meshtest.ListOwners(0)...)
	old.copyAddressBook(mesh, meshtest.ListOwners(0)...)
	mesh.StartNodes(nodes...)
	old.rotateAuthority(exitSuccess, "--yes", "--adopt", secondGroup).RequireText("groups [1] stay", "Generation: 3")
}

func TestOutdatedCopyKeepsTheRevocationsOfTheClientDirectory(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, issued := backup{t: t, directory: copyAdminDirectory(t, mesh)}, filepath.Join(t.TempDir(), "bank")
	mesh.KillNodes(meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4", "--without-quorum")
	clientDirectory := meshdirectory.GetClientDirectory(old.directory)
	require.NoError(t, meshdirectory.ReplaceDirectory(clientDirectory, meshdirectory.GetClientDirectory(mesh.Directory)))
	old.runCommand(exitSuccess, "identity", "issue", "bank/payments", "--output", issued)
	old.runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
	for _, directory := range []string{issued, clientDirectory} {
		content := string(readFile(t, filepath.Join(directory, credentials.RevokedNodesFile)))
		require.Equal(t, "node-4 in "+content, strings.Contains(content, "node-4"), true)
	}
}

func TestRotationOfALostKeyBesideAStoppedGroupRevokesNothing(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := takeBackup(t, mesh)
	mesh.KillNodes(7, 8, 9)
	require.NoError(t, os.RemoveAll(filepath.Join(meshdirectory.GetAdminDirectory(old.directory), "authority-key.pem")))
	old.rotateAuthority(exitError).RequireText("only the stopped nodes node-7,node-8,node-9 have")
	old.rotateAuthority(exitSuccess, "--yes").RequireText("Generation: 2")
	require.Equal(t, "count of revoked nodes", len(old.listRevokedOwners(1)), 0)
}

func TestDamagedRevocationFileBlocksNoReplacement(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	path := filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), credentials.RevokedNodesFile)
	writeFile(t, path, nil)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4", "--without-quorum")
	require.Equal(t, "node-4 in "+path, strings.Contains(string(readFile(t, path)), "node-4"), true)
}

func TestReinstatementRepairsAGroupWhoseMajorityAThiefHasRevoked(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	owner, thief := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	thief.runCommand(exitSuccess, "identity", "revoke", "node-0", "--force", "--yes")
	thief.runCommand(exitSuccess, "identity", "revoke", "node-1", "--force", "--yes")
	thief.runCommand(exitError, "identity", "revoke", "node-2", "--force", "--yes").RequireText("is not confirmed")
	mesh.KillNodes(0, 1, 2)
	before := owner.readAddressBook()
	owner.rotateAuthority(exitError, "--yes", "--timeout", "3s", "--reinstate", "node-0,node-1,node-2").RequireText("nodes of group 0 answer")
	require.Equal(t, "address book", owner.readAddressBook(), before)
	owner.rotateOffline(mesh, nodes...)
	mesh.KillNodes(nodes...)
	owner.copyAddressBook(mesh, nodes...)
	mesh.StartNodes(nodes...)
	owner.rotateAuthority(exitSuccess)
	require.Equal(t, "nodes with a revoked key", owner.listRevokedOwners(0), nodes)
	mesh.RequireConflictRefused(committee, 1)
}

func TestDivergentRevocationBlocksAnEnrollment(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	old.replaceNode(mesh, 3)
	mesh.StartNodes(meshtest.ListOwners(0)...)
	operator, endpoints := mesh.OpenClient()
	meshtest.WaitUntil(t, func() error {
		status, err := operator.Service(endpoints[0]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
		if err == nil && !slices.ContainsFunc(status.KeyRevocations, func(r *qcmeshv1.KeyRevocation) bool { return r.NodeId == "node-3" }) {
			return fmt.Errorf("node-0 has the revocations %v, expected one of node-3", status.KeyRevocations)
		}
		return err
	})
	mesh.KillNodes(3)
	require.NoError(t, os.RemoveAll(config.GetNodeDirectory(mesh.Directory, 3)))
	enrollment := []string{"authority", "enroll", "--recovery-key", filepath.Join(t.TempDir(), "recovery.pem")}
	mesh.RunCommand(exitError, enrollment...).RequireText("revocations of [node-3]")
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-3", "--yes")
	mesh.RunCommand(exitSuccess, enrollment...)
}
