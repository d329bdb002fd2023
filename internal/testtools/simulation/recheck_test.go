package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

func TestRecheckInSupersededEpochReachesEveryOwner(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		acceptLater := func() {
			s.runFor(2 * time.Second)
			s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		}
		expectRecheck := func(isExpected bool, owners ...*node) {
			for _, owner := range owners {
				if isRecorded := s.checker.loadDurableRecord(owner.current, scenarioKey).RecheckUnixMilli != 0; isRecorded != isExpected {
					reportViolation("retention", "%s has recorded a re-check: %t, expected %t", owner.id, isRecorded, isExpected)
				}
			}
		}
		acceptLater()
		expectRecheck(false, s.nodes...)

		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1))
		s.runFor(longWait)
		s.isolateNodes(s.nodes[3:]...)
		acceptLater()
		expectRecheck(true, s.nodes[:3]...)
		s.nodes[0].restartFrom(emptyImage)
		s.repairMesh()
		expectRecheck(true, s.nodes...)
	})
}

func TestRecheckIsRecordedBeforeTheSuccessorIsKnown(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for range 2 {
			s.runFor(2 * time.Second)
			s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		}
		s.runFor(longWait)
		for _, owner := range s.nodes {
			if s.checker.loadDurableRecord(owner.current, scenarioKey).RecheckUnixMilli == 0 {
				reportViolation("retention", "%s has recorded no re-check in the highest epoch of its log, expected one", owner.id)
			}
		}
	})
}
