package upgrade

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/backup"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestVerifyReadsTheSnapshotsOfEveryRelease(t *testing.T) {
	runOnFixtures(t, []string{"mesh", "clean-stop", "interrupted-prune"}, func(t *testing.T, mesh *fixture) {
		var report backup.Report
		meshtest.RunCommand(t, exitSuccess, "backup", "verify", mesh.Directory, "--json").DecodeJSON(&report)
		meshtest.RequireEqual(t, "has the snapshots of a group", len(report.Snapshots) >= len(meshtest.ListOwners(0)), true)
		for _, snapshot := range report.Snapshots {
			meshtest.RequireEqual(t, snapshot.Path+" has records", snapshot.RecordCount > 0, true)
		}
	})
}
