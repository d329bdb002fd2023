package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// runUnnoticedRollback rolls back the machines of group 0 under false declarations, whose reports only one witness has. The
// group starts, and restarts restartCount times, before that witness answers. It has none of the unreported nodes.
func (s *scenario) runUnnoticedRollback(restartCount int, changeBackups func(backups, latest []image), unreported ...*node) (accepted submission) {
	owners, witnesses := s.getOwners(0), s.getOwners(1)
	backups, earlierChecker := collectImages(owners), s.checker.clone()
	reports := s.dropPackets(hasType[*wire.Report], matchSender(owners...), matchReceiver(slices.Concat(owners, witnesses[1:])...))
	s.dropPackets(hasType[*wire.Report], matchSender(unreported...), matchReceiver(witnesses...))
	accepted = s.moveToGroup(certificateX, 0)
	s.decideAll(accepted)
	s.runFor(5 * witnessDelay)
	answers := s.dropPackets(hasType[*wire.WitnessReply], matchSender(witnesses[0]))
	changeBackups(backups, collectImages(owners))
	lost := *owners[0].getProcess().verifier.Vector
	*s.checker = *earlierChecker // Until the answer, the group is active without the acceptance.
	revertMachines(owners, backups)
	s.network.removeFilter(reports)
	s.waitForRecovery(owners...)
	for range restartCount {
		s.runFor(witnessDelay)
		s.restartGroup(0)
	}
	s.runFor(5 * witnessDelay)
	for _, p := range listProcesses(owners) {
		// To a node, a forgotten incarnation above its own looks like a copy that has run.
		p.hadDuplicate = p.verifier.Vector[p.verifier.Slot] < lost[p.verifier.Slot]
	}
	s.network.removeFilter(answers)
	s.runFor(5 * witnessDelay)
	return accepted
}

func TestLateReportsStopAGroupThatHasStarted(t *testing.T) {
	for _, restartCount := range []int{0, 3} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) {
			runScenario(t, 3, 2, func(s *scenario) {
				owners, accepted := s.getOwners(0), s.runUnnoticedRollback(restartCount, func(_, _ []image) {})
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

func TestLateReportCountsTogetherWithADiskThatWasKnownStale(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		accepted := s.runUnnoticedRollback(0, func(backups, latest []image) { backups[0], backups[2] = emptyImage, latest[2] })
		s.requireHold(s.getOwners(0), accepted)
		s.restoreGroup(0)
	})
}

func TestLateReportOfAHigherIncarnationCountsToo(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners := s.getOwners(0)
		// The node that stops must inform its peers even if it cannot recover.
		fences := s.dropPackets(hasType[*wire.Fence], matchSender(owners[1]), func(p *packet) bool { return p.from.verifier.Replica.GetStatus().KnownStale })
		accepted := s.runUnnoticedRollback(0, func(backups, _ []image) {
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
		s.decideAll(s.runUnnoticedRollback(0, func(backups, latest []image) { copy(backups[1:], latest[1:]) }))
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
