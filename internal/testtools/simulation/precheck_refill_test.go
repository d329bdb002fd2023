package simulation

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// The forgery needs no signer's key. Without it, the group accepts the new key: see TestRefillingOwnerVotesOnNewKeysAfterItsSourcesFail.
func TestForgeryWithAnEnormousRoundHoldsNoKeyDuringARefill(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		refilling := s.nodes[0]
		s.dateEpoch()
		for index := range uint64(12) { // more than a peer lists separately
			s.submitPrecheckedAt(forgeSubmission(buildXAt(math.MaxUint64-index<<32)), s.nodes...)
		}
		s.stallCopies(refilling)
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		for _, n := range s.nodes[s.layout.Majority():] {
			n.crash()
		}
		s.runFor(5 * longWait)
		s.requireReason(s.submitTo(buildXAt(1<<20), s.nodes...), certificate.ReasonQuorumMet)
	})
}
