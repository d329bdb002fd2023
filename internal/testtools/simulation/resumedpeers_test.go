package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Only the first owner learns of its snapshot. Its peers stay active without the acceptance.
func TestResumedNodeDoesNotRecoverFromResumedPeers(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners, x := s.getOwners(1), s.moveToGroup(certificateX, 1)
		snapshots := s.takeIdleSnapshots(owners...)
		s.decideAll(x)
		s.runFor(2 * witnessDelay)
		s.takeIdleSnapshots(owners...)
		warnings := s.dropPackets(hasType[*wire.WitnessReply], matchReceiver(owners[1:]...))
		for _, snapshot := range snapshots {
			snapshot.resumeProcess(noLocalEvidence)
		}
		s.waitForResumeError(snapshots[0].process)
		s.runFor(3 * longWait)
		if owners[0].findVoter() != nil {
			reportViolation("P5", "%s recovered from peers that were resumed with it", owners[0].id)
		}
		s.network.removeFilter(warnings)
		s.requireHold(owners, x)
		s.restoreGroup(1)
	})
}
