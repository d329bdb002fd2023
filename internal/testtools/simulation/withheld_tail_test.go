package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// hideEntryOrder returns content as a store that may have been salvaged, and whose prunes have erased the order of its entries.
func hideEntryOrder(content image) image {
	content.pruned, content.hasSalvageGap = storage.KeySet{{}}, true
	return content
}

// buildAbandonedTails stops holders, and returns their disks as an earlier release leaves them after a
// salvage, a restore and a prune. All have the same abandoned entries. beforeStop runs after the restore.
func (s *scenario) buildAbandonedTails(beforeStop func(), holders ...*node) (disks []image) {
	backup := s.backUpMesh()
	for offset := range uint64(8) {
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1 + offset))
	}
	s.runFor(longWait)
	s.restoreWithDamagedSurvivor(backup, holders[0])
	beforeStop()
	s.runFor(longWait)
	for _, n := range holders {
		n.crash()
		disks = append(disks, hideEntryOrder(removeEntryLinks(n.current.image)))
	}
	key := storage.Key{Space: host.SpaceRegistryLog, Round: s.checker.log.Size()}
	if disks[0].findRecord(key) == nil {
		s.t.Fatalf("%s has no entry %d, expected an abandoned one", holders[0].id, key.Round)
	}
	for ; disks[0].findRecord(key) != nil; key.Round++ {
		abandoned := *disks[0].findRecord(key)
		abandoned.Position = 0
		for index := range disks[1:] {
			disks[1+index].records = append([]logRecord{abandoned}, disks[1+index].records...)
		}
	}
	return disks
}

func (s *scenario) startFromDisks(disks []image, nodes ...*node) {
	for index, n := range nodes {
		n.restartFrom(disks[index])
	}
}

func (s *scenario) expectChosenLogEverywhere() {
	s.t.Helper()
	for _, n := range s.nodes {
		s.expectLogSize(n, s.checker.log.Size())
	}
}

func (s *scenario) waitForRestoreRequest(n *node) {
	s.runUntil(func() error {
		if status := n.getProcess().verifier.Recovery.GetStatus(); !status.NeedsRestore {
			return fmt.Errorf("%s waits for %q, expected a restore", n.id, status.WaitingFor)
		}
		return nil
	})
}

func TestStoreWithAnAbandonedTailRecoversWithoutIt(t *testing.T) {
	for _, isColdStart := range []bool{false, true} {
		t.Run(fmt.Sprint("isColdStart=", isColdStart), func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				survivor := s.nodes[2]
				disks := s.buildAbandonedTails(func() {}, survivor)
				if isColdStart {
					for _, n := range s.nodes[:2] {
						n.crash()
						n.restartFrom(removeEntryLinks(n.current.image))
					}
				}
				s.startFromDisks(disks, survivor)
				s.waitForRecovery(s.nodes...)
				s.expectChosenLogEverywhere()
				s.runFor(longWait)
				s.isolateNodes(survivor)
				survivor.crash()
				survivor.start()
				s.runFor(longWait)
				if survivor.getProcess().verifier.Log.Entries.HasWithheldTail() {
					reportViolation("registry", "%s still withholds entries after a recovery and a restart", survivor.id)
				}
				s.expectChosenLogEverywhere()
			})
		})
	}
}

func TestSalvagedMajorityConfirmsNoAbandonedEntries(t *testing.T) {
	for _, replicas := range []int{3, 5, 6} {
		t.Run(fmt.Sprint("replicas=", replicas), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				others, holders := s.nodes[:(replicas-1)/2], s.nodes[(replicas-1)/2:]
				disks := s.buildAbandonedTails(func() {}, holders...)
				partition := s.isolateNodes(others...)
				s.startFromDisks(disks, holders...)
				s.runFor(5 * longWait)
				for _, n := range holders {
					s.expectStillRecovering(n)
				}
				s.network.removeFilter(partition)
				s.waitForRestoreRequest(holders[0])
				s.expectChosenLogEverywhere()
				s.applyUpdate(s.orderRestores(1))
				s.waitForRecovery(s.nodes...)
			})
		})
	}
}

func TestEmptiedDisksConfirmNoAbandonedTail(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		holders := s.nodes[3:]
		s.startFromDisks(s.buildAbandonedTails(func() {}, holders...)[:1], holders[0])
		holders[1].restartFrom(emptyImage)
		s.waitForRecovery(s.nodes...)
		s.expectChosenLogEverywhere()
	})
}

// The registry group goes on logging, while the only copy of an acceptance is on the store with the abandoned tail.
func TestEntryAfterAnAbandonedTailCostsNoRecord(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		survivor, emptied := s.nodes[9], s.nodes[7:9]
		disks := s.buildAbandonedTails(func() {}, survivor)
		for _, n := range emptied {
			n.crash()
		}
		s.startFromDisks(disks, survivor)
		for _, n := range emptied {
			n.restartFrom(emptyImage)
		}
		s.waitForRestoreRequest(survivor)
		s.proposeAtRegistry()
		s.runFor(5 * longWait)
		if err := survivor.getProcess().verifier.Log.GetSplitView(); err != nil {
			reportViolation("registry", "%s has a %v", survivor.id, err)
		}
		s.applyUpdate(s.orderRestores(2))
		s.waitForRecovery(s.nodes...)
		for _, kept := range disks[0].records {
			if kept.Key.Space < host.FirstMetadataSpace && survivor.current.findRecord(kept.Key) == nil {
				reportViolation("storage", "%s has lost its record %v", survivor.id, kept.Key)
			}
		}
	})
}

// stopWithRealTails returns the disks of a restored mesh of an earlier release, whose logs end with chosen entries.
func (s *scenario) stopWithRealTails(beforeStop func()) (disks []image) {
	s.rollBackMesh(s.backUpMesh(), s.nodes...)
	s.applyUpdate(s.orderRestores(s.getGroupCount()))
	s.waitUntilSettled()
	s.applyUpdate(buildScenarioEpoch(2))
	s.runFor(longWait)
	beforeStop()
	s.crashAllNodes()
	for _, n := range s.nodes {
		disks = append(disks, removeEntryLinks(n.current.image))
	}
	return disks
}

func TestStoresThatLookSalvagedKeepTheirChosenEntries(t *testing.T) {
	for _, doubtfulCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint("doubtfulCount=", doubtfulCount), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				disks := s.stopWithRealTails(func() {})
				for index := range doubtfulCount {
					disks[index] = hideEntryOrder(disks[index])
				}
				s.startFromDisks(disks, s.nodes...)
				s.waitForRecovery(s.nodes...)
				s.expectChosenLogEverywhere()
			})
		})
	}
}

func TestWithheldTailKeepsTheValueThatFollowsIt(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		var votes []wire.AcceptorState
		disks := s.stopWithRealTails(func() {
			lostVotes := s.dropPackets(func(p *packet) bool {
				reply, isReply := p.message.(*wire.ProposalReply)
				return isReply && reply.ValueHash != [32]byte{}
			})
			s.proposeAtRegistry()
			s.runFor(longWait)
			for _, n := range s.nodes {
				votes = append(votes, n.getProcess().verifier.Log.Acceptor.GetState())
			}
			s.crashAllNodes()
			s.network.removeFilter(lostVotes)
		})
		if slices.ContainsFunc(votes, func(vote wire.AcceptorState) bool { return !vote.HasValue() }) {
			s.t.Fatalf("the registers are %v, expected a value in each", votes)
		}
		for index := range disks {
			disks[index] = hideEntryOrder(disks[index])
		}
		s.startFromDisks(disks, s.nodes...)
		for _, n := range s.nodes { // A peer's fence reads the register while the log is short.
			if register := n.getProcess().verifier.Log.Acceptor.GetState(); register.Index >= votes[0].Index {
				s.t.Fatalf("%s has a register for entry %d, expected an earlier one", n.id, register.Index)
			}
		}
		s.waitForRecovery(s.nodes...)
		s.runFor(longWait)
		if size := s.nodes[0].getProcess().verifier.Registry.Size(); size <= votes[0].Index {
			reportViolation("registry", "the log has %d entries, expected the chosen entry %d", size, votes[0].Index)
		}
	})
}

func TestOwnersWithTheSameTailConfirmOnlyItsChosenEntries(t *testing.T) {
	for _, replicas := range []int{1, 3, 5, 6} {
		t.Run(fmt.Sprint("replicas=", replicas), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				disks := s.buildAbandonedTails(func() { s.applyUpdate(buildScenarioEpoch(100)) }, s.nodes...)
				chosenSize := s.checker.log.Size()
				s.startFromDisks(disks, s.nodes...)
				s.runFor(5 * longWait)
				for _, n := range s.nodes {
					s.expectLogSize(n, chosenSize)
				}
				s.waitForRestoreRequest(s.nodes[0])
				s.applyUpdate(s.orderRestores(1))
				s.waitForRecovery(s.nodes...)
				s.runFor(longWait)
				s.expectChosenLogEverywhere()
			})
		})
	}
}

func TestGroupWithOneAbandonedTailFollowsTheRegistryGroup(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		holders := s.nodes[3:]
		disks := s.buildAbandonedTails(func() {}, holders...)
		partition := s.isolateNodes(holders...)
		s.startFromDisks(disks, holders...)
		s.runFor(5 * longWait)
		if status := holders[0].getProcess().verifier.Recovery.GetStatus(); status.NeedsRestore {
			reportViolation("recovery", "%s waits for %q, expected no restore before the registry group answers", holders[0].id, status.WaitingFor)
		}
		s.network.removeFilter(partition)
		s.waitForRestoreRequest(holders[0])
		s.expectChosenLogEverywhere()
		s.proposeAtRegistry()
		s.waitForRecovery(s.nodes...)
		s.runFor(longWait)
		s.expectChosenLogEverywhere()
	})
}

func TestMeshThatLooksSalvagedStartsWithoutAMinority(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		disks := s.stopWithRealTails(func() {})
		running := slices.Concat(s.nodes[:3], s.nodes[5:8])
		for _, n := range running {
			n.restartFrom(hideEntryOrder(disks[n.id]))
		}
		s.waitForRecovery(running...)
		for _, n := range running {
			s.expectLogSize(n, s.checker.log.Size())
		}
	})
}

// An owner that has missed every vote since the salvage still has its register for the last abandoned entry.
func TestRegistersOfAMinorityConfirmNoTail(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		disks := s.buildAbandonedTails(func() {}, s.nodes...)
		register := wire.AcceptorState{Index: s.checker.log.Size()}
		for disks[0].findRecord(storage.Key{Space: host.SpaceRegistryLog, Round: register.Index}) != nil {
			register.Index++
		}
		for index := range disks[:2] {
			disks[index].findRecord(storage.Key{Space: host.SpaceAcceptor}).value = codec.Append(nil, &register)
		}
		chosenSize := s.checker.log.Size()
		s.startFromDisks(disks, s.nodes...)
		if s.runFor(5 * longWait); s.checker.log.Size() != chosenSize {
			reportViolation("registry", "a log has %d entries, expected the %d chosen ones", s.checker.log.Size(), chosenSize)
		}
		s.waitForRestoreRequest(s.nodes[0])
		s.applyUpdate(s.orderRestores(1))
	})
}
