package keys

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// startUnreadyNodes waits only until nodes answer.
func startUnreadyNodes(t *testing.T, mesh *meshtest.Mesh, nodes ...topology.NodeID) {
	t.Helper()
	require.NoError(t, mesh.Start(nodes...))
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	require.NoError(t, err)
	for _, node := range nodes {
		waitForNodeStatus(t, loaded, node)
	}
}

func TestRotationAsksAGroupThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := addUsedGroup(t, mesh)
	current := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(0, 1, 2, 3, 4, 9)
	current.runCommand(exitError, "identity", "revoke", "node-9", "--force", "--yes", "--without-quorum").RequireText("is not confirmed")
	mesh.KillNodes(5, 6, 7, 8)
	startUnreadyNodes(t, mesh, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	require.NoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), meshtest.ListOwners(0)...))
	old.rotateAuthority(exitSuccess, "--yes", "--adopt", secondGroup)
	require.Equal(t, "revoked nodes", old.listRevokedOwners(1), []topology.NodeID{9})
}

func TestRotationOnOldDisksKeepsARetirement(t *testing.T) {
	t.Parallel()
	for _, isKeyLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isKeyLost=", isKeyLost), func(t *testing.T) {
			t.Parallel()
			mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0)
			old := takeBackup(t, mesh)
			committee := mesh.RegisterCommittee("eur")
			pruned := []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds}}
			mesh.ApplyUpdate(&registry.Update{Seals: pruned, Prunes: pruned})
			mesh.RunCommand(exitSuccess, "topology", "drain", "1")
			mesh.KillNodes(meshtest.ListOwners(1)...)
			mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes")
			waitForReceivedLog(t, mesh)
			mesh.KillNodes(nodes...)
			for _, node := range nodes {
				require.NoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, node)))
			}
			startUnreadyNodes(t, mesh, nodes...)
			if isKeyLost {
				require.NoError(t, os.Remove(filepath.Join(meshdirectory.GetAdminDirectory(old.directory), "authority-key.pem")))
			}
			old.rotateAuthority(exitError, "--yes", "--timeout", "3s").RequireText("generation 2")
			require.Equal(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), true)
			old.runCommand(exitSuccess, "restore", "--all", "--yes", "--confirm-log", "node-0,node-1,node-2,node-3,node-4")
			require.NoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), nodes...))
		})
	}
}

func TestRotationUndoesARetirementThatReceivedUpdatesDoNotSupport(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0)
	old := takeBackup(t, mesh)
	mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	waitForReceivedLog(t, mesh)
	mesh.KillNodes(meshtest.ListOwners(0, 1)...)
	// No command retires a group with records, but the holder of a stolen key can sign that book.
	stolen, err := meshdirectory.LoadMesh(mesh.Directory)
	require.NoError(t, err)
	require.NoError(t, stolen.RetireGroups([]topology.GroupID{1}, nil))
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, node)))
	}
	startUnreadyNodes(t, mesh, nodes...)
	old.rotateAuthority(exitError, "--yes", "--timeout", "3s", "--reinstate", "node-5,node-6,node-7,node-8,node-9").RequireText("generation 2")
	reissued, err := credentials.LoadCredentials(config.GetNodeDirectory(old.directory, 5))
	require.NoError(t, err)
	require.Equal(t, "revocation of the new key of node-5", old.readKeys(5).IsRevoked(reissued.Identity().KeyGeneration), false)
}

// waitForReceivedLog waits until received-updates/ of every owner of group 0 has the last update of the log.
func waitForReceivedLog(t *testing.T, mesh *meshtest.Mesh) {
	t.Helper()
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	require.NoError(t, err)
	updates := state.ListUpdates()
	for _, node := range meshtest.ListOwners(0) {
		pattern := filepath.Join(mesh.LoadNode(node).GetReceivedUpdatesDirectory(), fmt.Sprintf("%012d-*.entry", updates[len(updates)-1].LogSize))
		meshtest.WaitUntil(t, func() error {
			if paths, _ := filepath.Glob(pattern); len(paths) == 0 || len(readFile(t, paths[0])) == 0 {
				return fmt.Errorf("no file with content matches %s", pattern)
			}
			return nil
		})
	}
}

// addUsedGroup returns a backup that lacks group 1, which has an epoch.
func addUsedGroup(t *testing.T, mesh *meshtest.Mesh) backup {
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.RegisterCommittee("eur")
	return old
}

func (b backup) listRevokedOwners(group topology.GroupID) []topology.NodeID {
	return slices.DeleteFunc(meshtest.ListOwners(group), func(node topology.NodeID) bool { return !b.readKeys(node).IsRevoked(0) })
}

func (b backup) listKeylessOwners(group topology.GroupID) []topology.NodeID {
	return slices.DeleteFunc(meshtest.ListOwners(group), func(node topology.NodeID) bool { return !b.readKeys(node).AwaitsReplacement })
}

func TestRotationRevokesNoRunningGroupThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := addUsedGroup(t, mesh)
	mesh.KillNodes(2, 3, 4)
	require.NoError(t, os.Remove(filepath.Join(meshdirectory.GetAdminDirectory(old.directory), "authority-key.pem")))
	old.rotateAuthority(exitError, "--yes", "--adopt", secondGroup, "--timeout", "3s", "--without-quorum", "--reinstate", "node-0,node-1").RequireText("generation 2", "groups [0] without a majority")
	require.Equal(t, "nodes without a key", old.listKeylessOwners(0), []topology.NodeID{2, 3, 4})
	require.Equal(t, "count of revoked nodes in group 1", len(old.listRevokedOwners(1)), 0)
}

func TestRotationKeepsTheRevokedMajorityOfAGroupThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := addUsedGroup(t, mesh)
	mesh.KillNodes(7, 8, 9)
	for _, node := range []string{"node-7", "node-8", "node-9"} {
		mesh.RunCommand(exitSuccess, "identity", "revoke", node, "--force", "--yes")
	}
	old.rotateAuthority(exitSuccess, "--yes", "--adopt", secondGroup)
	require.Equal(t, "revoked nodes", old.listRevokedOwners(1), []topology.NodeID{7, 8, 9})
}

func TestRotationKeepsAClientRevocationThatASilentInactiveGroupMayHave(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	clientDirectory := meshdirectory.GetClientDirectory(old.directory)
	require.NoError(t, os.CopyFS(clientDirectory, os.DirFS(meshdirectory.GetClientDirectory(mesh.Directory))))
	writeFile(t, filepath.Join(clientDirectory, credentials.RevokedNodesFile), []byte(`{"formatVersion": 1, "minKeyGenerations": {"node-4": 5}}`))
	old.rotateAuthority(exitSuccess, "--yes", "--adopt", "node-4")
	require.Equal(t, "revoked nodes", old.listRevokedOwners(0), []topology.NodeID{4})
}

func TestRepeatedRotationRetiresTheDiscardedGroupUnlessItHasRecords(t *testing.T) {
	t.Parallel()
	for _, hasRecords := range []bool{false, true} {
		t.Run(fmt.Sprint("hasRecords=", hasRecords), func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 5)
			old := takeBackup(t, mesh)
			mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
			mesh.StartNodes(meshtest.ListOwners(1)...)
			mesh.RunCommand(exitSuccess, "topology", "activate")
			// An unusable journal ends the command after it has published the address book.
			journalPath := filepath.Join(meshdirectory.GetAdminDirectory(old.directory), "journal")
			require.NoError(t, os.RemoveAll(journalPath))
			writeFile(t, journalPath, nil)
			old.rotateAuthority(exitError).RequireText("generation 2", "groups [1] of the discarded address book are still active")
			require.NoError(t, os.Remove(journalPath))

			expectedText := "had no records, and are retired"
			if hasRecords {
				owner, err := admin.Open(old.directory)
				require.NoError(t, err)
				owner.Timeout = meshtest.Timeout
				_, err = owner.Apply(t.Context(), demo.NewCommittee(meshdirectory.DefaultMesh, "eur").BuildUpdate())
				require.NoError(t, errors.Join(err, owner.Close()))
				expectedText = "groups [1] of the discarded address book stay"
				old.rotateAuthority(exitError, "--yes").RequireText(secondGroup)
			}
			old.rotateAuthority(exitSuccess, "--adopt", secondGroup).RequireText(expectedText)
			require.Equal(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), !hasRecords)
			require.Equal(t, "warnings of a later rotation", strings.Contains(old.rotateAuthority(exitSuccess).Stderr, "discarded address book"), false)
		})
	}
}

func TestRotationKeepsTheReplacementsOfASilentAddedGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := addUsedGroup(t, mesh)
	mesh.KillNodes(4, 8, 9)
	for _, node := range []string{"node-4", "node-8", "node-9"} {
		mesh.RunCommand(exitSuccess, "topology", "replace", node)
	}
	mesh.StartNodes(4)
	mesh.KillNodes(5, 6, 7)
	old.rotateAuthority(exitSuccess, "--yes", "--adopt", "node-4,node-5,node-6,node-7,node-9", "--reinstate", "node-8")
	require.Equal(t, "nodes with a revoked key", slices.Concat(old.listRevokedOwners(0), old.listRevokedOwners(1)), []topology.NodeID{4, 8, 9})
	require.Equal(t, "revocations of the replacements", []bool{old.readKeys(4).AwaitsReplacement, old.readKeys(9).AwaitsReplacement}, []bool{false, false})
}

func TestRotationWithAWrongRecoveryKeyRecordsNoDiscardedGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	wrong := backup{t, filepath.Join(t.TempDir(), "wrong.pem"), old.directory}
	meshtest.RunCommand(t, exitSuccess, "keygen", "--output", wrong.recoveryPath)
	wrong.rotateAuthority(exitError).RequireText("recovery key")
	old.runCommand(exitSuccess, "topology", "activate", "--adopt", secondGroup)
	old.runCommand(exitSuccess, "authority", "rotate", "--recovery-key", old.recoveryPath)
	require.Equal(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), false)
}

func TestRotationWithoutDiscardRetiresNoRecordedGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := takeBackup(t, mesh)
	writeFile(t, filepath.Join(meshdirectory.GetAdminDirectory(old.directory), "group-1.discarded"), nil)
	meshtest.RunCommand(t, exitSuccess, "--directory", old.directory, "authority", "rotate", "--recovery-key", old.recoveryPath).RequireText("groups [1]", "--discard-address-book")
	require.Equal(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), false)
	old.rotateAuthority(exitSuccess).RequireText("are retired")
}
