package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// Without the registry group, no proof is stored. A second one arrives while a request waits for the first.
func TestSecondProofDoesNotExtendTheWaitForEvidence(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond} {
		for signerCount, expected := range map[int]certificate.Reason{7: certificate.ReasonEvidencePending, 11: certificate.ReasonQuorumMet} {
			t.Run(fmt.Sprint(signerCount, " signers, second proof after ", delay), func(t *testing.T) {
				runScenario(t, 5, 2, func(s *scenario) {
					client, owner := s.addService(serviceConfig{}), s.getOwners(1)[0].getProcess()
					first := s.moveToGroup(certificateX, 1)
					s.requireReason(client.submit(first), certificate.ReasonQuorumMet)
					for _, n := range s.getOwners(0) {
						n.crash()
					}
					second := s.moveToGroup(first, 1)
					second.valid = selectSigners(1, signerCount)
					s.checker.equivocators |= selectSigners(1, 2)
					owner.submitProofs(s.declareEquivocation(1))
					s.runFor(shortWait)
					c := client.submitOnce(second)
					s.runFor(delay)
					owner.submitProofs(s.declareEquivocation(2))
					s.requireReason(c, expected)
				})
			})
		}
	}
}
