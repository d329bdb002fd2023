package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

func TestDisruptionMarkerStopsAResumedProcessBeforeItVotes(t *testing.T) {
	runResumeScenario(t, 1, changedDisruptionMarker, func(*scenario, *process) {})
}

func TestLiveMigrationOfAWholeGroupNeedsNoRestore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.decideAll(certificateX)
		for _, n := range s.nodes {
			n.getProcess().migrateMachine()
		}
		s.waitForRecovery(s.nodes...)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
	})
}

// migrateMachine changes the disruption marker, and loses nothing.
func (p *process) migrateMachine() {
	p.resumeCount++
	p.disk.machine.disruptionMarker++
	p.runEvent(func() {})
}
