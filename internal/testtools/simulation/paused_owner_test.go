package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// A, B and C accept X. The whole machine of C reverts, with its declared journal, and only its clocks show a pause.
func TestPausedOwnerOfFiveDoesNotCountItself(t *testing.T) {
	for name, reopensStore := range map[string]bool{"running store": false, "reopened store": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				reverted := s.nodes[2]
				snapshot := s.takeIdleSnapshots(reverted)[0]
				s.acceptAt(s.nodes[:3]...)
				s.isolateNodes(s.nodes[:2]...)
				snapshot.resumeProcess(resumption{hasSignal: true})
				if p := snapshot.process; reopensStore {
					reverted.crash()
					p.verifier.Fail(errInjected)
					reverted.disks[0].memoryAnchor = p.verifier.Recovery.GetMemoryAnchor()
					reverted.start()
				}
				s.requireNoSecondDigest(s.nodes[2:]...)
				s.requireTrust(quorum.Unvouched, reverted)
				s.repairMesh()
				s.expectRefusalOfY(reverted.getProcess())
			})
		})
	}
}
