package eventloop

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// slowSignatures takes longer than a failed verifier is normally kept.
type slowSignatures struct{}

func (slowSignatures) VerifyBatch([]signature.Check) { time.Sleep(reopenDelay + time.Second) }

// verdictChannel receives the zero verdict for a redirect.
type verdictChannel chan certificate.Verdict

func (c verdictChannel) Respond(result *certificate.Result) { c <- result.Verdict }

func (c verdictChannel) Redirect(topology.GroupID, time.Time) { c <- 0 }

// initFirstNode returns node 0 of a new mesh of one group.
func initFirstNode(t *testing.T, nodeCount int) (*config.Node, *meshdirectory.Mesh) {
	t.Helper()
	directory := t.TempDir()
	meshtest.RequireNoError(t, meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: nodeCount, Replicas: nodeCount, Mesh: meshdirectory.DefaultMesh, BasePort: 7000}))
	mesh, err := meshdirectory.LoadMesh(directory)
	meshtest.RequireNoError(t, err)
	node, err := config.Load(directory, 0)
	meshtest.RequireNoError(t, err)
	return node, mesh
}

// startSingleNode returns once the loop serves. The context ends with the test.
func startSingleNode(t *testing.T, archive host.Archive) (context.Context, *Loop, *meshdirectory.Mesh) {
	t.Helper()
	node, mesh := initFirstNode(t, 1)
	ctx, loop := runSingleNode(t, node, archive)
	return ctx, loop, mesh
}

func runSingleNode(t *testing.T, node *config.Node, archive host.Archive) (context.Context, *Loop) {
	t.Helper()
	// A single node has no peers, so the loop opens no connection.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 20*time.Second)
	t.Cleanup(cancel)
	loop, err := New(ctx, Config{Node: node, FileSystem: storage.OSFS{}, Archive: archive, Logger: slog.New(slog.DiscardHandler), Coordinator: coordinator.Config{Signatures: slowSignatures{}, WorkerCount: 2}})
	meshtest.RequireNoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- loop.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		meshtest.RequireNoError(t, <-stopped)
		loop.Close()
	})

	for isServing := false; !isServing; {
		isServing, err = Call(ctx, loop, func(v *protocol.Verifier, done func(bool, error)) { done(v.Replica.IsServing(), nil) })
		meshtest.RequireNoError(t, err)
	}
	return ctx, loop
}

func TestFailedVerifierAnswersItsRequestsBeforeItIsReplaced(t *testing.T) {
	ctx, loop, mesh := startSingleNode(t, discardingArchive{})
	committee := demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	_, err := Call(ctx, loop, func(v *protocol.Verifier, done func(any, error)) {
		v.Log.ApplyUpdate(mesh.Authority.Sign(committee.BuildUpdate()), func(err error) { done(nil, err) })
	})
	meshtest.RequireNoError(t, err)

	const requestCount = 16
	verdicts := make(verdictChannel, requestCount)
	loop.post(func() {
		for round := range uint64(requestCount) {
			loop.verifier.Coordinator.Verify(&coordinator.Request{Certificate: *meshtest.SignFirst(committee, round), Responder: verdicts})
		}
		loop.workers.hasSeveralThreads, loop.workers.isLoadHigh = true, true // so that no batch runs on the loop
		loop.verifier.Fail(syscall.EIO)
	})
	for index := range requestCount {
		select {
		case verdict := <-verdicts:
			meshtest.RequireEqual(t, "verdict", verdict, certificate.VerdictHold)
		case <-ctx.Done():
			t.Fatalf("%d of %d requests were answered", index, requestCount)
		}
	}
}

type discardingArchive struct{}

func (discardingArchive) SaveEntry(*registry.Entry) error { return nil }
