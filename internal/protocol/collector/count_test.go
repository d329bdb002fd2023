package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// An owner that knows of evidence does not check the signer's signatures, so it gives the
// status to the first one. Another owner gives it to the first valid one.
func TestRepeatedSignerHasOneStatusWhicheverPositionsTheOwnersChose(t *testing.T) {
	const (
		duplicate   = certificate.SignerStatusDuplicate
		pending     = certificate.SignerStatusEvidencePending
		quarantined = certificate.SignerStatusQuarantined
	)
	for _, secondStatus := range []certificate.SignerStatus{pending, quarantined} {
		h := newConnectedHarness(t)
		call := h.startCall(false, time.Minute)
		call.Certificate.Signatures = []certificate.Signature{{PublicKey: certificate.PublicKey{1}}, {PublicKey: certificate.PublicKey{1}}, {}}
		for index, to := range h.takeRequests()[:3] {
			vote := h.buildEndorsement(to)
			signers := clientwire.SignerList{{Status: quarantined}, {Status: duplicate}, {Status: certificate.SignerStatusCounted}}
			vote.Counted, vote.Quarantined = 0b100, 0b001
			if index == 0 {
				signers[0].Status, signers[1].Status = duplicate, secondStatus
				vote.Checkpoint.Size, vote.Quarantined = 1, 0
				if secondStatus == quarantined {
					vote.Quarantined = 0b010
				}
			}
			vote.Signers = codec.Append(nil, &signers)
			h.reply(to, vote)
		}
		h.requireReason(call, certificate.ReasonQuorumMet)
		var statuses []certificate.SignerStatus
		for _, signer := range call.result.Signers {
			statuses = append(statuses, signer.Status)
		}
		require.Equal(t, "statuses", statuses, []certificate.SignerStatus{duplicate, quarantined, certificate.SignerStatusCounted})
	}
}
