package simulation

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// runExpectedFailure runs a scenario that docs/rollbacks.md lists as one that no node can notice.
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
		t.Fatalf("the result is %v, expected %s to be broken; if that is fixed, update docs/rollbacks.md", err, expectedProperty)
	}
	t.Skipf("expected failure of %s", expectedProperty)
}

func TestRevertWithoutAnySignalGivesNoSecondDigest(t *testing.T) {
	runExpectedFailure(t, meshConfig{replicas: 3, groupCount: 1}, "P1", func(s *scenario) {
		snapshot := s.takeIdleSnapshots(s.nodes[1])[0]
		partition := s.isolateNodes(s.nodes[2])
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.isolateNodes(s.nodes[0])
		s.runFor(longWait)
		s.network.removeFilter(partition)
		snapshot.resumeProcess(resumption{})
		s.waitForResult(s.nodes[2].getProcess().submit(certificateY))
	})
}

func TestRollbackOfATimeWithoutAnyWitnessIsNoticed(t *testing.T) {
	runExpectedFailure(t, meshConfig{replicas: 3, groupCount: 2}, "mark durability", func(s *scenario) {
		owners := s.getOwners(0)
		backups, partition := collectImages(owners), s.isolateNodes(owners...)
		s.expectVerdict(owners[0].getProcess().submit(s.moveToGroup(certificateX, 0)), certificate.VerdictAccept)
		rollBackMachines(owners, backups)
		s.network.removeFilter(partition)
		s.runFor(3 * longWait)
	})
}

func TestMachinesFromBeforeAnActivationWaitForTheirWitnesses(t *testing.T) {
	runExpectedFailure(t, meshConfig{replicas: 3, groupCount: 2, addedGroupCount: 1}, "log durability", func(s *scenario) {
		owners := s.getOwners(0)
		backups := collectImages(owners)
		s.applyUpdate(&registry.Update{GroupCount: 2})
		s.acceptInNewEpoch(0)
		s.runFor(witnessDelay)
		s.isolateNodes(owners...)
		s.runFor(shortWait)
		rollBackMachines(owners, backups)
		s.runFor(3 * longWait)
	})
}

func TestKnownIssueBackupWithMoreBootsForcesARestore(t *testing.T) {
	runExpectedFailure(t, meshConfig{replicas: 5, groupCount: 1}, "snapshot detection", func(s *scenario) {
		booted := s.bootBackup(func() { s.restartGroup(0) })
		s.waitUntilSettled()
		s.nodes[0].restartFrom(booted[0])
		s.runFor(5 * longWait)
	})
}
