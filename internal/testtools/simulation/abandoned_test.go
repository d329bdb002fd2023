package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func (s *scenario) restoreWithDamagedSurvivor(backup meshBackup, survivor *node) {
	backup.damagedSurvivor = survivor
	s.rollBackMesh(backup, s.nodes...)
	s.applyUpdate(s.orderRestores(s.getGroupCount()))
	s.waitUntilSettled()
}

func TestEntriesBehindDamageDoNotReturnAfterRestore(t *testing.T) {
	for _, isFormat1 := range []bool{false, true} {
		t.Run(fmt.Sprint("format 1: ", isFormat1), func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				backup, survivor := s.backUpMesh(), s.nodes[2]
				for offset := range uint64(8) {
					s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1 + offset))
				}
				if s.runFor(longWait); isFormat1 {
					survivor.crash()
					for index, stored := range survivor.current.records {
						if stored.Key.Space == host.SpaceRegistryLog {
							survivor.current.records[index].value = stored.value[1+32:]
						}
					}
				}
				s.restoreWithDamagedSurvivor(backup, survivor)
				s.applyUpdate(buildScenarioEpoch(100))
				s.waitUntilSettled()
				size := s.checker.log.Size()
				s.restartSequentially(survivor)
				s.expectLogSize(survivor, size)

				var epochs []uint64
				err := survivor.getProcess().verifier.Log.Entries.NewPlacementReader(0).VisitPlacements(func(placement registry.Placement) bool {
					epochs = append(epochs, placement.Epoch)
					return true
				})
				if fmt.Sprint(epochs) != "[1 100]" {
					reportViolation("restore", "the stored placements are of epochs %v with error %v, expected 1 and 100", epochs, err)
				}
			})
		})
	}
}

func TestRecordsOfLostEpochDoNotEnterEpochWithItsID(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		backup, lost, next := s.backUpMesh(), certificateX, certificateY
		lost.key.Epoch, next.key.Epoch = 2, 3
		s.applyUpdate(buildScenarioEpoch(lost.key.Epoch))
		s.decideAll(lost)
		s.restoreWithDamagedSurvivor(backup, s.nodes[2])
		s.restartSequentially(s.nodes[2])

		// An empty disk copies from the survivor before that has the new epoch.
		lag := s.dropPackets(hasType[*wire.LogEntries], matchReceiver(s.nodes[2]))
		s.nodes[0].getProcess().proposeUpdate(buildScenarioEpoch(next.key.Epoch))
		s.runFor(longWait)
		s.nodes[1].restartFrom(emptyImage)
		s.runFor(2 * longWait)
		s.network.removeFilter(lag)
		s.runFor(5 * longWait)
		if !s.coverage[obsoleteRecords] {
			reportViolation("restore", "the survivor has kept the records of the lost epoch")
		}
		if stored := s.checker.loadDurableRecord(s.nodes[1].disks[0], next.key); len(stored.Sets) > 0 {
			reportViolation("restore", "a record of the lost epoch was copied to %s", next.key)
		}
		s.applyUpdate(s.orderRestores(1))
	})
}

// equivocateAfterBackup stores evidence that the returned backup lacks.
func (s *scenario) equivocateAfterBackup() meshBackup {
	s.decideAll(certificateX)
	backup := s.backUpMesh()
	s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1))
	s.decideAll(certificateY)
	s.waitUntilSettled()
	return backup
}

func TestProofsOutliveStoreThatIsSetAside(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		abandoned := s.rollBackMesh(s.equivocateAfterBackup(), s.nodes...)
		s.applyUpdate(s.orderRestores(1))
		s.waitUntilSettled()
		s.dropPackets(hasType[*wire.Proofs])
		s.dropPackets(hasType[*wire.Proposal])
		s.nodes[2].restartFrom(abandoned[2])
		s.waitForRecovery(s.nodes[2])
		s.restartSequentially(s.nodes[2])
		if count := len(s.nodes[2].getProcess().verifier.Log.Proofs.ListUnloggedProofs()); count != 3 {
			reportViolation("evidence", "the new store has %d proofs, expected 3", count)
		}
		s.stopFaults()
		s.expectQuarantined(certificateX.valid & certificateY.valid)
	})
}

func TestProofsBehindDamagedEntryOutliveRestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.restoreWithDamagedSurvivor(s.equivocateAfterBackup(), s.nodes[2])
		s.expectQuarantined(certificateX.valid & certificateY.valid)
	})
}

func TestProofsBehindDamagedProofAreLoaded(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n := s.nodes[2]
		s.dropPackets(hasType[*wire.Proposal])
		s.expectVerdict(n.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.expectRefusalOfY(n.getProcess())
		s.isolateNodes(n)
		salvaged := n.current.removeRecords(func(key storage.Key) bool { return key == storage.Key{Space: host.SpaceProofs} })
		salvaged.origin = storage.OriginSalvaged
		n.restartFrom(salvaged)
		s.runFor(shortWait)
		n.restartProcess()
		if count := len(n.getProcess().verifier.Log.Proofs.ListUnloggedProofs()); count < 2 {
			reportViolation("evidence", "%s has %d of 3 proofs after the loss of one", n.id, count)
		}
	})
}

// The newer disk starts behind a partition, together with nodes that lack the restore's first entry.
func TestNewerDiskDuringInterruptedRestoreSetsNoOtherStoreAside(t *testing.T) {
	for name, ids := range map[string][]int{"its group": {9, 5, 6, 7, 8}, "registry owners": {9, 3, 4}, "both": {4, 3, 5, 6, 7, 8, 9}} {
		for _, isLogContinued := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", log continued: ", isLogContinued), func(t *testing.T) {
				runScenario(t, 5, 2, func(s *scenario) {
					abandoned := s.abandonEpoch(func() {}, s.nodes...)
					seals := meshAuthority.Sign(s.orderRestores(2))
					var side []*node
					for _, id := range ids {
						side = append(side, s.nodes[id])
					}
					partition := s.isolateNodes(side...)
					if isLogContinued {
						s.proposeAtRegistry()
					} else {
						// The registry group can still choose the newer disk's entries.
						s.restores.abandonedLog, s.restores.isForkExpected = nil, true
					}
					others := listProcesses(side[1:])
					side[0].restartFrom(abandoned[ids[0]])
					approveLogs(side[0])
					s.runFor(10 * longWait)
					s.network.removeFilter(partition)
					s.runFor(10 * longWait)
					for _, p := range others {
						if err := p.verifier.Log.GetSplitView(); err != nil || !p.isRunning() {
							reportViolation("restore", "%s has the errors %v and %v", p, err, p.verifier.Err())
						}
					}
					s.restores.isForkExpected = false
					s.runFor(longWait)
					s.runUntil(s.checker.checkLogsEqual)
					p := s.nodes[0].getProcess()
					p.runEvent(func() { p.verifier.Log.ApplyUpdate(seals, func(error) {}) })
				})
			})
		}
	}
}

func TestNodeDoesNotPullTheAbandonedLogThatItHasSetAside(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		abandoned := s.abandonEpoch(func() {}, s.nodes...)
		s.applyUpdate(s.orderRestores(2))
		s.waitUntilSettled()
		told, untold := s.nodes[5], s.nodes[6]
		s.dropPackets(hasType[*wire.Fork], matchReceiver(untold))
		s.dropPackets(hasType[*wire.LogEntries], matchReceiver(told), func(p *packet) bool {
			return p.from.node != untold && len(p.message.(*wire.LogEntries).Entries) > 0 && s.coverage[obsoleteDisk]
		})
		untold.restartFrom(abandoned[untold.id])
		approveLogs(untold)
		told.restartFrom(abandoned[told.id])
		startCount := len(s.processes)
		s.runFor(10 * time.Second)
		if count := len(s.processes) - startCount; count != 1 {
			reportViolation("restore", "%d stores were set aside, expected 1", count)
		}
	})
}

func TestRestoreIDThatLeavesNoRoomIsRejected(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		p, restore := s.nodes[0].getProcess(), registry.Restore{ID: math.MaxUint64 - 1}
		bootIDs := []uint64{uint64(p.verifier.Recovery.GetStatus().Boot)}
		p.runEvent(func() {
			for _, order := range []*registry.RestoreOrder{
				{Restore: restore, BootIDs: bootIDs}, {Restore: registry.Restore{ID: 1}, BootIDs: bootIDs, MinIncarnation: restore.ID},
			} {
				if p.verifier.Recovery.BeginRestore(meshAuthority.Sign(order)) == nil {
					reportViolation("restore", "%s obeyed the order %+v", p, order)
				}
			}
			var result error
			p.verifier.Log.ApplyUpdate(meshAuthority.Sign(&registry.Update{Restores: []registry.Restore{restore}}), func(err error) { result = err })
			if result == nil {
				reportViolation("restore", "%s did not reject restore %d", p, restore.ID)
			}
		})
	})
}
