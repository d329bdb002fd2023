package keys

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func (b backup) runCommand(expectedStatus int, arguments ...string) meshtest.Output {
	b.t.Helper()
	return meshtest.RunCommand(b.t, expectedStatus, append([]string{"--directory", b.directory}, arguments...)...)
}

func TestBackupWithAHigherVersionKeepsRevocationsInARotation(t *testing.T) {
	t.Parallel()
	for _, isRotated := range []bool{false, true} {
		t.Run(fmt.Sprint("isRotated=", isRotated), func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 5)
			old := takeBackup(t, mesh)
			rotation := []string{"authority", "rotate", "--recovery-key", old.recoveryPath}
			mesh.KillNodes(4)
			mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
			mesh.StartNodes(4)
			mesh.KillNodes(meshtest.ListOwners(0)...)
			if isRotated {
				old.runCommand(exitError, slices.Concat(rotation, []string{"--timeout", "1s", "--yes"})...).RequireText("nodes of group 0 answer", "--without-quorum")
				old.rotateOffline(mesh, meshtest.ListOwners(0)...)
				old.copyAddressBook(mesh, meshtest.ListOwners(0)...)
			} else {
				old.runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
				old.runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
			}
			mesh.StartNodes(meshtest.ListOwners(0)...)
			if !isRotated { // The rotation's book has every revocation.
				old.runCommand(exitError, "topology", "activate").RequireText("out of date")
				old.runCommand(exitError, rotation...).RequireText("out of date", "--discard-address-book")
			}
			old.rotateAuthority(exitSuccess, "--yes", "--adopt", "node-4")
			require.Equal(t, "revocation of node-4", old.readKeys(4).MinGeneration >= backup{t: t, directory: mesh.Directory}.readKeys(4).MinGeneration, true)
		})
	}
}

func TestEitherAdminDirectoryMergesDivergentAddressBooks(t *testing.T) {
	t.Parallel()
	for _, usesCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("usesCopy=", usesCopy), func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 5)
			operator := backup{t: t, directory: copyAdminDirectory(t, mesh)}
			mesh.KillNodes(4)
			mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
			mesh.StartNodes(4)
			mesh.KillNodes(meshtest.ListOwners(0)...)
			operator.runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
			operator.runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
			require.NoError(t, meshdirectory.ReplaceDirectory(config.GetNodeDirectory(mesh.Directory, 3), config.GetNodeDirectory(operator.directory, 3)))
			mesh.StartNodes(meshtest.ListOwners(0)...)
			if !usesCopy {
				operator.directory = copyAdminDirectory(t, mesh)
			}
			mesh.KillNodes(2)
			operator.runCommand(exitSuccess, "topology", "replace", "node-2", "--adopt", "node-3,node-4")
			// reader adopts the book of the nodes that had rejected that of node-3.
			mesh.KillNodes(3)
			reader := backup{t: t, directory: copyAdminDirectory(t, mesh)}
			reader.runCommand(exitSuccess, "topology", "activate", "--adopt", "node-2,node-3")
			for _, node := range []topology.NodeID{2, 3, 4} {
				require.Equal(t, "revocation of "+node.String(), reader.readKeys(node).IsRevoked(0), true)
			}
		})
	}
}

func TestRestoreFollowsAnInterruptedEnrollment(t *testing.T) {
	t.Parallel()
	for _, lostDiskCount := range []int{3, 5} {
		t.Run(fmt.Sprint("lostDiskCount=", lostDiskCount), func(t *testing.T) {
			t.Parallel()
			mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
			bookPath := getAdminPath(mesh, config.AddressBookFile)
			enrollment := []string{"authority", "enroll", "--recovery-key", t.TempDir() + "/recovery.pem"}
			// The command fails at this lock, after the log has stored its update.
			require.NoError(t, os.RemoveAll(bookPath+".lock"))
			require.NoError(t, os.Symlink("missing/lock", bookPath+".lock"))
			mesh.RunCommand(exitError, enrollment...).RequireText(".lock")
			require.NoError(t, os.Remove(bookPath+".lock"))
			mesh.KillNodes(nodes...)
			for _, node := range nodes[5-lostDiskCount:] {
				require.NoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, node)))
			}
			require.NoError(t, mesh.Start(nodes...))
			observer := mesh.OpenAdmin()
			meshtest.WaitUntil(t, func() error {
				if owners := observer.FetchStatus(t.Context()).Groups[0].Nodes; slices.ContainsFunc(owners, func(node meshclient.NodeStatus) bool { return !strings.Contains(node.WaitingFor, "qcmesh restore") }) {
					return fmt.Errorf("not all of %+v need a restore", owners)
				}
				return nil
			})
			mesh.RunCommand(exitError, append(enrollment, "--timeout", "3s")...)
			mesh.RunCommand(exitSuccess, "restore", "--all")
			mesh.RunCommand(exitSuccess, enrollment...)
		})
	}
}
