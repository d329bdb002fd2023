package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

func TestLostSegmentNeedsNoRetransmissionTimeoutWhileASiteIsDown(t *testing.T) {
	for name, getStream := range map[string]func(*connection) *stream{
		"request": func(c *connection) *stream { return &c.toServer },
		"vote":    func(c *connection) *stream { return &c.toClient },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				client, owners := s.addConnectedService(serviceConfig{}), s.getKeyOwners()
				client.addCut(cut{nodes: owners[4:]})
				for _, c := range client.connections {
					getStream(c).losesNextSegment = c.node == owners[0]
				}
				submitted := client.submitOnce(s.moveToUnusedRound(certificateX))
				s.runFor(retransmissionTimeout - time.Millisecond)
				if submitted.result == nil || !s.coverage[recoveredLostSegment] {
					reportViolation("progress", "the result after %v is %+v, expected a verdict after a fast retransmission", retransmissionTimeout, submitted.result)
				}
				s.requireReason(submitted, certificate.ReasonQuorumMet)
				client.removeCuts()
			})
		})
	}
}
