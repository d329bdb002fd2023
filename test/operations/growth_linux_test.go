package operations

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestGrowthRunsAgainAfterAKillAtEachStep(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartGrowableMesh(t, 1, 1)
	committee := mesh.RegisterCommittee("eur")
	step, operationIndex, round := topology.GrowthNone, 0, uint64(0)
	for runUntilFileOperation(t, operationIndex, "--directory", mesh.Directory, "topology", "grow") {
		operationIndex += 2 // A file takes two operations.
		if next := mesh.LoadAddressBook().Growth; next != step {
			if step == topology.GrowthNone {
				require.NoError(t, mesh.Start(addedOwner))
			}
			require.Equal(t, "the step", next, step+1)
			step, operationIndex, round = next, 0, round+1
			mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
		}
	}
	require.Equal(t, "the last step", step, topology.GrowthComplete)
	require.Equal(t, "notes", readNotes(mesh), "[]")
	mesh.KillNodes(0, 1)
	mesh.RequireConflictRefused(committee, 1)
}
