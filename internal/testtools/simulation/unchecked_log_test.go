package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// rehearseOnBackup returns the disks of a backup on which rehearse has run. The real group then starts more often than that copy.
func (s *scenario) rehearseOnBackup(rehearse func()) []image {
	rehearsed := s.bootBackup(rehearse)
	s.waitUntilSettled()
	for range 3 {
		for group := range len(s.nodes) / s.layout.Replicas {
			s.restartGroup(s.nodes[group*s.layout.Replicas].group)
		}
	}
	return rehearsed
}

// The real log does not change after the backup, so the rehearsal's log extends it without a fork.
func TestMeshTakesNoRegistryEntryFromABootedBackup(t *testing.T) {
	for _, id := range []int{4, 7} {
		for _, isColdStart := range []bool{false, true} {
			t.Run(fmt.Sprint("node ", id, ", cold start ", isColdStart), func(t *testing.T) {
				runScenario(t, 5, 2, func(s *scenario) {
					rehearsed := s.rehearseOnBackup(func() { s.acceptInNewEpoch(0) })
					expectedSize := s.checker.log.Size()
					s.nodes[id].replaceData(rehearsed[id])
					for _, n := range s.nodes {
						if isColdStart || n == s.nodes[id] {
							n.restartProcess()
						}
					}
					s.runFor(5 * longWait)
					s.waitUntilSettled()
					for _, n := range s.nodes {
						s.expectLogSize(n, expectedSize)
					}
				})
			})
		}
	}
}

func TestRehearsedRestoreOnOneDiskStopsNoActiveGroup(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		rehearsed := s.rehearseOnBackup(func() { s.applyUpdate(s.orderRestores(1)) })
		expectedSize := s.checker.log.Size()
		s.nodes[4].replaceData(rehearsed[4])
		s.nodes[4].start()
		s.runFor(5 * longWait)
		for _, n := range s.nodes[:4] {
			if s.expectLogSize(n, expectedSize); n.findVoter() == nil {
				reportViolation("restore", "%s stopped voting for one rehearsed disk", n.id)
			}
		}
		s.nodes[4].restartFrom(emptyImage)
	})
}

func TestStoppedWitnessWithARehearsedRestoreBlocksNoColdStart(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		rehearsed, witness := s.rehearseOnBackup(func() { s.applyUpdate(s.orderRestores(2)) }), s.nodes[7]
		s.acceptInNewEpoch(0)
		for _, n := range s.nodes {
			n.crash()
		}
		witness.replaceData(rehearsed[witness.id])
		for _, n := range append(s.nodes[:4:4], witness) {
			n.start()
		}
		s.runFor(5 * longWait)
		witness.crash()
		for _, n := range s.nodes[4:] {
			if n != witness {
				n.start()
			}
		}
		s.runFor(25 * time.Second)
		for _, n := range s.nodes[:5] {
			if n.findVoter() == nil {
				reportViolation("cold start", "%s waits for %s", n.id, n.getProcess().verifier.Recovery.GetStatus().WaitingFor)
			}
		}
		witness.restartFrom(emptyImage)
	})
}

// The new machines have the formatted stores of an installation. As in `qcmesh restore`, the orders wait until every node has the longest log.
func TestSecondRestoreWithEmptyMachines(t *testing.T) {
	for _, kept := range [][]topology.NodeID{{0}, {0, 1}, {0, 1, 2}, {5, 6}, {5, 6, 7, 8, 9}} {
		t.Run(fmt.Sprint("backups of ", kept), func(t *testing.T) {
			groupCount := int(kept[0])/5 + 1
			runScenario(t, 5, groupCount, func(s *scenario) {
				s.applyUpdate(s.orderRestores(groupCount))
				s.waitUntilSettled()
				backup := s.backUpMesh()
				s.restartGroup(s.nodes[kept[0]].group)
				s.crashAllNodes()
				for _, n := range s.nodes {
					if slices.Contains(kept, n.id) {
						n.replaceData(backup.disks[n.id])
					} else {
						n.replaceDisk(image{origin: storage.OriginFormatted})
					}
				}
				s.runFor(witnessDelay)
				for _, n := range s.nodes {
					n.start()
				}
				s.runFor(longWait)
				for _, n := range s.nodes[:5] {
					if status := n.getProcess().verifier.Recovery.GetStatus(); !status.NeedsRestore {
						reportViolation("restore", "%s waits for %q, expected it to ask for a restore", n.id, status.WaitingFor)
					}
				}
				approveLogs(s.nodes[kept[0]])
				s.runUntil(s.checker.checkLogsEqual)
				s.applyUpdate(s.orderRestores(groupCount))
			})
		})
	}
}

// Three newly installed witnesses have no reports, so they cannot show that group 0 is new too.
func TestNewlyInstalledWitnessesStartNoGroup(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		s.decideAll(s.moveToGroup(certificateX, 0))
		s.runFor(witnessDelay)
		s.crashAllNodes()
		s.runFor(witnessDelay)
		for _, n := range slices.Concat(s.nodes[:5], s.nodes[7:]) {
			n.restartFrom(image{origin: storage.OriginFormatted})
		}
		s.runFor(5 * longWait)
		for _, n := range s.nodes[:5] {
			if n.findVoter() != nil {
				reportViolation("P5", "%s is active on a new disk, although two witnesses with its reports have not answered", n.id)
			}
		}
		s.startAllNodes()
		s.runFor(longWait)
		s.runUntil(s.checker.checkLogsEqual)
		s.applyUpdate(s.orderRestores(2))
	})
}

func TestStaleMajorityTakesNoEntryWithoutAnApproval(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		rehearsed := s.rehearseOnBackup(func() { s.acceptInNewEpoch(0) })
		s.crashAllNodes()
		for index, content := range []image{rehearsed[0], emptyImage, emptyImage} {
			s.nodes[index].replaceData(content)
		}
		for _, n := range s.nodes {
			n.start()
		}
		s.runFor(5 * longWait)
		for _, n := range s.nodes[1:] {
			s.expectLogSize(n, s.checker.log.Size())
		}
		s.nodes[0].restartFrom(emptyImage)
		s.runFor(longWait)
		s.applyUpdate(s.orderRestores(1))
	})
}

// restartWithUnlearnedEntry restarts n, whose anchor is undeclared, while f keeps its last registry entry from its peers.
func (s *scenario) restartWithUnlearnedEntry(n *node, f *filter) {
	size := s.checker.log.Size()
	s.proposeAtRegistry()
	s.expectLogSize(n, size+1)
	s.isOperatorAbsent = true
	n.restartProcess()
	s.runFor(10 * longWait)
	s.expectStillRecovering(n)
	s.network.removeFilter(f)
	s.waitForRecovery(n)
}

// The checker reports an intact disk that is set aside.
func TestUnvouchedDiskKeepsAnEntryThatTheAcceptorsHaveNotLearned(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 5, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.restartWithUnlearnedEntry(s.nodes[0], s.dropPackets(func(p *packet) bool {
			return hasType[*wire.LogEntries](p) || hasType[*wire.Proposal](p) && p.from.node != s.nodes[0]
		}))
	})
}

func TestUnvouchedDiskKeepsAnEntryThatItsGroupHasNotReceived(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 5, groupCount: 2, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.restartWithUnlearnedEntry(s.nodes[5], s.dropPackets(hasType[*wire.LogEntries], matchReceiver(s.nodes[6:]...)))
	})
}

// The disk has pulled a rehearsal's entry without becoming active, so neither a fence nor a report shows that it is stale.
func TestUnvouchedDiskWithAnEntryThatWasNeverChosenIsSetAside(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 5, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		n, expectedSize := s.nodes[4], s.checker.log.Size()
		n.crash()
		content := n.current.image
		entry := codec.Append(nil, &registrylog.StoredEntry{
			PreviousHead: s.checker.log.Checkpoint().Head,
			Data:         codec.Append(nil, &registry.Entry{Updates: []authority.Signed{meshAuthority.Sign(buildScenarioEpoch(2))}}),
		})
		summary := storage.Summary{Key: storage.Key{Space: host.SpaceRegistryLog, Round: expectedSize}, Position: content.end}
		content.records = append(slices.Clip(content.records), logRecord{Summary: summary, value: entry, previousHash: content.hash})
		content.end, content.hash = content.end+storage.Position(recordHeaderSize+len(entry)), content.hash+1
		s.isOperatorAbsent, s.restores.isForkExpected = true, true
		n.restartFrom(content)
		if status := n.getProcess().verifier.Recovery.GetStatus(); status.Trust != quorum.Unvouched {
			s.t.Fatalf("the disk is %s, expected it to be unvouched", status.Trust)
		}
		s.waitForRecovery(n)
		s.restores.isForkExpected = false
		s.expectLogSize(n, expectedSize)
	})
}
