package simulation

import (
	"fmt"
	"testing"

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
		if survivor.getProcess().verifier.Log.Entries.HasWithheldTail() {
			reportViolation("progress", "%s distrusts its disk, although the order of its writes shows which entries are abandoned", survivor.id)
		}
		s.waitForRecovery(survivor)
		s.expectLogSize(survivor, size)
		s.restartSequentially(survivor)
		s.expectLogSize(survivor, size)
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
