package operations

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// Node 2 is part of the only majority, so each decision needs its acknowledgement.
func TestNodeThatLosesItsJournalWhileRunningAcknowledgesNothingUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee, unavailable := mesh.RegisterCommittee("eur"), []topology.NodeID{0, 1}
	mesh.KillNodes(unavailable...)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	anchorDirectory := mesh.GetAnchorDirectory(2)
	meshtest.RequireNoError(t, os.Rename(anchorDirectory, anchorDirectory+".moved"))
	mesh.RunCommand(exitHold, "verify", "--timeout", "1s", writeCertificate(t, meshtest.SignFirst(committee, 2)))
	mesh.WaitForStatus(func(status meshclient.NodeStatus) bool { return status.KnownStale }, 2)
	log, err := os.ReadFile(mesh.GetProcess(2).LogPath)
	if err == nil && !strings.Contains(string(log), "was deleted, moved or replaced") {
		err = errors.New("the log of node-2 does not name the cause")
	}
	meshtest.RequireNoError(t, err)

	mesh.StartNodes(unavailable...)
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
	mesh.KillNodes(3, 4)
	mesh.RequireConflictRefused(committee, 1)
}
