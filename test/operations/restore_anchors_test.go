package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestRestoreAsksForTheVolumeToWhichTheAnchorsHaveMoved(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, owners, volume := mesh.RegisterCommittee("eur"), mesh.ListOwners(0), filepath.Join(t.TempDir(), "volume")
	firstVolume, rollBack := mesh.LoadNode(0).DeclaredDirectory, mesh.BackUpDisks(owners...)
	for _, id := range owners {
		mesh.StopNodes(id)
		mesh.SetAnchorDirectory(volume, id)
		mesh.StartNodes(id)
	}
	quarantineSharedMembers(t, mesh, committee, 1)
	mesh.SetAnchorDirectory(firstVolume, owners...)
	rollBack()
	waitForAnswers(t, mesh)

	meshtest.RequireNoError(t, os.Rename(volume, volume+".unmounted"))
	mesh.RunCommand(exitError, "restore", "--all").RequireText(volume, "mount it")
	meshtest.RequireNoError(t, os.Rename(volume+".unmounted", volume))
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("quarantine 3 signers")
	requireQuarantineInNextEpoch(t, mesh, committee)
}

func TestRestoreReadsTheAnchorsOfReplacedNodesOnTheSameHost(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	quarantineSharedMembers(t, mesh, committee, 1)
	mesh.KillNodes(owners...)
	for _, id := range owners {
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetDataDirectory(mesh.Directory, id), t.TempDir()))
	}
	mesh.RunCommand(exitSuccess, "topology", "replace", "--from-host", "127.0.0.1", "--host", "127.0.0.1", "--without-quorum", "--yes")
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all", "--confirm-stopped", "node-0,node-1,node-2,node-3,node-4,node-5").RequireText("quarantine 3 signers")
	requireQuarantineInNextEpoch(t, mesh, committee)
}

// The nodes read their settings at the start, so the later edit stands for the copies in nodes/ beside admin/.
func TestRestoreAsksForADeclarationThatTheImagesLack(t *testing.T) {
	t.Parallel()
	mesh, volume := meshtest.StartUndeclaredMesh(t, 6), t.TempDir()
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	mesh.StopNodes(owners...)
	image := t.TempDir()
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(image, config.GetNodesDirectory(mesh.Directory)))
	mesh.SetAnchorDirectory(volume, owners...)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.Resume()
	quarantineSharedMembers(t, mesh, committee, 1)
	mesh.KillNodes(owners...)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetNodesDirectory(mesh.Directory), image))
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForAnswers(t, mesh)
	mesh.SetAnchorDirectory(volume+".unmounted", owners...)
	mesh.RunCommand(exitError, "restore", "--all").RequireText("mount it", volume)
	mesh.SetAnchorDirectory(volume, owners...)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("quarantine 3 signers")
	requireQuarantineInNextEpoch(t, mesh, committee)
}

func TestRestoreTakesTheFourthReleasesDefaultForNoDeclaration(t *testing.T) {
	t.Parallel()
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 6}, 0)
	mesh.SetAnchorDirectory("../../anchors", mesh.ListOwners(0)...)
	mesh.StartNodes(mesh.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore", "--all")
}

func TestStatusNamesARevocationThatReturnsAfterARestore(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, files := mesh.RegisterCommittee("eur"), t.TempDir()
	rollBackAndRestore := backUpMesh(t, mesh)
	applyRevocation(mesh, committee.GetMemberID(0))
	meshtest.WaitUntil(t, func() error {
		if paths, _ := filepath.Glob(filepath.Join(getReceivedDirectory(mesh, 5), "*.entry")); len(paths) < 2 {
			return fmt.Errorf("node-5 has saved %d entries, expected 2", len(paths))
		}
		return nil
	})
	mesh.StopNodes(5)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(files, getReceivedDirectory(mesh, 5)))
	mesh.StartNodes(5)
	rollBackAndRestore()
	mesh.RunCommand(exitSuccess, "status")

	mesh.StopNodes(5)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(getReceivedDirectory(mesh, 5), files))
	mesh.StartNodes(5)
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.MissingFact != "" }, 5)
	mesh.RunCommand(exitNegative, "status").RequireText(committee.GetMemberID(0), "Apply it again")
	applyRevocation(mesh, committee.GetMemberID(0))
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.Ready && node.MissingFact == "" }, 5)
}
