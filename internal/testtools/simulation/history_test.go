package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// bootBackup runs rehearse on a copy of the stopped mesh, starts the real disks again, and returns the copy's.
func (s *scenario) bootBackup(rehearse func()) []image {
	backup := s.backUpMesh()
	for _, n := range s.nodes {
		n.restartProcess()
	}
	s.waitUntilSettled()
	rehearse()
	s.runFor(longWait)
	for _, n := range s.nodes {
		n.crash()
	}
	return s.rewindMesh(backup, s.nodes...)
}

func TestBootedBackupOfOneNodeNeedsNoRestore(t *testing.T) {
	for _, groupCount := range []int{1, 2} {
		for _, isRolling := range []bool{false, true} {
			t.Run(fmt.Sprintf("groups=%d,rolling=%t", groupCount, isRolling), func(t *testing.T) {
				runScenario(t, 5, groupCount, func(s *scenario) {
					booted := s.bootBackup(func() {})
					s.waitUntilSettled()
					s.runFor(longWait)
					for group := range topology.GroupID(groupCount) {
						if isRolling {
							s.restartSequentially(s.getOwners(group)...)
						} else {
							s.restartGroup(group)
						}
					}
					s.decideAll(certificateX)
					s.runFor(longWait)
					s.expectUndisturbed(listProcesses(s.nodes[1:]), func() {
						s.nodes[0].replaceData(booted[0])
						s.nodes[0].start()
						s.nodes[0].getProcess().reconnectToGroup()
					})
					s.restartSequentially(slices.Concat(s.nodes[1:], s.nodes[:1])...)
					s.restartGroup(0)
					if s.runFor(longWait); s.hasAskedForRestore {
						reportViolation("restore", "a node asked for a restore, although only one disk was stale")
					}
				})
			})
		}
	}
}

// The restarts lift the incarnations above the lost ones.
func TestRolledBackGroupHoldsThroughRollingRestarts(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		owners, witnesses, x := s.getOwners(0), s.getOwners(1), s.moveToGroup(certificateX, 0)
		backups, earlierChecker := collectImages(owners), s.checker.clone()
		reports := s.dropPackets(hasType[*wire.Report], matchSender(owners...))
		s.restartGroup(0)
		s.restartGroup(0)
		s.network.removeFilter(reports)
		s.dropPackets(hasType[*wire.Report], matchSender(owners...), matchReceiver(slices.Concat(owners, witnesses[1:])...))
		s.decideAll(x)
		s.runFor(10 * witnessDelay)
		answers := s.dropPackets(hasType[*wire.WitnessReply], matchSender(witnesses[0]))
		*s.checker = *earlierChecker
		rollBackMachines(owners, backups)
		for _, n := range slices.Repeat(owners, 2) {
			s.runFor(2 * witnessDelay)
			n.restartProcess()
		}
		s.network.removeFilter(answers)
		s.runFor(10 * witnessDelay)
		s.requireHold(owners, x)
		s.restoreGroup(0)
	})
}

// Each node forgets its own incarnations, but its peers do not.
func TestRollbacksOfOneNodeAtATimeNeedNoRestore(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		owners := s.getOwners(0)
		for index, backup := range collectImages(owners) {
			for range 2 {
				owners[index].restartFrom(backup)
				s.waitForRecovery(owners[index])
				s.runFor(3 * witnessDelay)
			}
		}
		if s.hasAskedForRestore {
			reportViolation("restore", "a node asked for a restore, although only one disk was stale at a time")
		}
	})
}

func TestRestoredColdStartAsksForNoSecondRestore(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners := s.getOwners(0)
		s.requireHold(owners, s.runUnreportedRollback(revertMachines, 0, keepBackups))
		s.restoreGroup(0)
		s.waitUntilSettled()
		// The empty node gets its peers' history before any message with the restore's ID.
		others := s.dropPackets(matchReceiver(owners[1]), func(p *packet) bool { return !hasType[*wire.WitnessReply](p) })
		owners[1].restartFrom(emptyImage)
		s.runFor(shortWait)
		owners[1].getProcess().reconnectToGroup()
		s.runFor(longWait)
		if status := owners[1].getProcess().verifier.Recovery.GetStatus(); status.NeedsRestore {
			reportViolation("restore", "the only empty node of a restored group waits for %s", status.WaitingFor)
		}
		s.network.removeFilter(others)
	})
}

func TestBackupWithMoreBootsNeedsNoRestore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		booted := s.bootBackup(func() { s.restartGroup(0) })
		s.waitUntilSettled()
		s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { s.nodes[0].restartFrom(booted[0]) })
	})
}
