package simulation

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// runExpectedFailure runs a scenario that is outside the fault model of docs/guarantees.md.
func runExpectedFailure(t *testing.T, config meshConfig, expectedProperty string, script func(*scenario)) {
	t.Parallel()
	s := &scenario{newMesh(config, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	err := catchViolation(func() {
		s.waitUntilSettled()
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch))
		s.runFor(longWait)
		script(s)
	})
	if actual, isViolation := errors.AsType[*violation](err); !isViolation || actual.property != expectedProperty {
		t.Fatalf("the result is %v, expected %s to be broken; if that is fixed, update docs/guarantees.md", err, expectedProperty)
	}
}

// The whole virtual machine returns, with its clocks and its page cache.
func TestLimitOneSilentOwnerOfFiveGivesASecondDigest(t *testing.T) {
	runExpectedFailure(t, meshConfig{replicas: 5, groupCount: 1}, "P1", func(s *scenario) {
		snapshot := s.takeIdleSnapshots(s.nodes[2])[0]
		s.acceptAt(s.nodes[:3]...)
		s.isolateNodes(s.nodes[:2]...)
		snapshot.resumeProcess(resumption{keepsAnchor: true})
		s.expectVerdict(s.nodes[3].getProcess().submit(certificateY), certificate.VerdictAccept)
	})
}

func TestLimitTwoFalseDeclarationsOfSixLoseAnAcceptance(t *testing.T) {
	runExpectedFailure(t, meshConfig{replicas: 6, groupCount: 1}, "mark durability", func(s *scenario) {
		backups := collectImages(s.nodes[:2])
		s.acceptAt(s.nodes[:4]...)
		s.crashAllNodes()
		revertMachines(s.nodes[:2], backups)
		startNodes(s.nodes[4:]...)
		s.runFor(maxOutageDuration)
	})
}

// A group of two refills a disk only from its active owner.
func TestLimitGroupOfTwoHoldsAfterAColdStartWithAnOldDisk(t *testing.T) {
	runScenario(t, 2, 1, func(s *scenario) {
		backup := s.nodes[0].current.image
		s.decideAll(certificateX)
		s.crashAllNodes()
		s.nodes[0].replaceData(backup)
		s.startAllNodes()
		s.requireHold(s.nodes, certificateY)
		s.restoreGroup(0)
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}
