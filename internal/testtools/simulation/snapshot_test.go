package simulation

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// appendUntilSnapshot registers further epochs until the present entries are only
// on the nodes' disks, and a snapshot covers them.
func (s *scenario) appendUntilSnapshot() {
	const minAddedCount = 10
	size := s.checker.log.Size()
	for s.checker.log.Size() < size+minAddedCount || s.nodes[0].getProcess().verifier.Log.Entries.GetSnapshotHeader().Checkpoint.Size < size {
		s.applyUpdate(buildScenarioEpoch(100 + s.checker.log.Size()))
	}
	s.runFor(longWait)
}

func (s *scenario) expectStartFromSnapshot(n *node, isExpected bool) {
	if size := n.getProcess().snapshotSize; size > 0 != isExpected {
		reportViolation("snapshots", "%s started from a snapshot of %d entries, expected a snapshot: %t", n.id, size, isExpected)
	}
}

func (s *scenario) expectPrunedAtAllOwners() {
	s.t.Helper()
	s.waitUntilSettled()
	for _, n := range s.getKeyOwners() {
		for _, refused := range []submission{certificateX, certificateY} {
			result := s.expectVerdict(n.getProcess().submit(refused), certificate.VerdictRefuse)
			if result.Reason != certificate.ReasonSealed || !result.HistoryIncomplete {
				s.t.Fatalf("%s answered %+v, expected a seal and an incomplete history", n.id, result)
			}
		}
	}
}

func TestCompactedEpochStaysSealedOnOldAndEmptyDisks(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		owners := s.getKeyOwners()
		backup := owners[0].current.image
		s.expectVerdict(owners[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.appendUntilSnapshot()

		// Every node that can serve the old entries has itself started from a snapshot.
		s.restartSequentially(s.nodes...)
		s.expectStartFromSnapshot(owners[2], true)
		owners[0].restartFrom(backup)
		owners[1].restartFrom(emptyImage)
		s.expectPrunedAtAllOwners()

		size := s.checker.log.Size()
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch))
		if s.checker.log.Size() != size {
			t.Fatal("the compacted epoch was registered again")
		}
	})
}

func TestCompactedEpochStaysSealedAfterARestore(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.expectVerdict(s.getKeyOwners()[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.appendUntilSnapshot()
		s.runRestore(s.drawGroup())
		s.expectPrunedAtAllOwners()
	})
}

func TestSnapshotKeepsEvidenceAndPendingBarriers(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.dropPackets(hasType[*wire.BarrierReply])
		s.expectVerdict(s.getKeyOwners()[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.expectVerdict(s.getKeyOwners()[0].getProcess().submit(certificateY), certificate.VerdictRefuse)
		s.appendUntilSnapshot()
		if len(s.checker.log.Barriers.List()) == 0 {
			t.Fatal("no barrier is pending, so the scenario did not reach its situation")
		}
		s.restartSequentially(s.nodes...)
		s.expectStartFromSnapshot(s.nodes[0], true)
		s.stopFaults()
		s.expectQuarantined(selectSigners(5, 7))
	})
}

// The owner has deleted its records, so the coordinator must not report a complete history.
func TestOwnerThatCompactedAnEpochUpdatesALaggingCoordinator(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		x, y, owners := s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1), s.getOwners(1)
		s.confineRecords(owners[0])
		s.expectVerdict(owners[1].getProcess().submit(x), certificate.VerdictAccept)
		s.applyUpdate(&registry.Update{Seals: buildPruneUpdate(registry.AllRounds).Seals})
		s.runFor(longWait)
		lag := s.dropPackets(hasType[*wire.LogEntries], matchReceiver(owners[0]))
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.runFor(longWait)
		refusal := owners[0].getProcess().submit(y)
		s.runFor(shortWait)
		s.network.removeFilter(lag)
		if result := s.expectVerdict(refusal, certificate.VerdictRefuse); !result.HistoryIncomplete {
			t.Fatalf("%s answered %+v, expected an incomplete history", owners[0].id, result)
		}
	})
}

func TestSalvageBeforeASnapshotPullsTheLostEntry(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.appendUntilSnapshot()
		n := s.nodes[0]
		salvaged := n.current.removeRecords(func(key storage.Key) bool { return key == storage.Key{Space: host.SpaceRegistryLog} })
		salvaged.origin = storage.OriginSalvaged
		backupCount := len(n.backups)
		n.restartFrom(salvaged)
		s.expectStartFromSnapshot(n, false)
		s.waitUntilSettled()

		// A crash after the first commit leaves a disk that is no longer marked as salvaged.
		n.restartFrom(n.backups[backupCount])
	})
}

func TestSalvageKeepsTheSnapshotOnlyIfItLostNoMetadata(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.appendUntilSnapshot()
		for _, losesEntry := range []bool{false, true} {
			n := s.nodes[0]
			n.restartFrom(n.current.damageRecords(func(stored *logRecord) bool {
				return stored.Key.Space < host.FirstMetadataSpace || losesEntry && stored.Key == storage.Key{Space: host.SpaceRegistryLog}
			}))
			s.expectStartFromSnapshot(n, !losesEntry)
			s.waitUntilSettled()
		}
	})
}

// flipMiddleBit returns the image with a change in each record that matches.
func (i image) flipMiddleBit(matches func(storage.Key) bool) image {
	i.records = slices.Clone(i.records)
	for index := range i.records {
		if stored := &i.records[index]; matches(stored.Key) {
			stored.value = bytes.Clone(stored.value)
			stored.value[len(stored.value)/2] ^= 1
		}
	}
	return i
}

func TestNodeReplaysTheLogInsteadOfAWrongSnapshot(t *testing.T) {
	isChunk := func(key storage.Key) bool { return key.Space == host.SpaceSnapshot && key.Round > 0 }
	for name, damage := range map[string]func(image) image{
		"changed":    func(i image) image { return i.flipMiddleBit(isChunk) },
		"incomplete": func(i image) image { return i.removeRecords(isChunk) },
		"ahead of the log": func(i image) image {
			return i.removeRecords(func(key storage.Key) bool { return key.Space == host.SpaceRegistryLog && key.Round > 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				s.appendUntilSnapshot()
				s.nodes[0].restartFrom(damage(s.nodes[0].current.image))
				s.expectStartFromSnapshot(s.nodes[0], false)
			})
		})
	}
}

func TestForkBeforeASnapshotIsDetected(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		survivor, partition := s.rollBackAllButLastNode()
		p := s.nodes[0].getProcess()
		for epoch := uint64(100); p.verifier.Log.Entries.GetSnapshotHeader().Checkpoint.Size < 12; epoch++ {
			p.runEvent(func() { p.verifier.Log.ApplyUpdate(meshAuthority.Sign(buildScenarioEpoch(epoch)), func(error) {}) })
			s.runFor(longWait)
		}
		s.restartSequentially(s.getOwners(0)...)
		s.expectStartFromSnapshot(s.nodes[0], true)
		s.network.removeFilter(partition)
		s.runFor(10 * longWait)
		s.expectSplitView(survivor.getProcess(), "split view")
		s.expectSplitView(s.nodes[0].getProcess(), survivor.id.String())
		survivor.restartFrom(emptyImage)
		for _, n := range s.nodes {
			n.restartProcess()
		}
		s.restoreAfterFork()
	})
}
