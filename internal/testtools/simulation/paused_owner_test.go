package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// A, B and C accept X. The whole machine of C reverts, with its declared journal, and only its clocks show a pause.
func TestPausedOwnerOfFiveDoesNotCountItself(t *testing.T) {
	for name, continueFaults := range map[string]func(s *scenario, partition *filter){
		"no further fault": func(*scenario, *filter) {},
		// The store fails before its first write after the pause.
		"reopened store": func(s *scenario, _ *filter) {
			reverted := s.nodes[2]
			p := reverted.getProcess()
			reverted.crash()
			p.verifier.Fail(errInjected)
			reverted.disks[0].memoryAnchor = p.verifier.Recovery.GetMemoryAnchor()
			reverted.start()
		},
		"its restart": func(s *scenario, _ *filter) {
			s.runFor(shortWait)
			s.nodes[2].restartProcess()
		},
		"an empty peer": func(s *scenario, partition *filter) {
			s.isolateNodes(s.nodes[0])
			s.nodes[1].restartFrom(emptyImage)
			s.network.removeFilter(partition)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				reverted := s.nodes[2]
				snapshot := s.takeIdleSnapshots(reverted)[0]
				s.acceptAt(s.nodes[:3]...)
				partition := s.isolateNodes(s.nodes[:2]...)
				snapshot.resumeProcess(resumption{hasSignal: true})
				continueFaults(s, partition)
				s.requireNoSecondDigest(s.nodes[2:]...)
				s.requireTrust(quorum.Unvouched, reverted)
				s.repairMesh()
				s.expectRefusalOfY(reverted.getProcess())
			})
		})
	}
}
