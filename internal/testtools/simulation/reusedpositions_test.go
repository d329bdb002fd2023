package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// The reverted owner's log outgrows every report before one arrives, so only the peers' cursors show the lost part.
func TestPeersCopyTheRecordsAtPositionsThatASilentRevertReused(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				reverted, next := s.nodes[0], certificateX
				snapshot := s.takeIdleSnapshots(reverted)[0]
				s.decideAll(next)
				s.runFor(3 * longWait)
				lostEnd, partition := reverted.current.end, s.isolateNodes(reverted)
				snapshot.resumeProcess(resumption{})
				for reverted.current.end <= 2*lostEnd {
					next.key.Round++
					s.waitForResult(reverted.getProcess().submit(next))
				}
				if isRestarted {
					s.dropPackets(hasType[*wire.Report], matchSender(reverted))
					reverted.restartProcess()
				}
				s.network.removeFilter(partition)
				s.runFor(3 * longWait)
			})
		})
	}
}

// No report reveals the revert, and the reverted owner's log never again reaches the end in its fence reply.
func TestScanBeyondTheEndOfTheLogRevealsASilentRevert(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		reverted, recovering := s.nodes[0], s.nodes[1]
		snapshot := s.takeIdleSnapshots(reverted)[0]
		s.dropPackets(hasType[*wire.Report], matchSender(reverted))
		s.nodes[4].crash()
		for s.nodes[5].crash(); reverted.current.end < 2*snapshot.disk.end; {
			s.decideAll(s.moveToUnusedRound(certificateX))
		}
		scans := s.holdPackets(hasType[*wire.Scan], matchSender(recovering), matchReceiver(reverted))
		recovering.restartProcess()
		s.waitUntilHeld(scans)
		snapshot.resumeProcess(resumption{})
		s.dropPackets(hasType[*wire.Scan], matchSender(reverted))
		s.network.removeFilter(scans)
		s.nodes[4].start() // Each later attempt needs the reverted owner, and keeps the end of the first.
		s.waitForRecovery(recovering)
	})
}
