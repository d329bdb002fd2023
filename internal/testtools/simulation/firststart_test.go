package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// reinstallNodes starts nodes on the formatted stores of an installation, once their earlier messages have arrived.
func (s *scenario) reinstallNodes(nodes ...*node) {
	for _, n := range nodes {
		n.replaceMachine(image{}, machine{})
	}
	s.runFor(longWait)
	startNodes(nodes...)
}

func (s *scenario) requireNoFirstStart(nodes ...*node) {
	s.runFor(maxOutageDuration)
	for _, n := range nodes {
		if n.findVoter() != nil {
			reportViolation("P5", "%s is active on a new disk, although its group has had an epoch", n.id)
		}
	}
}

func TestFirstStartNeedsEveryOwner(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.crashAllNodes()
		s.reinstallNodes(s.nodes[:5]...)
		s.runFor(longWait)
		s.sendStatement(s.signStatement(true))
		s.sendStatement(s.signStatement(false))
		s.requireNoFirstStart(s.nodes[:5]...)
		s.nodes[5].start()
		s.requireNoFirstStart(s.nodes...)
		approveLogs(s.nodes[5])
		s.restoreGroup(0)
	})
}

// No node that keeps running has a report, so only the registry log of group 0 shows that the groups are not new.
func TestReinstalledGroupAndItsWitnessesMakeNoFirstStart(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		s.decideAll(s.moveToGroup(certificateX, 1))
		s.crashAllNodes()
		reinstalled := slices.Concat(s.getOwners(1), s.getOwners(2))
		s.reinstallNodes(reinstalled...)
		s.requireNoFirstStart(reinstalled...)
		s.dropPackets(hasType[*wire.LogEntries])
		s.startAllNodes()
		s.requireNoFirstStart(reinstalled...)
		s.stopFaults()
		s.runUntil(s.checker.checkLogsEqual)
		s.restoreMesh()
	})
}

func TestFirstStartIsUnattendedWithUndeclaredAnchors(t *testing.T) {
	t.Parallel()
	for name, isWitnessGroupDown := range map[string]bool{"all groups run": false, "a statement replaces the other group": true} {
		s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: 2, hasUndeclaredAnchors: true}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
		s.isOperatorAbsent = true
		if err := catchViolation(func() {
			if isWitnessGroupDown {
				s.isolateNodes(s.getOwners(1)...)
				s.requireNoFirstStart(s.nodes...)
				s.sendStatement(s.signStatement(true))
			}
			s.runUntilTimeout(maxOutageDuration, func() error { return checkActive(s.getOwners(topology.RegistryGroup)) })
		}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The registry group is installed again while the other group is down.
func TestResumeMakesNoFirstStart(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		s.decideAll(s.moveToGroup(certificateX, 0))
		s.crashAllNodes()
		owners := s.getOwners(0)
		s.reinstallNodes(owners...)
		s.runFor(longWait)
		s.sendStatement(s.signStatement(false))
		s.requireNoFirstStart(owners...)
		s.startAllNodes()
		s.requireNoFirstStart(owners...)
		approveLogs(s.getOwners(1)...)
		s.runUntil(s.checker.checkLogsEqual)
		s.restoreMesh()
	})
}

// The registry group returns to before the first epoch, and the other group to its installation. If that group
// started, it would accept a second digest once the latest disks of the registry group were back.
func TestRolledBackRegistryGroupConfirmsNoFirstStart(t *testing.T) {
	t.Parallel()
	for _, hasUndeclaredAnchors := range []bool{false, true} {
		s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: 2, hasUndeclaredAnchors: hasUndeclaredAnchors}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
		if err := catchViolation(func() {
			s.waitUntilSettled()
			registryOwners, backups := s.getOwners(0), collectImages(s.getOwners(0))
			s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch))
			s.decideAll(s.moveToGroup(certificateX, 1))
			s.isOperatorAbsent = true
			s.crashAllNodes()
			for index, n := range registryOwners {
				n.replaceDisk(backups[index])
			}
			s.reinstallNodes(s.getOwners(1)...)
			startNodes(registryOwners...)
			s.requireNoFirstStart(s.nodes...)
		}); err != nil {
			t.Errorf("hasUndeclaredAnchors=%t: %v", hasUndeclaredAnchors, err)
		}
	}
}

// startInterruptedFirstStart starts a mesh with undeclared anchors in which only the first activeCounts[group] owners of each group
// become active, and then cuts the power.
func startInterruptedFirstStart(t *testing.T, activeCounts ...int) *scenario {
	s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: len(activeCounts), hasUndeclaredAnchors: true}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	s.isOperatorAbsent = true
	var active, delayed []*node
	for group, count := range activeCounts {
		owners := s.getOwners(topology.GroupID(group))
		active, delayed = append(active, owners[:count]...), append(delayed, owners[count:]...)
	}
	fenceReplies := s.dropPackets(hasType[*wire.FenceReply], matchReceiver(delayed...))
	s.waitForRecovery(active...)
	s.crashAllNodes()
	s.network.removeFilter(fenceReplies)
	s.startAllNodes()
	s.runFor(maxOutageDuration)
	s.requireTrust(quorum.Unvouched, active...)
	s.requireTrust(quorum.New, delayed...)
	return s
}

// The new disks of each group wait for the other group, which has too few trusted or new disks to confirm a first start.
func TestGroupsThatWaitForEachOthersFirstStartAskForResume(t *testing.T) {
	t.Parallel()
	if err := catchViolation(func() {
		s := startInterruptedFirstStart(t, 3, 3)
		for _, p := range listProcesses(s.nodes) {
			if status := p.verifier.Recovery.GetStatus(); !status.NeedsResume {
				reportViolation("progress", "%s waits for %q, expected it to ask for resume", p, status.WaitingFor)
			}
		}
		s.repairMesh()
	}); err != nil {
		t.Fatal(err)
	}
}

// Group 1 needs no statement of its own, because its new disks are a majority.
func TestGroupWhoseFirstStartWaitsForAnotherNamesTheCommands(t *testing.T) {
	t.Parallel()
	if err := catchViolation(func() {
		s := startInterruptedFirstStart(t, 6, 2)
		s.requireWaitCause(s.nodes[6], "confirm a first start to node-8, node-9, node-10, node-11", "`qcmesh resume`", "`qcmesh restore`")
		s.requireWaitCause(s.nodes[8], "answers from group 0", "`qcmesh resume`", "`qcmesh restore`")
		s.sendStatement(s.signStatement(false))
		s.waitUntilSettled()
	}); err != nil {
		t.Fatal(err)
	}
}

// Each group looks like one that has lost every epoch: its stale disks may be from before the first, and its new ones installed again.
func TestGroupsWithNewAndStaleDisksHoldUntilARestore(t *testing.T) {
	t.Parallel()
	if err := catchViolation(func() {
		s := startInterruptedFirstStart(t, 3, 3)
		stale := slices.Concat(s.getOwners(0)[:3], s.getOwners(1)[:3])
		backups := collectImages(stale)
		s.crashAllNodes()
		s.startAllNodes()
		s.runFor(longWait)
		s.crashAllNodes()
		for index, n := range stale {
			n.replaceData(backups[index])
		}
		s.startAllNodes()
		s.runFor(longWait)
		s.sendStatement(s.signStatement(false))
		s.requireNoFirstStart(s.nodes...)
		s.requireTrust(quorum.Stale, stale...)
		for _, n := range s.nodes {
			s.requireWaitCause(n, "`qcmesh restore --all`")
		}
		s.restoreMesh()
		s.waitUntilSettled()
	}); err != nil {
		t.Fatal(err)
	}
}
