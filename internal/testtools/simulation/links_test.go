package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

func (s *scenario) requireAcceptanceWithin(client *service, round uint64, timeout time.Duration) {
	next := certificateX
	next.key.Round = round
	submitted := client.submit(next)
	if s.runFor(timeout); len(client.openCalls) > 0 {
		reportViolation("progress", "%s is undecided after %v", next, timeout)
	}
	s.requireReason(submitted, certificate.ReasonQuorumMet)
}

func TestSecondCutAfterAHealDelaysNoCall(t *testing.T) {
	for _, duration := range []time.Duration{5 * time.Second, 40 * time.Second, 180 * time.Second} {
		for maxBackoff, timeout := range map[time.Duration]time.Duration{time.Second: shortWait, 2 * time.Minute: 3 * shortWait} {
			t.Run(duration.String()+"/"+maxBackoff.String(), func(t *testing.T) {
				runScenario(t, 5, 1, func(s *scenario) {
					client := s.addConnectedService(serviceConfig{})
					client.maxRetransmissionTimeout = maxBackoff
					connections := client.connections
					client.addCut(cut{nodes: s.nodes[:2]})
					for round := range uint64(5) {
						s.requireAcceptanceWithin(client, 100+round, shortWait)
						s.runFor(duration / 5)
					}
					for _, c := range connections {
						if c.isClosed {
							reportViolation("progress", "the cut closed the connection to %s", c.link.Node)
						}
					}
					client.removeCuts()
					s.runFor(2 * time.Second)
					client.addCut(cut{nodes: s.nodes[2:4]})
					s.requireAcceptanceWithin(client, 200, timeout)
				})
			})
		}
	}
}

func TestSlowHandshakesReachOnlyAMajorityAtFirst(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		client.handshakeDuration = time.Second
		for _, c := range client.connections {
			client.runEvent(func() { c.closeWithError(errConnectionReset) })
		}
		s.runFor(longWait) // the backoff after the resets ends
		for index, expectedCount := range []int{3, 5} {
			s.requireAcceptanceWithin(client, uint64(100+index), client.handshakeDuration+shortWait)
			if count := len(client.connections); count != expectedCount {
				reportViolation("progress", "call %d left %d connections, expected %d", index, count, expectedCount)
			}
			s.runFor(20 * time.Second)
		}
	})
}

func TestNewClientReachesEveryGroupWithFewDescriptors(t *testing.T) {
	runScenario(t, 5, 4, func(s *scenario) {
		const maxLinks = 13
		client := s.addService(serviceConfig{})
		client.collector.DescriptorLimit = 2 * maxLinks
		for round := range uint64(40) {
			s.requireAcceptanceWithin(client, 100+round, 2*shortWait)
			s.runFor(shortWait)
			if count := len(client.connections); count > maxLinks {
				reportViolation("the client's contract", "%d connections are open, expected at most %d", count, maxLinks)
			}
		}
	})
}
