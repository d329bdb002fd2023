package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// backUpWithDamagedSurvivor returns a backup in which survivor has its latest disk, with further
// entries, but without the last entry of the other disks.
func (s *scenario) backUpWithDamagedSurvivor(survivor *node) (backup meshBackup, survivorSize uint64) {
	s.applyUpdate(buildScenarioEpoch(2))
	backup = s.backUpMesh()
	s.applyUpdate(buildScenarioEpoch(3))
	s.runFor(longWait)
	backup.disks[survivor.id] = removeSnapshot(survivor.current.loseEntry(backup.checker.log.Size() - 1))
	return backup, s.checker.log.Size()
}

func TestEntriesBehindAGapThatPeersFillJoinTheLogBeforeARestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		survivor := s.nodes[2]
		backup, size := s.backUpWithDamagedSurvivor(survivor)
		s.restores.isForkExpected = true
		s.rollBackMesh(backup, s.nodes...)
		approveLogs(s.nodes[0])
		s.runFor(longWait)
		s.expectLogSize(survivor, size)
		if !survivor.getProcess().verifier.Log.IsUnchecked() {
			reportViolation("restore", "the entries behind the gap count as checked")
		}
		approveLogs(survivor)
		s.runFor(longWait)
		s.restores.abandonedLog = nil // The survivor has brought those entries back.
		s.restoreAfterFork()
	})
}

func TestRestartDoesNotReplayEntriesBehindAGapThatARestoreHasFilled(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		survivor := s.nodes[2]
		backup, _ := s.backUpWithDamagedSurvivor(survivor)
		lag := s.dropPackets(hasType[*wire.LogEntries], matchReceiver(survivor))
		s.rollBackMesh(backup, s.nodes...)
		s.schedule(longWait, func() { s.network.removeFilter(lag) })
		restore := s.orderRestores(1)
		size := s.checker.log.Size()
		s.expectLogSize(survivor, size)
		s.restartSequentially(survivor)
		if replayed := survivor.getProcess().verifier.Registry.Size(); replayed != size {
			reportViolation("restore", "%s has replayed %d entries, expected %d", survivor.id, replayed, size)
		}
		s.applyUpdate(restore)
	})
}

// buildEarlierReleasesDisk stops survivor, and returns its disk as an earlier release leaves it after a salvage and a restore.
func (s *scenario) buildEarlierReleasesDisk(survivor *node) image {
	backup := s.backUpMesh()
	for offset := range uint64(8) {
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1 + offset))
	}
	s.runFor(longWait)
	s.restoreWithDamagedSurvivor(backup, survivor)
	s.runFor(longWait)
	survivor.crash()
	return removeEntryLinks(survivor.current.image)
}

// removeEntryLinks returns content as an earlier release has stored it.
func removeEntryLinks(content image) image {
	earlier := removeSnapshot(content)
	for index, stored := range earlier.records {
		if stored.Key.Space == host.SpaceRegistryLog {
			earlier.records[index].value = stored.value[1+32:] // format 1
		}
	}
	return earlier
}

func TestStartOmitsEntriesThatAnEarlierReleasesRestoreAbandoned(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		survivor := s.nodes[2]
		earlier := s.buildEarlierReleasesDisk(survivor)
		survivor.current.image = earlier
		size := s.checker.log.Size()
		survivor.start()
		s.waitForRecovery(survivor)
		s.expectLogSize(survivor, size)
		s.restartSequentially(survivor)
		s.expectLogSize(survivor, size)
	})
}

func TestAbandonedEntriesOfAnEarlierReleasesPrunedStoreReachNoOtherNode(t *testing.T) {
	for _, isColdStart := range []bool{false, true} {
		t.Run(fmt.Sprint("isColdStart=", isColdStart), func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				survivor, others := s.nodes[2], s.nodes[:2]
				pruned := s.buildEarlierReleasesDisk(survivor)
				pruned.pruned = storage.KeySet{{}}
				size := s.checker.log.Size()
				s.restores.isForkExpected = true
				if isColdStart {
					for _, n := range others {
						n.crash()
						n.restartFrom(removeEntryLinks(n.current.image))
					}
				}
				for range 2 { // The second start has a snapshot of the abandoned entries.
					survivor.restartFrom(pruned)
					s.runFor(5 * longWait)
					if status := survivor.getProcess().verifier.Replica.GetStatus(); !strings.Contains(status.WaitingFor, "empty this node's data directory") {
						reportViolation("registry", "%s waits for %q, expected an unconfirmed log", survivor.id, status.WaitingFor)
					}
					for _, n := range others {
						s.expectLogSize(n, size)
					}
					used := survivor.getProcess().disk
					survivor.crash()
					pruned = used.image
				}
				survivor.restartFrom(emptyImage)
				s.waitForRecovery(s.nodes...)
			})
		})
	}
}

// startTwoSalvagedStores starts both nodes on pruned stores of an earlier release, which have the same
// abandoned entries. It returns the size of the true log, and the intact disk of second.
func (s *scenario) startTwoSalvagedStores(first, second *node, isolated ...*node) (size uint64, intact image) {
	pruned := s.buildEarlierReleasesDisk(first)
	second.crash()
	intact = second.current.image
	other := removeEntryLinks(intact)
	pruned.pruned, other.pruned = storage.KeySet{{}}, storage.KeySet{{}}
	size = s.checker.log.Size()
	for key := (storage.Key{Space: host.SpaceRegistryLog, Round: size}); pruned.findRecord(key) != nil; key.Round++ {
		abandoned := *pruned.findRecord(key)
		abandoned.Position = 0
		other.records = append([]logRecord{abandoned}, other.records...)
	}
	s.restores.isForkExpected = true
	s.isolateNodes(isolated...)
	first.restartFrom(pruned)
	second.restartFrom(other)
	s.runFor(longWait)
	return size, intact
}

func TestEmptiedHolderOfAbandonedEntriesCountsOnce(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		first, second := s.nodes[4], s.nodes[3]
		size, _ := s.startTwoSalvagedStores(first, second)
		slowRefill := s.dropPackets(matchSender(second), matchReceiver(s.nodes[:3]...))
		second.restartFrom(emptyImage)
		s.runFor(5 * longWait)
		if !first.getProcess().verifier.Log.HasUnconfirmedTail() {
			reportViolation("registry", "%s has confirmed its log with one other holder, expected two", first.id)
		}
		s.network.removeFilter(slowRefill)
		s.runFor(5 * longWait)
		for _, n := range s.nodes[:4] {
			s.expectLogSize(n, size)
		}
		first.restartFrom(emptyImage)
		s.waitForRecovery(s.nodes...)
	})
}

func TestEmptiedDisksConfirmNoTailOfASalvagedStore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		survivor, intact, emptied := s.nodes[4], s.nodes[:2], s.nodes[2:4]
		pruned := s.buildEarlierReleasesDisk(survivor)
		pruned.pruned = storage.KeySet{{}}
		size := s.checker.log.Size()
		s.restores.isForkExpected = true
		survivor.restartFrom(pruned)
		s.runFor(longWait)
		images := map[topology.NodeID]image{}
		for _, n := range emptied {
			n.crash()
			images[n.id] = n.current.image
			n.restartFrom(emptyImage)
		}
		s.runFor(5 * longWait)
		for _, n := range intact {
			s.expectLogSize(n, size)
		}
		if status := survivor.getProcess().verifier.Replica.GetStatus(); !strings.Contains(status.WaitingFor, "qcmesh restore --group 0") {
			reportViolation("registry", "%s waits for %q, expected the advice to keep its disk", survivor.id, status.WaitingFor)
		}
		for _, n := range emptied {
			n.restartFrom(images[n.id])
		}
		survivor.restartFrom(emptyImage)
		s.waitForRecovery(s.nodes...)
	})
}

func TestUnconfirmedTailOutsideTheRegistryGroupKeepsItsDisk(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		survivor, emptied := s.nodes[9], s.nodes[7:9]
		pruned := s.buildEarlierReleasesDisk(survivor)
		pruned.pruned = storage.KeySet{{}}
		s.restores.isForkExpected = true
		survivor.restartFrom(pruned)
		s.runFor(longWait)
		images := map[topology.NodeID]image{}
		for _, n := range emptied {
			n.crash()
			images[n.id] = n.current.image
			n.restartFrom(emptyImage)
		}
		s.runFor(5 * longWait)
		if status := survivor.getProcess().verifier.Replica.GetStatus(); !strings.Contains(status.WaitingFor, "qcmesh restore --all") {
			reportViolation("registry", "%s waits for %q, expected the advice to keep its disk", survivor.id, status.WaitingFor)
		}
		for _, n := range emptied {
			n.restartFrom(images[n.id])
		}
		survivor.restartFrom(emptyImage)
		s.waitForRecovery(s.nodes...)
	})
}

func TestKnownIssueSalvagedMajorityConfirmsAbandonedEntries(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		first, second := s.nodes[2], s.nodes[1]
		size, intact := s.startTwoSalvagedStores(first, second, s.nodes[0])
		verifier := first.getProcess().verifier
		expectKnownIssue(verifier.Registry.Size() > size && !verifier.Log.HasUnconfirmedTail())
		first.restartFrom(emptyImage)
		second.restartFrom(intact)
	})
}

func TestRestoredMeshOfAnEarlierReleaseStartsWithALaggingNode(t *testing.T) {
	for _, lostCount := range []int{0, 1} {
		t.Run(fmt.Sprint("lostCount=", lostCount), func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				s.rollBackMesh(s.backUpMesh(), s.nodes...)
				s.applyUpdate(s.orderRestores(1))
				s.waitUntilSettled()
				s.runFor(longWait)
				s.nodes[2].crash()
				s.applyAtFirstOwner(buildScenarioEpoch(2))
				s.nodes[0].crash()
				s.nodes[1].crash()
				for index, n := range s.nodes {
					if index < lostCount { // Only node-1 then has the last entry.
						n.restartFrom(emptyImage)
					} else {
						n.restartFrom(removeEntryLinks(n.current.image))
					}
				}
				s.waitForRecovery(s.nodes...)
				s.expectLogSize(s.nodes[2], s.checker.log.Size())
			})
		})
	}
}

// abandonEpochInRestore returns the disks that a finished restore has abandoned, and the index at which their logs fork.
func (s *scenario) abandonEpochInRestore() (abandoned []image, forkIndex uint64) {
	abandoned, forkIndex = s.abandonEpoch(func() {}, s.nodes...), s.restores.sharedSize
	s.applyUpdate(s.orderRestores(1))
	s.waitUntilSettled()
	s.runFor(longWait)
	return abandoned, forkIndex
}

func removeSnapshot(content image) image {
	return content.removeRecords(func(key storage.Key) bool { return key.Space == host.SpaceSnapshot })
}

func TestSalvageThatRevivesAnAbandonedEntryIsRefilled(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		abandoned, forkIndex := s.abandonEpochInRestore()
		damaged, key := s.nodes[4], storage.Key{Space: host.SpaceRegistryLog, Round: forkIndex}
		revived := removeSnapshot(damaged.current.image)
		revived.origin, revived.findRecord(key).value = storage.OriginSalvaged, abandoned[damaged.id].findRecord(key).value
		damaged.restartFrom(revived)
		s.waitForRecovery(damaged)
	})
}

func TestBackupWithARestoreOrderThatPullsAnAbandonedLogIsRefilled(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		abandoned := s.abandonEpoch(func() {}, s.nodes...)
		seals, old, ordered := s.orderRestores(1), s.nodes[3], s.nodes[4]
		backup := ordered.current.image
		s.applyUpdate(seals)
		s.waitUntilSettled()
		partition := s.isolateNodes(old, ordered)
		old.restartFrom(abandoned[old.id])
		ordered.replaceData(backup)
		ordered.start()
		approveLogs(old)
		s.runFor(longWait)
		s.expectLogSize(ordered, s.restores.abandonedLog.Size())
		s.network.removeFilter(partition)
		s.waitForRecovery(old, ordered)
	})
}

func TestSalvageBeforeARestoresSealRevivesNoAbandonedEntry(t *testing.T) {
	for _, ids := range [][]int{{4}, {3, 4}, {9}, {8, 9}, {4, 9}} {
		t.Run(fmt.Sprint("nodes ", ids), func(t *testing.T) {
			runScenario(t, 5, 2, func(s *scenario) {
				abandoned := s.abandonEpoch(func() {}, s.nodes...)
				seals, key := s.orderRestores(2), storage.Key{Space: host.SpaceRegistryLog, Round: s.restores.sharedSize}
				s.proposeAtRegistry()
				s.runFor(longWait)
				s.runUntil(s.checker.checkLogsEqual)
				s.runFor(longWait)
				for _, id := range ids {
					revived := removeSnapshot(s.nodes[id].current.image)
					revived.origin, revived.findRecord(key).value = storage.OriginSalvaged, abandoned[id].findRecord(key).value
					s.nodes[id].restartFrom(revived)
				}
				s.runFor(10 * longWait)
				s.runUntil(s.checker.checkLogsEqual)
				s.applyUpdate(seals)
			})
		})
	}
}
