package operations

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// committeeLoad submits consecutive rounds of one committee through one client.
// Unlike `qcmesh load`, it has no duration, so it covers every step on any machine.
type committeeLoad struct {
	acceptedCount atomic.Uint64
	// stopAndAudit requires that the mesh still has the mark of every acceptance.
	stopAndAudit func()
}

func startCommitteeLoad(t *testing.T, mesh *meshtest.Mesh, name string) *committeeLoad {
	t.Helper()
	committee, load := mesh.RegisterCommittee(name), &committeeLoad{}
	verifier, _ := mesh.OpenClient()
	running, stop := context.WithCancel(t.Context())
	var group errgroup.Group
	group.Go(func() error {
		for round := uint64(0); running.Err() == nil; round = load.acceptedCount.Add(1) {
			ctx, cancel := context.WithTimeout(t.Context(), meshtest.Timeout)
			result, err := verifier.Verify(ctx, meshtest.SignFirst(committee, round))
			cancel()
			if err != nil {
				return err
			}
			if result.Verdict != certificate.VerdictAccept {
				return fmt.Errorf("round %d of %q has result %+v, expected an acceptance", round, name, result)
			}
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	load.stopAndAudit = func() {
		stop()
		meshtest.RequireNoError(t, group.Wait())
		// After the seal a request creates no mark, so it cannot replace a lost one.
		mesh.RunCommand(exitSuccess, "registry", "apply",
			meshtest.WriteFile(t, "seal.jsonl", fmt.Sprintf(`{"seal": {"committee": %q, "epoch": 1}}`, name)))
		for round := range load.acceptedCount.Load() {
			signed := meshtest.SignFirst(committee, round)
			result, err := verifier.Verify(meshtest.NewContext(t), signed)
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, fmt.Sprint("possiblyAcceptedDigests of ", signed.Key), result.PossiblyAcceptedDigests, []certificate.Digest{signed.HeadDigest})
		}
	}
	load.waitForAcceptances(t)
	return load
}

func (l *committeeLoad) waitForAcceptances(t *testing.T) {
	t.Helper()
	expected := l.acceptedCount.Load() + 10
	meshtest.WaitUntil(t, func() error {
		if actual := l.acceptedCount.Load(); actual < expected {
			return fmt.Errorf("acceptedCount is %d, expected %d", actual, expected)
		}
		return nil
	})
}

func TestTopologyChangesAndRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	first := startCommitteeLoad(t, mesh, "before-activation")

	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	second := startCommitteeLoad(t, mesh, "after-activation")

	mesh.KillNodes(7)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-7", "--host", "127.0.0.2")
	mesh.StartNodes(7)
	second.waitForAcceptances(t)

	mesh.KillNodes(0, 1, 2)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-0", "--host", "127.0.0.3", "--without-quorum")
	mesh.StartNodes(0, 1, 2)
	mesh.RunCommand(exitSuccess, "topology", "drain", "0")
	first.waitForAcceptances(t)

	for _, id := range meshtest.ListOwners(0, 1) {
		mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", id.String())
		mesh.GetProcess(id).Stop()
		mesh.StartNodes(id)
	}
	first.stopAndAudit()
	second.stopAndAudit()
}
