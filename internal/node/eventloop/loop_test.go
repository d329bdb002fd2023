package eventloop

import (
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// slowSignatures takes longer than a failed verifier is normally kept.
type slowSignatures struct{}

func (slowSignatures) VerifyBatch([]signature.Check) { time.Sleep(reopenDelay + time.Second) }

// verdictChannel receives the zero verdict for a redirect.
type verdictChannel chan certificate.Verdict

func (c verdictChannel) Respond(result *certificate.Result) { c <- result.Verdict }

func (c verdictChannel) Redirect(topology.GroupID, time.Time) { c <- 0 }

func TestFailedVerifierAnswersItsRequestsBeforeItIsReplaced(t *testing.T) {
	t.Parallel()
	loop := startTestLoop(t, Config{Intake: intake.Config{Signatures: slowSignatures{}, WorkerCount: 2}})
	const requestCount = 16
	verdicts := make(verdictChannel, requestCount)
	loop.post(func() {
		for round := range uint64(requestCount) {
			loop.verifier.Coordinator.Verify(&intake.Request{Certificate: *meshtest.SignFirst(loop.committee, round), Responder: verdicts})
		}
		loop.workers.hasSeveralThreads, loop.workers.isLoadHigh = true, true // so that no batch runs on the loop
		loop.verifier.Fail(syscall.EIO)
	})
	for index := range requestCount {
		select {
		case verdict := <-verdicts:
			meshtest.RequireEqual(t, "verdict", verdict, certificate.VerdictHold)
		case <-loop.ctx.Done():
			t.Fatalf("%d of %d requests were answered", index, requestCount)
		}
	}
}
