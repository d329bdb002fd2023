package simulation

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// The forgery needs no signer's key. Without it, the group accepts the new key: see TestRefillingOwnerVotesOnNewKeysAfterItsSourcesFail.
func TestForgeryWithAnEnormousRoundHoldsNoKeyDuringARefill(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		s.dateEpoch()
		for index := range uint64(12) { // more than a peer lists separately
			s.submitPrecheckedAt(forgeSubmission(buildXAt(math.MaxUint64-index<<32)), s.nodes...)
		}
		s.refillAndLoseSources(s.nodes[0])
		s.requireReason(s.submitTo(buildXAt(1<<20), s.nodes...), certificate.ReasonQuorumMet)
	})
}

// refillAndLoseSources leaves a majority that includes refilling, whose copy never ends.
func (s *scenario) refillAndLoseSources(refilling *node) {
	s.stallCopies(refilling)
	refilling.restartFrom(emptyImage)
	s.waitForEarlyVotes(refilling)
	for _, n := range s.nodes[s.layout.Majority():] {
		n.crash()
	}
	s.runFor(5 * longWait)
}

// The forged key and those below it are new. In the second case the forgeries also surround an authentic, enormous round.
func TestForgeryAboveTheLatestRoundHoldsNoKeyDuringARefill(t *testing.T) {
	const latestRound, enormousRound = 6000, 1 << 60
	for _, hasEnormousRound := range []bool{false, true} {
		runInGroupsOfFiveAndSix(t, func(s *scenario) {
			for _, round := range []uint64{latestRound / 2, latestRound} {
				s.requireReason(s.submitTo(buildXAt(round), s.nodes...), certificate.ReasonQuorumMet)
			}
			s.storeUnverifiedAt(forgeSubmission(buildXAt(latestRound+30)), s.nodes...)
			if hasEnormousRound {
				s.requireReason(s.submitTo(buildXAt(enormousRound), s.nodes...), certificate.ReasonQuorumMet)
				for index := range uint64(9) {
					s.storeUnverifiedAt(forgeSubmission(buildXAt(enormousRound-1-index<<32)), s.nodes...)
				}
			}
			s.refillAndLoseSources(s.nodes[0])
			for _, round := range []uint64{latestRound + 1, latestRound + 30} {
				s.requireReason(s.submitTo(buildXAt(round), s.nodes...), certificate.ReasonQuorumMet)
			}
			s.requireReason(s.submitTo(buildXAt(latestRound), s.nodes...), certificate.ReasonNoMajority)
		})
	}
}

// The epoch's highest records are a forgery and, below it, an unverified record of an accepted certificate.
func TestUnverifiedAcceptanceBelowAForgeryGetsNoEarlyVote(t *testing.T) {
	const acceptedRound = 6000
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		s.storeUnverifiedAt(buildXAt(acceptedRound), s.nodes...)
		s.storeUnverifiedAt(forgeSubmission(buildXAt(acceptedRound+1)), s.nodes...)
		s.refillAndLoseSources(s.nodes[0])
		key := storage.Key{Space: s.checker.findEpoch(scenarioKey).ID, Round: acceptedRound}
		if p := s.nodes[0].getProcess(); p.verifier.Replica.Keys.IsServingKey(key) {
			reportViolation("P5", "%s votes on round %d without the mark of its accepted digest", p, acceptedRound)
		}
		s.requireReason(s.submitTo(buildXAt(acceptedRound), s.nodes...), certificate.ReasonNoMajority)
	})
}
