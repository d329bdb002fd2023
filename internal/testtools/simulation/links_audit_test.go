package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// A cut hides the resets, so the re-check starts on links that look as they did at its acceptance.
func TestRecheckAuditsBeforeItUsesANewLink(t *testing.T) {
	for name, configure := range map[string]func(*service){
		"after a reset":       func(*service) {},
		"after a replacement": func(client *service) { client.maxRetransmissionTimeout = 2 * time.Minute },
		"in coordinated mode": func(client *service) { client.collector.IsCoordinated = true },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				client := s.addConnectedService(serviceConfig{})
				backup := s.backUpMesh()
				lost := s.moveToUnusedRound(certificateX)
				s.requireReason(client.submit(lost), certificate.ReasonQuorumMet)
				s.runFor(shortWait)
				client.addCut(cut{nodes: s.nodes})
				for _, c := range client.connections {
					c.push(&c.toServer, func() {}) // starts TCP's backoff
				}
				s.rollBackMesh(backup, s.nodes...)
				s.runFor(30 * time.Second)
				configure(client)
				client.removeCuts()
				s.requireAlarm(client, lost)
			})
		})
	}
}

// The first audit reply that confirms every fact ends the audit, so only the half-filled disk may answer here.
func TestHalfFilledDiskAloneConfirmsAnAudit(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		refilled, client := s.nodes[0], s.addConnectedService(serviceConfig{})
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
		s.startRefill(refilled, emptyImage)
		s.dropPackets(isCopyReply, matchSender(refilled))
		s.restartTogether(s.nodes...)
		s.runFor(longWait)
		s.requirePhase(refilled, "catching up")

		client.addCut(cut{nodes: s.nodes[3:]})
		submitted := client.submitOnce(s.moveToUnusedRound(certificateX))
		for start := s.now; !s.coverage[auditedGroup]; s.runFor(10 * time.Microsecond) {
			if s.now-start > longWait {
				t.Fatal("the client sent no audit, so the scenario did not reach its situation")
			}
		}
		client.addCut(cut{nodes: s.nodes[1:3]})
		s.requireReason(submitted, certificate.ReasonQuorumMet)
	})
}
