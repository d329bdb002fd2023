package verdicts

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// startCallers repeats call on callerCount goroutines. The returned function
// stops them and waits for their open calls.
func startCallers(callerCount int, call func()) (stopCallers func()) {
	var isStopped atomic.Bool
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(50 * time.Millisecond) {
				call()
			}
		})
	}
	return func() {
		isStopped.Store(true)
		callers.Wait()
	}
}

func TestIsolatedNodeDoesNotReportARegisteredEpochAsUnknown(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	mesh.KillNodes(4)
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(0, 1, 2, 3)
	meshtest.RequireNoError(t, mesh.Start(4))
	mesh.requireHold(4, meshtest.SignFirst(committee, 1), certificate.ReasonNoMajority)
}

func TestUnregisteredEpochsLeaveCapacityForOtherRegistryRequests(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	mesh.KillNodes(0, 1, 2) // each lookup now stays open until its timeout
	unregistered := meshtest.SignFirst(demo.NewCommittee("local", "eur"), 1)
	var isShed atomic.Bool
	defer startCallers(1200, func() {
		if result, err := mesh.client.VerifyAt(t.Context(), mesh.endpoints[4], unregistered); err == nil && result.Reason == certificate.ReasonOverloaded {
			isShed.Store(true)
		}
	})()
	meshtest.WaitUntil(t, func() error {
		wasShed := isShed.Load()
		_, err := mesh.getService(4).ListEvidence(t.Context(), &qcmeshv1.ListEvidenceRequest{})
		requireCode(t, err, connect.CodeUnavailable, "timed out waiting for a majority")
		if !wasShed {
			return fmt.Errorf("no request was held for reason %s", certificate.ReasonOverloaded)
		}
		return nil
	})
}

func TestRequestsAreAnsweredWhileAFailedDiskIsReopened(t *testing.T) {
	t.Parallel()
	mesh, fileSystem := startMesh(t, 5), &failingFS{errno: syscall.EIO}
	committee := mesh.RegisterCommittee("eur")
	mesh.restartInProcess(2, fileSystem)
	fileSystem.isFailing.Store(true)
	mesh.requireDecision(2, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)
	mesh.waitForStatus(2, false, syscall.EIO.Error())

	unregistered := meshtest.SignFirst(demo.NewCommittee("local", "usd"), 1)
	defer startCallers(1, func() {
		if _, err := mesh.client.VerifyAt(t.Context(), mesh.endpoints[2], unregistered); err != nil {
			t.Errorf("node-2 did not answer: %v", err)
		}
	})()
	fileSystem.isFailing.Store(false)
	mesh.waitForStatus(2, true, "")
}
