package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// Each client is new, so that its first lookup may reach a liar. liars.checkResult is the assertion.
func TestLiarsCannotMakeAClientAcceptAForgery(t *testing.T) {
	for _, replicas := range []int{3, 5, 6, 7} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			runScenario(t, replicas, 2, func(s *scenario) {
				forgery := submission{key: scenarioKey, digest: certificateX.digest, valid: selectSigners(1, 6), forged: selectSigners(7, 11)}
				for lies := falseVotes; lies < 2*damagedFrames; lies += 2 * falseVotes {
					s.addLiars(lies)
					client := s.addService(serviceConfig{learnsReplicas: s.drawBool(0.7)})
					forgery.key.Round++
					authentic := submission{key: forgery.key, digest: forgery.digest, valid: certificateX.valid}
					s.waitForResult(client.submit(forgery))
					s.waitForResult(client.submitOnce(authentic))
				}
			})
		})
	}
}

func TestLyingVotersBlockNothing(t *testing.T) {
	for name, lies := range map[string]lie{"votes": falseVotes, "vectors": falseVectors, "proofs": falseProofs} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				client := s.addConnectedService(serviceConfig{})
				s.addLiars(lies)
				for range 20 {
					next := s.moveToUnusedRound(certificateX)
					if s.drawBool(0.5) {
						s.requireReason(client.submitOnce(next), certificate.ReasonQuorumMet)
					} else {
						next.valid, next.forged = selectSigners(1, 6), selectSigners(7, 7)
						s.requireReason(client.submitOnce(next), certificate.ReasonBelowThreshold)
					}
				}
			})
		})
	}
}

func TestDamagedRepliesNeverStopAClient(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		s.addLiars(damagedFrames)
		for range 300 {
			s.requireReason(client.submit(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
		}
	})
}
