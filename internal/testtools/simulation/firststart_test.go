package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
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

// The other owners restart after some have ended the first start. They inherit its ID only if those suffice.
func TestInterruptedFirstStartEndsWithOneID(t *testing.T) {
	t.Parallel()
	for activeCount := 1; activeCount < 6; activeCount++ {
		s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: 1}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
		if err := catchViolation(func() {
			delayed := s.nodes[activeCount:]
			fenceReplies := s.dropPackets(hasType[*wire.FenceReply], matchReceiver(delayed...))
			s.waitForRecovery(s.nodes[:activeCount]...)
			for _, n := range delayed {
				n.restartProcess()
			}
			s.network.removeFilter(fenceReplies)
			s.waitUntilSettled()
			for _, p := range listProcesses(s.nodes) {
				if expected := *s.nodes[0].getProcess().verifier.FirstStartID; *p.verifier.FirstStartID != expected {
					reportViolation("progress", "%s has the first-start ID %x, expected %x", p, *p.verifier.FirstStartID, expected)
				}
			}
			s.acceptInNewEpoch(0)
		}); err != nil {
			t.Errorf("activeCount=%d: %v", activeCount, err)
		}
	}
}

// Node 0 leaves when only it has ended the first start, so its disk has no fence of another owner, and no registry entry.
// It returns after all six machines were installed again. Only the other group, which starts last, knows of the epoch.
func TestReinstalledOwnersInheritNoIDFromOneReturningDisk(t *testing.T) {
	t.Parallel()
	s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: 2}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	if err := catchViolation(func() {
		owners, witnesses := s.getOwners(0), s.getOwners(1)
		fences := s.dropPackets(hasType[*wire.Fence], matchSender(owners[1:]...))
		s.waitForRecovery(owners[0])
		early := *owners[0].current
		s.network.removeFilter(fences)
		s.waitUntilSettled()
		conflicting := s.acceptInNewEpoch(0)
		conflicting.digest = buildDigest(1)

		s.crashAllNodes()
		s.restores.hasLostGroups = true
		s.reinstallNodes(owners[1:]...)
		owners[0].replaceMachine(early.image, early.machine)
		owners[0].start()
		s.runFor(longWait)
		s.stateFirstStart(0)
		s.runUntil(func() error { return checkActive(owners) })
		startNodes(witnesses...)
		s.restoreLostGroups(conflicting)
	}); err != nil {
		t.Fatal(err)
	}
}

// The epoch's entry must name the group's first start, so it waits until a majority of that group is back.
func TestFirstEpochWaitsForEachGroupsID(t *testing.T) {
	t.Parallel()
	s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: 2}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	if err := catchViolation(func() {
		s.waitUntilSettled()
		s.isolateNodes(s.getOwners(1)[:3]...)
		result := s.nodes[0].getProcess().proposeUpdate(buildScenarioEpoch(scenarioKey.Epoch))
		s.runFor(progressTimeout / 2)
		if !errors.Is(*result, host.ErrUnavailable) || !strings.Contains((*result).Error(), "majority of group 1") || s.checker.log.Size() > 0 {
			reportViolation("progress", "the update has the result %q and left %d entries, expected a timeout that names group 1", *result, s.checker.log.Size())
		}
		s.repairMesh()
		s.acceptInNewEpoch(1)
	}); err != nil {
		t.Fatal(err)
	}
}

// The machines of group 0 return to the end of an earlier release's first start, which is what a reinstallation with that release leaves.
func TestGroupThatAnEarlierReleaseHasStartedAgainHolds(t *testing.T) {
	t.Parallel()
	s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: 2, isFromEarlierRelease: true}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	if err := catchViolation(func() {
		owners, unused := s.getOwners(0), collectImages(s.getOwners(0))
		conflicting := s.acceptInNewEpoch(0)
		conflicting.digest = buildDigest(1)
		s.crashAllNodes()
		s.restores.hasLostGroups = true
		s.runFor(longWait)
		for slot, n := range owners {
			var earlier earlierState
			encoded := unused[slot].findRecord(stateKey).value
			requireDecoded(encoded, codec.Decode(encoded, &earlier.statePrefix))
			n.replaceMachine(unused[slot].removeRecords(func(key storage.Key) bool { return key == stateKey }), machine{isEarlierRelease: true})
			n.disks[0].appendValue(earlierStateKey, &earlier)
			n.start()
		}
		s.runFor(longWait)
		s.resumeGroup(0, func(*process) bool { return true })
		s.runUntil(func() error { return checkActive(owners) })
		startNodes(s.getOwners(1)...)
		s.restoreLostGroups(conflicting)
	}); err != nil {
		t.Fatal(err)
	}
}

// The images are from between a restore's order and its seals. Four return, one at a time, after the group has started as new.
func TestImageWithARestoreOrderGivesAReinstalledGroupNoID(t *testing.T) {
	t.Parallel()
	s := &scenario{newMesh(meshConfig{replicas: 6, groupCount: 2, hasUndeclaredAnchors: true}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	if err := catchViolation(func() {
		s.waitUntilSettled()
		owners, seals := s.getOwners(0), s.orderRestores(1)
		s.runFor(longWait)
		images := collectImages(owners)
		s.applyUpdate(seals)
		conflicting := s.acceptInNewEpoch(0)
		conflicting.digest = buildDigest(1)

		s.crashAllNodes()
		s.restores.hasLostGroups = true
		s.reinstallNodes(owners...)
		s.runFor(longWait)
		s.stateFirstStart(0)
		s.runUntil(func() error { return checkActive(owners) })
		s.isOperatorAbsent = true
		for slot, n := range owners[:4] {
			n.restartFrom(images[slot])
			s.runFor(maxOutageDuration)
		}
		s.isOperatorAbsent = false
		startNodes(s.getOwners(1)...)
		s.runFor(maxOutageDuration)
		s.restoreLostGroups(conflicting)
	}); err != nil {
		t.Fatal(err)
	}
}

// The order reaches three owners, and the group then loses power.
func TestGroupAsksForARestoreThatHasReachedHalfOfIt(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		order := &registry.RestoreOrder{Restore: registry.Restore{ID: s.restores.chooseID()}}
		s.dropPackets(hasType[*wire.Reserve])
		for _, p := range listProcesses(s.nodes[:3]) {
			order.BootIDs = []uint64{uint64(p.verifier.Recovery.GetStatus().Boot)}
			p.runEvent(func() {
				if err := p.verifier.Recovery.BeginRestore(meshAuthority.Sign(order)); err != nil {
					reportViolation("restore", "%s rejected the order: %v", p, err)
				}
			})
		}
		s.runFor(longWait)
		s.crashAllNodes()
		s.stopFaults()
		s.runFor(maxOutageDuration)
		for _, p := range listProcesses(s.nodes) {
			if status := p.verifier.Recovery.GetStatus(); !status.NeedsRestore {
				reportViolation("progress", "%s waits for %q, expected it to ask for a restore", p, status.WaitingFor)
			}
		}
		s.restoreGroup(0)
	})
}
