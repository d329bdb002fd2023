package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// The first owner to notice its snapshot restarts while the others, which are as stale, are still active.
func TestResumedOwnerDoesNotRecoverFromPeersThatHaveNotNoticed(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners, x := s.getOwners(1), s.moveToGroup(certificateX, 1)
		snapshots := s.takeIdleSnapshots(owners...)
		s.decideAll(x)
		s.runFor(witnessDelay)
		s.takeIdleSnapshots(owners...)
		warnings := s.dropPackets(hasType[*wire.WitnessReply], matchReceiver(owners[1:]...))
		for _, snapshot := range snapshots {
			snapshot.resumeProcess(resumption{})
		}
		s.waitForResumeError(snapshots[0].process)
		s.runFor(witnessDelay)
		s.network.removeFilter(warnings)
		for _, snapshot := range snapshots[1:] {
			s.waitForResumeError(snapshot.process)
		}
		s.runFor(longWait)
		s.requireHold(owners, x)
		s.restoreGroup(1)
	})
}
