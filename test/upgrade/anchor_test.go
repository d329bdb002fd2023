package upgrade

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func isKnownStale(status meshclient.NodeStatus) bool { return status.KnownStale }
func needsResume(status meshclient.NodeStatus) bool  { return status.NeedsResume }

// The archive "mesh" is an earlier state of "interrupted-prune". Every store is rolled back, so
// only the anchors can reveal it.
func TestReleasedAnchorsRevealARollback(t *testing.T) {
	runOnFixtures(t, []string{"interrupted-prune"}, func(t *testing.T, mesh *fixture) {
		backupDirectory := t.TempDir()
		meshtest.RequireNoError(t, extractArchive(filepath.Join("testdata", mesh.release, "mesh.tar.gz"), backupDirectory))
		for _, id := range allNodes {
			backup := config.GetDataDirectory(filepath.Join(backupDirectory, "mesh"), id)
			meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetDataDirectory(mesh.Directory, id), backup))
		}
		mesh.startAndWaitUntilRestorable()
		mesh.WaitForStatus(isKnownStale, allNodes...)
		mesh.RunCommand(exitHold, "verify", "--timeout", "1s", mesh.getPath("certificates", "eur-49-first.json"))
	})
}

// The delays only spread the kills over the upgrade. Package storage tests a crash before each of its file operations.
func TestKilledUpgradeOpensWholeAndStillNeedsAStatement(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		mesh.SetAnchorDirectory(mesh.getPath("anchors"), allNodes...)
		for delay := time.Millisecond; delay < 100*time.Millisecond; delay *= 2 {
			meshtest.RequireNoError(t, mesh.Start(allNodes...))
			time.Sleep(delay)
			mesh.KillNodes(allNodes...)
		}
		for range 2 {
			mesh.KillNodes(allNodes...)
			meshtest.RequireNoError(t, mesh.Start(allNodes...))
			mesh.WaitForStatus(needsResume, allNodes...)
		}
		mesh.Resume()
		mesh.requireNoSalvage()
		mesh.requireReleasedFacts()
		mesh.requireConflictIsRefused()
	})
}

func TestReleasedStoreThatIsPutBackAfterTheUpgradeIsKnownStale(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		backupDirectory := t.TempDir()
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(backupDirectory, mesh.Directory))
		mesh.upgradeNodes(allNodes...)
		mesh.KillNodes(allNodes...)
		// Group 0 gets anchor.bin back too, and keeps its journals. Group 1 loses them.
		for _, id := range meshtest.ListOwners(0) {
			meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetNodeDirectory(mesh.Directory, id), config.GetNodeDirectory(backupDirectory, id)))
			mesh.SetAnchorDirectory(mesh.getPath("anchors"), id)
		}
		staleNodes := meshtest.ListOwners(0)
		if mesh.release != firstRelease { // It has no anchor.bin that could record the upgrade.
			staleNodes = allNodes
			for _, id := range meshtest.ListOwners(1) {
				meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetDataDirectory(mesh.Directory, id), config.GetDataDirectory(backupDirectory, id)))
				meshtest.RequireNoError(t, os.RemoveAll(mesh.GetAnchorDirectory(id)))
			}
		}
		meshtest.RequireNoError(t, mesh.Start(allNodes...))
		mesh.WaitForStatus(isKnownStale, staleNodes...)
	})
}
