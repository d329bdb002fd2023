package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestLateReservationOfCrashedStartFencesNobody(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n := s.nodes[0]
		backup, late := n.current.image, s.holdPackets(hasType[*wire.Reserve])
		for range 8 {
			n.restartProcess()
			s.runFor(shortWait)
		}
		late.matches = func(*packet) bool { return false }
		n.restartFrom(backup)
		s.waitForRecovery(n)
		s.expectUndisturbed(listProcesses(s.nodes), func() { s.releasePackets(late) })
	})
}
