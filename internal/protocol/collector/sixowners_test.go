package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func (h *harness) buildRefusal(to request) *clientwire.Vote {
	vote := h.buildEndorsement(to)
	vote.Verdict, vote.Reason, vote.Counted = certificate.VerdictRefuse, certificate.ReasonBelowThreshold, 0
	vote.Signers = codec.Append(nil, &clientwire.SignerList{{Status: certificate.SignerStatusInvalidSignature}})
	return vote
}

// Each owner endorses, refuses or is silent, and repeats that whenever it is asked.
func TestOnlyFourEqualVotesOfSixAreAVerdict(t *testing.T) {
	const replicas, majority = 6, 4
	for endorsing := range bitset.Only(replicas) {
		for refusing := range bitset.Only(replicas) {
			if endorsing&refusing != 0 {
				continue
			}
			h := connectHarness(t, replicas)
			call := h.startCall(false, time.Minute)
			for !call.isDone {
				for _, to := range selectRequests[*clientwire.VoteRequest](h.takeRequests()) {
					if slot := int(to.link.Node); endorsing.Has(slot) {
						h.reply(to, h.buildEndorsement(to))
					} else if refusing.Has(slot) {
						h.reply(to, h.buildRefusal(to))
					}
				}
				h.advanceTime(10 * time.Millisecond)
			}
			switch {
			case endorsing.Count() >= majority:
				h.requireReason(call, certificate.ReasonQuorumMet)
			case refusing.Count() >= majority:
				h.requireReason(call, certificate.ReasonBelowThreshold)
			case endorsing|refusing != 0:
				h.requireReason(call, certificate.ReasonNoMajority)
			}
		}
	}
}

func TestEvenSplitIsRepairedWithTheLongerRegistryLog(t *testing.T) {
	h := connectHarness(t, 6)
	call := h.startCall(false, time.Minute)
	refuse := func(requests []request) {
		for _, to := range requests {
			vote := h.buildRefusal(to)
			vote.Checkpoint.Size = 1
			h.reply(to, vote)
		}
	}
	requests := h.takeRequests()
	h.endorse(requests[:3], clientwire.LoadNormal)
	refuse(requests[3:])
	require.Equal(t, "isDone after three votes for each verdict", call.isDone, false)
	repeated := h.takeRequests()
	require.Equal(t, "the owners that are asked again", len(repeated), 3)
	require.Equal(t, "Repair.RegistrySize", repeated[0].message.(*clientwire.VoteRequest).Repair.RegistrySize, 1)
	refuse(repeated[:1])
	h.requireReason(call, certificate.ReasonBelowThreshold)
}
