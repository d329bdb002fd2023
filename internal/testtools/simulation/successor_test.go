package simulation

import (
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
	backup.disks[survivor.id] = survivor.current.loseEntry(backup.checker.log.Size() - 1).
		removeRecords(func(key storage.Key) bool { return key.Space == host.SpaceSnapshot })
	return backup, s.checker.log.Size()
}

func TestEntriesBehindAGapThatPeersFillJoinTheLogBeforeARestore(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		survivor := s.nodes[2]
		backup, size := s.backUpWithDamagedSurvivor(survivor)
		s.restores.isForkExpected = true
		s.rollBackMesh(backup, s.nodes...)
		s.runFor(longWait)
		s.expectLogSize(survivor, size)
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
		s.expectLogSize(survivor, size)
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
	earlier := survivor.current.removeRecords(func(key storage.Key) bool { return key.Space == host.SpaceSnapshot })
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

func TestKnownIssueEarlierReleasesPrunedStoreReplaysAbandonedEntries(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		survivor := s.nodes[2]
		pruned := s.buildEarlierReleasesDisk(survivor)
		pruned.pruned = storage.KeySet{{}}
		s.restores.isForkExpected = true
		s.isolateNodes(survivor)
		survivor.restartFrom(pruned)
		expectKnownIssue(survivor.getProcess().verifier.Registry.Size() > s.checker.log.Size())
		survivor.restartFrom(emptyImage)
	})
}
