package keys

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
	copies[0].runCommand(exitSuccess, "topology", "replace", "node-3")
	for step := range 4 {
		if step == 3 {
			mesh.StartNodes(meshtest.ListOwners(0)...)
			mesh.KillNodes(4)
			copies[1].directory = mesh.Directory
		}
		later, earlier := copies[step%2], copies[1-step%2]
		later.runCommand(exitSuccess, "topology", "replace", "node-4", "--yes")
		require.Equal(t, fmt.Sprint("revocation of the earlier key in step ", step), later.readKeys(4).IsRevoked(earlier.readKeys(4).MinGeneration), true)
	}
}

func TestOfflineReplacementRevokesEveryKeyOfALostCopy(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	lost, current := backup{t: t, directory: copyAdminDirectory(t, mesh)}, backup{t: t, directory: mesh.Directory}
	mesh.KillNodes(meshtest.ListOwners(0)...)
	for _, operator := range []backup{lost, lost, current} {
		operator.runCommand(exitSuccess, "topology", "replace", "node-3")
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
	current.rotateAuthority(exitSuccess, "--yes").RequireText("[node-3] stay revoked")
	require.Equal(t, "keys of node-3", current.readKeys(3).MinGeneration, old.readKeys(3).MinGeneration)
}

func TestRotationNeedsAMajorityOfEveryGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := takeBackup(t, mesh)
	mesh.KillNodes(0, 1, 2)
	before := old.readAddressBook()
	old.rotateAuthority(exitError, "--yes", "--timeout", "1s").RequireText("could undo a revocation")
	require.Equal(t, "address book", old.readAddressBook(), before)
	// node-4 answers, but may not know of its own revocation.
	old.rotateAuthority(exitError, "--yes", "--timeout", "1s", "--reinstate", "node-0,node-1,node-2,node-3,node-5,node-6,node-7,node-8,node-9").RequireText("revokes [node-4]")
}

func TestOfflineRotationRevokesNoMajority(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	before := old.readAddressBook()
	old.rotateAuthority(exitError, "--yes", "--timeout", "1s", "--reinstate", "node-0,node-1").RequireText("group 0 without a majority")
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
	old.rotateAuthority(exitError, "--timeout", "1s", "--reinstate", "node-0,node-1,node-2,node-3,node-4").RequireText("generation 2")
	for _, node := range meshtest.ListOwners(0) {
		writeFile(t, filepath.Join(config.GetNodeDirectory(mesh.Directory, node), config.AddressBookFile), old.readAddressBook())
	}
	mesh.StartNodes(nodes...)
	old.rotateAuthority(exitSuccess, "--yes").RequireText("groups [1] stay", "Generation: 3")
}

func TestOutdatedCopyKeepsTheRevocationsOfTheClientDirectory(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, issued := backup{t: t, directory: copyAdminDirectory(t, mesh)}, filepath.Join(t.TempDir(), "bank")
	mesh.KillNodes(meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	clientDirectory := meshdirectory.GetClientDirectory(old.directory)
	require.NoError(t, meshdirectory.ReplaceDirectory(clientDirectory, meshdirectory.GetClientDirectory(mesh.Directory)))
	old.runCommand(exitSuccess, "identity", "issue", "bank/payments", "--output", issued)
	old.runCommand(exitSuccess, "topology", "replace", "node-3")
	for _, directory := range []string{issued, clientDirectory} {
		content := string(readFile(t, filepath.Join(directory, credentials.RevokedNodesFile)))
		require.Equal(t, "node-4 in "+content, strings.Contains(content, "node-4"), true)
	}
}

func TestRotationOfALostKeyMayRevokeAMajority(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := takeBackup(t, mesh)
	mesh.KillNodes(7, 8, 9)
	require.NoError(t, os.RemoveAll(filepath.Join(meshdirectory.GetAdminDirectory(old.directory), "authority-key.pem")))
	old.rotateAuthority(exitSuccess, "--yes", "--reinstate", "node-0,node-1,node-2,node-3,node-4,node-5,node-6").RequireText("group 1 without a majority")
	require.Equal(t, "revocation of node-9", old.readKeys(9).AwaitsReplacement, true)
}

func TestDamagedRevocationFileBlocksNoReplacement(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	path := filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), credentials.RevokedNodesFile)
	writeFile(t, path, nil)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	require.Equal(t, "node-4 in "+path, strings.Contains(string(readFile(t, path)), "node-4"), true)
}

func TestReinstatementRevokesNoRunningNode(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	for _, node := range []string{"node-0", "node-1", "node-2"} {
		mesh.RunCommand(exitSuccess, "identity", "revoke", node, "--force", "--yes")
	}
	mesh.KillNodes(0, 1, 2)
	before := old.readAddressBook()
	old.rotateAuthority(exitError, "--yes", "--timeout", "3s", "--reinstate", "node-0,node-1,node-2").RequireText("omits the running nodes [node-3 node-4]")
	require.Equal(t, "address book", old.readAddressBook(), before)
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
