package operations

import (
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestRestoreFromABackupWhoseOnlyUndrainedGroupIsRetired(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	mesh.RunCommand(exitSuccess, "topology", "drain", "0")
	pruned := mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0)...)

	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	added := meshtest.ListOwners(2)
	mesh.StartNodes(added...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	current := registerNextEpoch(mesh, pruned)
	pruneEpoch(mesh, pruned)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1")
	waitForGroupExit(t, mesh, 1)

	mesh.KillNodes(added...)
	removeDataDirectories(t, mesh, added...)
	rollBack()
	meshtest.RequireNoError(t, mesh.Start(added...))
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	requireSealedUntilNextEpoch(t, mesh, current, 1, 2)
}

// A node that sets its store aside gets a new boot ID and an empty store, as these nodes do.
func TestRestoreContinuesAfterOwnersRestartWithEmptyStores(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(owners...)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)

	operator, restartCount := mesh.OpenAdmin(), 0
	operator.ReportProgress = func(format string, _ ...any) {
		if restarted := owners[2:]; strings.HasPrefix(format, "Recovering groups") {
			restartCount++
			mesh.KillNodes(restarted...)
			removeDataDirectories(t, mesh, restarted...)
			meshtest.RequireNoError(t, mesh.Start(restarted...))
		}
	}
	_, err := restore.New(membership.New(operator)).Restore(t.Context(), restore.Options{})
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "restart count", restartCount, 1)
	requireSealedUntilNextEpoch(t, mesh, committee, 1, 0)
}
