package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// runUnreportedRollback rolls back the machines of group 0, whose reports only one witness has. The owners
// start, and restart restartCount times, before that witness answers. It has none of the unreported nodes.
func (s *scenario) runUnreportedRollback(
	rollBack func([]*node, []image), restartCount int, changeBackups func(backups, latest []image), unreported ...*node,
) (accepted submission) {
	owners, witnesses := s.getOwners(0), s.getOwners(1)
	backups, earlierChecker := collectImages(owners), s.checker.clone()
	reports := s.dropPackets(hasType[*wire.Report], matchSender(owners...), matchReceiver(slices.Concat(owners, witnesses[1:])...))
	s.dropPackets(hasType[*wire.Report], matchSender(unreported...), matchReceiver(witnesses...))
	accepted = s.moveToGroup(certificateX, 0)
	s.decideAll(accepted)
	s.runFor(5 * witnessDelay)
	answers := s.dropPackets(hasType[*wire.WitnessReply], matchSender(witnesses[0]))
	changeBackups(backups, collectImages(owners))
	*s.checker = *earlierChecker // Under false declarations, the group is active without the acceptance until the answer.
	rollBack(owners, backups)
	s.network.removeFilter(reports)
	for range restartCount {
		s.runFor(2 * witnessDelay)
		for _, n := range owners {
			n.restartProcess()
		}
	}
	s.runFor(5 * witnessDelay)
	s.network.removeFilter(answers)
	s.runFor(5 * witnessDelay)
	return accepted
}

func keepBackups(_, _ []image) {}

func TestGroupHoldsAfterARollbackWhoseReportsAreLate(t *testing.T) {
	for name, test := range map[string]struct {
		rollBack     func([]*node, []image)
		restartCount int
	}{"no restart": {rollBackMachines, 0}, "3 restarts": {rollBackMachines, 3}, "false declarations": {revertMachines, 0}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 2, func(s *scenario) {
				owners, accepted := s.getOwners(0), s.runUnreportedRollback(test.rollBack, test.restartCount, keepBackups)
				s.requireHold(owners, accepted)
				s.isolateNodes(s.getOwners(1)[0])
				for _, n := range owners {
					n.restartProcess()
				}
				s.runFor(3 * longWait)
				s.requireHold(owners, accepted)
				s.restoreGroup(0)
			})
		})
	}
}

// Rule 6. Every declaration is false, so only the witnesses can tell.
func TestWitnessesRevealARollbackUnderFalseDeclarations(t *testing.T) {
	for name, witnessGroup := range map[string]topology.GroupID{"next group": 2, "previous group": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 3, func(s *scenario) {
				owners, x := s.getOwners(1), s.moveToGroup(certificateX, 1)
				backups := collectImages(owners)
				s.dropPackets(hasType[*wire.Report], matchSender(owners...), matchReceiver(s.getOwners(2-witnessGroup)...))
				s.decideAll(x)
				s.runFor(witnessDelay)
				answers := s.holdPackets(hasType[*wire.WitnessReply])
				revertMachines(owners, backups)
				s.runFor(longWait / 2)
				s.releasePackets(answers)
				s.requireHold(owners, x)
				s.restoreGroup(1)
			})
		})
	}
}

func TestWitnessesOfTheGroupAfterARetiredOneRevealARollback(t *testing.T) {
	runScenario(t, 3, 4, func(s *scenario) {
		s.emptyGroups(2)
		s.publishRetirement(2)
		s.runFor(witnessDelay)
		owners := s.getOwners(1)
		backups := collectImages(owners)
		s.dropPackets(hasType[*wire.Report], matchSender(owners...), matchReceiver(s.getOwners(0)...))
		accepted := s.acceptInNewEpoch(1)
		s.runFor(witnessDelay)
		revertMachines(owners, backups)
		s.requireHold(owners, accepted)
		s.restoreGroup(1)
	})
}

// The backups are from when the mesh had one group, so only the address book names the witnesses.
func TestWitnessesOfAnAddedGroupRevealARollback(t *testing.T) {
	runActivationScenario(t, 0, func(s *scenario) {
		owners := s.getOwners(0)
		backups := collectImages(owners)
		s.applyUpdate(&registry.Update{GroupCount: 2})
		accepted := s.acceptInNewEpoch(0)
		s.runFor(witnessDelay)
		s.dropPackets(hasType[*wire.LogEntries])
		revertMachines(owners, backups)
		s.requireHold(owners, accepted)
	})
}

func TestOldMachineCountsTogetherWithAnEmptyDisk(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		accepted := s.runUnreportedRollback(rollBackMachines, 0, func(backups, latest []image) { backups[0], backups[2] = emptyImage, latest[2] })
		s.requireHold(s.getOwners(0), accepted)
		s.restoreGroup(0)
	})
}

func TestMachineFromBeforeSeveralRestartsCountsToo(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners := s.getOwners(0)
		fences := s.dropPackets(hasType[*wire.Fence], matchSender(owners[1]), func(p *packet) bool { return p.from.verifier.Recovery.GetStatus().KnownStale })
		accepted := s.runUnreportedRollback(rollBackMachines, 0, func(backups, _ []image) {
			owners[1].crash()
			backups[1] = owners[1].current.image
			s.restartSequentially(owners[1], owners[1], owners[1])
			s.runFor(5 * witnessDelay)
			backups[0] = emptyImage
		}, owners[2])
		s.requireHold(owners, accepted)
		s.network.removeFilter(fences)
		s.restoreGroup(0)
	})
}

func TestPreviousGroupRemembersATimeWithoutWitnesses(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		owners, x := s.getOwners(1), s.moveToGroup(certificateX, 1)
		backups := collectImages(owners)
		partition := s.isolateNodes(s.getOwners(2)...)
		s.expectVerdict(owners[0].getProcess().submit(x), certificate.VerdictAccept)
		s.runFor(witnessDelay)
		rollBackMachines(owners, backups)
		s.network.removeFilter(partition)
		s.requireHold(owners, x)
		s.restoreGroup(1)
	})
}

func TestLateReportOfAStaleMinorityNeedsNoRestore(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.decideAll(s.runUnreportedRollback(revertMachines, 0, func(backups, latest []image) { copy(backups[1:], latest[1:]) }))
	})
}

// Witnesses 0 and 1 get the reports. Witness 0 is then unreachable, and witness 1 has lost its disk.
func TestWitnessWithAnEmptyDiskDoesNotCount(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners, witnesses, x := s.getOwners(0), s.getOwners(1), s.moveToGroup(certificateX, 0)
		backups := collectImages(owners)
		partition := s.isolateNodes(witnesses[2])
		s.expectVerdict(owners[0].getProcess().submit(x), certificate.VerdictAccept)
		s.runFor(5 * witnessDelay)
		late := s.isolateNodes(witnesses[0])
		witnesses[1].restartFrom(emptyImage)
		rollBackMachines(owners, backups)
		s.network.removeFilter(partition)
		s.runFor(3 * longWait)
		if owners[0].findVoter() != nil {
			reportViolation("P5", "%s started on the answer of a witness with an empty disk", owners[0].id)
		}
		s.network.removeFilter(late)
		s.requireHold(owners, x)
		s.restoreGroup(0)
	})
}

func TestPlainRestartNeverAsksForARestore(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		s.batchRate, s.lossRate = 0.5, 0.1
		for range 20 {
			s.restartGroup(1)
		}
		if s.hasAskedForRestore {
			reportViolation("restore", "a node asked for a restore, although no disk was stale")
		}
	})
}

// A's replies show three stale disks of five, but B and C have recovered before D lost its own.
func TestRepliesFromDifferentTimesAskForNoRestore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, d, backups := s.nodes[0], s.nodes[3], collectImages(s.nodes)
		s.decideAll(certificateX)
		s.runFor(longWait)
		s.dropPackets(hasType[*wire.Report], matchReceiver(a))
		s.dropPackets(hasType[*wire.ReserveReply], matchReceiver(a), func(p *packet) bool { return p.from.verifier.Active })
		a.restartProcess()
		rollBackData(s.nodes[1:3], backups[1:3])
		s.waitForRecovery(s.nodes[1:3]...)
		s.dropPackets(hasType[*wire.Fence], matchSender(d))
		rollBackData(s.nodes[3:4], backups[3:4])
		if s.runFor(2 * longWait); s.hasAskedForRestore {
			reportViolation("restore", "a node asked for a restore, although at most two disks were stale at a time")
		}
	})
}

// The marked disk is a third fault beside the dead site, so the group holds until that site returns.
func TestDiskThatALateReportHasMarkedHoldsItsGroupBesideADeadSite(t *testing.T) {
	runScenario(t, 6, 2, func(s *scenario) {
		if !s.hasDeclaredAnchors {
			return // The recovery does not trust the disk, so a late report marks nothing.
		}
		marked, x := s.nodes[0], s.moveToGroup(certificateX, 0)
		backups := collectImages(s.nodes[:1])
		s.decideAll(x)
		s.runFor(witnessDelay)
		answers := s.dropPackets(hasType[*wire.WitnessReply], matchReceiver(marked))
		revertMachines(s.nodes[:1], backups)
		s.waitForRecovery(marked)
		s.dropPackets(hasType[*wire.Fence], matchSender(marked))
		s.network.removeFilter(answers)
		if s.runFor(3 * longWait); !marked.isMarkedByLateReport() {
			s.t.Fatalf("%s has the status %+v, expected a stale disk", marked.id, marked.getProcess().verifier.Recovery.GetStatus())
		}
		s.endFaultsWithoutSite(1)
		s.runFor(maxOutageDuration)
		s.expectStillRecovering(s.nodes[2])
	})
}

// A peer would otherwise keep the report until its own next recovery, when the group may need that owner.
func TestReportThatALaterIncarnationHasOvertakenMarksItsDiskAtOnce(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		reverted := s.nodes[0]
		backup, earlier := reverted.current.image, reverted.getProcess()
		reports := s.holdPackets(hasType[*wire.Report], func(p *packet) bool { return p.from == earlier })
		s.decideAll(certificateX)
		s.runFor(longWait)
		reverted.revertMachine(backup)
		reverted.start()
		s.waitForRecovery(reverted)
		s.runFor(longWait)
		s.releasePackets(reports)
		if s.hasDeclaredAnchors && !reverted.getProcess().hasBeenActive { // An unvouched disk has recovered from its peers alone.
			reportViolation("progress", "%s is still in the incarnation that began on its old disk, expected a new recovery", reverted.id)
		}
	})
}

// The group is down meanwhile, so it repeats no report.
func TestReportsOutlastARollingRestartOfTheWitnesses(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners, x := s.getOwners(1), s.moveToGroup(certificateX, 1)
		backups := collectImages(owners)
		s.decideAll(x)
		s.runFor(witnessDelay)
		for _, n := range owners {
			n.crash()
		}
		for _, n := range s.getOwners(0) {
			n.restartProcess()
			s.runFor(shortWait)
			s.waitForRecovery(n)
		}
		revertMachines(owners, backups)
		s.requireHold(owners, x)
		s.restoreGroup(1)
	})
}
