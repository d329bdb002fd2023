package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// Two harnesses with one seed are a process before and after its return to a memory snapshot.
func TestRevertedCollectorCountsNoVoteOnAnotherCertificate(t *testing.T) {
	original, reverted := newConnectedHarness(t), newConnectedHarness(t)
	first := original.startCall(false, time.Minute)
	conflict := *first.Certificate
	conflict.HeadDigest[0]++
	call := &testCall{Call: Call{Certificate: &conflict, Deadline: reverted.clock.Now().Add(time.Minute)}}
	call.Done = func(*certificate.Result, error) { call.isDone = true }
	reverted.Start(&call.Call)
	requests, delayed := reverted.takeRequests(), original.takeRequests()
	for index, to := range requests {
		reverted.reply(to, original.buildEndorsement(delayed[index]))
	}
	require.Equal(t, "isDone after the votes on the other digest", call.isDone, false)
	reverted.endorse(requests, clientwire.LoadNormal)
	reverted.requireReason(call, certificate.ReasonQuorumMet)
}

// The delayed votes may precede a quarantine that the later call must see.
func TestRevertedCollectorCountsNoVoteOnAnEarlierCallForTheSameCertificate(t *testing.T) {
	original, reverted := newConnectedHarness(t), newConnectedHarness(t)
	original.startCall(false, time.Minute)
	reverted.advanceTime(time.Microsecond)
	call := reverted.startCall(false, time.Minute)
	requests, delayed := reverted.takeRequests(), original.takeRequests()
	for index, to := range requests {
		reverted.reply(to, original.buildEndorsement(delayed[index]))
	}
	require.Equal(t, "isDone after the votes on the forgotten call", call.isDone, false)
	reverted.endorse(requests, clientwire.LoadNormal)
	reverted.requireReason(call, certificate.ReasonQuorumMet)
}
