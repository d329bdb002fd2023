package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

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
		mesh.RunCommand(exitHold, "verify", "--timeout", "1s", mesh.getPath("certificates", "eur-49-first.json"))
	})
}
