package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// The owners that lack a restore have not sealed its epochs, and may still form a majority.
func TestAlarmEndsOnlyWhenAllDecidingVotesReportARestore(t *testing.T) {
	for restoredCount, expected := range map[int]certificate.Reason{2: certificate.ReasonRollbackDetected, 3: certificate.ReasonQuorumMet} {
		h := newConnectedHarness(t)
		h.groups[0].audit.recordFailure(new(auditProgress))
		call := h.startCall(false, time.Minute)
		for index, to := range h.takeRequests()[:3] {
			vote := h.buildEndorsement(to)
			if index < restoredCount {
				vote.RestoreID = 1
			}
			h.reply(to, vote)
		}
		h.requireReason(call, expected)
	}
}
