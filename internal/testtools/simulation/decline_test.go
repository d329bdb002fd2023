package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// submitBacklog sends certificates faster than slow workers check them, and calls atPeak midway.
// No call may need a retry.
func (s *scenario) submitBacklog(bulk *service, atPeak func()) {
	const callCount = 120
	normalDelay := s.maxOffloadDelay
	s.maxOffloadDelay = 40 * time.Millisecond
	var calls []*call
	next := certificateX
	for index := range callCount {
		if index == callCount/2 {
			atPeak()
		}
		next = s.moveToUnusedRound(next)
		calls = append(calls, bulk.submitOnce(next))
		s.runFor(time.Millisecond)
	}
	for _, c := range calls {
		s.requireReason(c, certificate.ReasonQuorumMet)
	}
	s.maxOffloadDelay = normalDelay
	if !s.coverage[declinedVote] {
		s.t.Error("no owner declined a request, so the scenario did not reach its situation")
	}
}

func TestSaturatedGroupDecidesAndCopiesTheDeclinedRecords(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.submitBacklog(s.addConnectedService(serviceConfig{}), func() {})
	})
}

func TestSaturatedGroupDecidesWhenTwoOwnersStop(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.submitBacklog(s.addConnectedService(serviceConfig{}), func() {
			for _, owner := range s.getKeyOwners()[3:] {
				owner.getProcess().pause(3 * longWait)
			}
		})
	})
}
