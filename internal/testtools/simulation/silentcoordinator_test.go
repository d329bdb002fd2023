package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// The endorsements of X reach their coordinator only after it was reverted, and has sent a merge of Y in the same state.
func TestSilentCoordinatorCountsNoReplyToAForgottenMerge(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		coordinator := s.nodes[0]
		snapshot := s.takeIdleSnapshots(coordinator)[0]
		s.dropPackets(hasType[*wire.Report])
		endorsements := s.holdPackets(hasType[*wire.MergeReply], matchReceiver(coordinator))
		coordinator.getProcess().submit(certificateX)
		s.expectVerdict(s.nodes[1].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.runFor(shortWait)
		snapshot.resumeProcess(resumption{})
		lostMerges := s.dropPackets(hasType[*wire.Merge])
		second := coordinator.getProcess().submit(certificateY)
		s.runFor(shortWait)
		s.releasePackets(endorsements)
		s.network.removeFilter(lostMerges)
		s.expectVerdict(second, certificate.VerdictRefuse)
		coordinator.restartProcess() // A process does not count as settled while its revert is unnoticed.
	})
}
