package simulation

import "testing"

func TestRehearsedCopyChangesNoRunningNode(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		size := s.checker.log.Size()
		s.expectUndisturbed(listProcesses(s.nodes), func() { s.nodes[4].startStray(s.nodes[4].current.image).addRehearsal() })
		s.expectLogSize(s.nodes[0], size)
	})
}

func TestRehearsedCopySetsNoRecoveringStoreAside(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		copied := s.nodes[4]
		backup := copied.current.image
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1))
		s.runFor(longWait)
		copied.crash()
		for _, n := range s.nodes[:4] {
			n.restartProcess()
		}
		copied.startStray(backup).addRehearsal()
		s.runFor(3 * longWait)
		if s.coverage[obsoleteDisk] {
			t.Error("a store was set aside")
		}
	})
}
