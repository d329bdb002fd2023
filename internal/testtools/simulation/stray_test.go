package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// listProcesses returns the one process of each of nodes.
func listProcesses(nodes []*node) []*process {
	processes := make([]*process, len(nodes))
	for index, n := range nodes {
		processes[index] = n.getProcess()
	}
	return processes
}

// expectUndisturbed requires that processes serve, and go on serving for a while
// without a new incarnation.
func (s *scenario) expectUndisturbed(processes []*process, disturb func()) {
	s.t.Helper()
	var incarnations []uint64
	for _, p := range processes {
		incarnations = append(incarnations, uint64(p.verifier.Recovery.GetStatus().Incarnation))
	}
	disturb()
	s.runFor(5 * longWait)
	for index, p := range processes {
		if status := p.verifier.Recovery.GetStatus(); !p.verifier.Replica.IsServing() || uint64(status.Incarnation) != incarnations[index] {
			reportViolation("fencing", "%s has %+v and error %v, expected it to serve as incarnation %d", p, status, p.verifier.Err(), incarnations[index])
		}
	}
}

func (s *scenario) expectSplitView(p *process, expectedText string) {
	s.t.Helper()
	if err := p.verifier.Log.GetSplitView(); err == nil || !strings.Contains(err.Error(), expectedText) {
		reportViolation("log agreement", "%s reports %v, expected a split view with %q", p, err, expectedText)
	}
}

func TestStrayCopiesOfEveryNodeFenceNothing(t *testing.T) {
	for _, replicas := range []int{1, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			runScenario(t, replicas, 2, func(s *scenario) {
				s.expectUndisturbed(listProcesses(s.nodes), func() {
					for _, n := range s.nodes {
						n.startStray(n.current.image)
					}
				})
				if err := s.checkCopiesSettled(); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestStrayCopyDoesNotReplaceStoppedNode(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		n := s.nodes[0]
		n.crash()
		stray := n.startStray(image{})
		s.runFor(3 * longWait)
		if status := stray.verifier.Recovery.GetStatus(); !strings.Contains(status.WaitingFor, n.address) {
			t.Errorf("the stray copy waits for %q, expected it to name the address %s", status.WaitingFor, n.address)
		}
	})
}

func TestSupersededDiskReturnsUnchanged(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		n := s.nodes[0]
		first, second := n.getProcess(), n.duplicate(n.current.image)
		s.waitUntilSettled()
		s.expectVerdict(second.submit(certificateX), certificate.VerdictAccept)
		n.restartFrom(first.disk.image)
		s.waitForRecovery(n)
		s.isolateNodes(s.nodes[1:3]...)
		s.expectRefusalOfY(n.getProcess())
	})
}

// The second copy fences the first at one peer and stops. That peer then restarts.
func TestFenceThatOnlyRecoveringPeerHoldsDoesNotBlockIt(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		first := a.getProcess()
		s.dropPackets(hasType[*wire.Report])
		fences := s.dropPackets(hasType[*wire.Fence], matchReceiver(c))
		second := a.duplicate(a.current.image)
		s.runFor(shortWait)
		a.switchOff(second.disk)
		s.network.removeFilter(fences)
		b.restartProcess()
		if s.waitForRecovery(b); !first.isRunning() {
			t.Errorf("%s has stopped, although no active peer has told it of the fence", first)
		}
	})
}

// abandonEpoch rolls nodes back to before a registration, and returns the disks that had it.
func (s *scenario) abandonEpoch(beforeRollback func(), nodes ...*node) []image {
	return s.abandonEpochAfter(s.backUpMesh(), beforeRollback, nodes...)
}

// abandonEpochSilently is abandonEpoch under false declarations or statements, so that the groups start.
func (s *scenario) abandonEpochSilently(beforeRollback func(), nodes ...*node) []image {
	backup := s.backUpMesh()
	backup.isSilent = true
	return s.abandonEpochAfter(backup, beforeRollback, nodes...)
}

func (s *scenario) abandonEpochAfter(backup meshBackup, beforeRollback func(), nodes ...*node) []image {
	s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1))
	s.runFor(longWait)
	beforeRollback()
	return s.rollBackMesh(backup, nodes...)
}

func TestIncarnationsThatRestoreAbandonedSupersedeNobody(t *testing.T) {
	for _, restartedCount := range []int{1, 4} {
		t.Run(fmt.Sprint(restartedCount, " restarted"), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				backup := s.backUpMesh()
				for range 4 {
					s.restartSequentially(s.nodes[1 : 1+restartedCount]...)
				}
				abandoned := s.rollBackMesh(backup, s.nodes...)
				s.applyUpdate(s.orderRestores(1))
				s.waitUntilSettled()
				s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { s.nodes[0].restartFrom(abandoned[0]) })
				s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { revertMachines(s.nodes[:1], abandoned) })
			})
		})
	}
}

// The abandoned journal returns with its disk, so the node does not know that it is stale.
func TestMachineThatRestoreAbandonedSupersedesNobody(t *testing.T) {
	for _, restartedCount := range []int{1, 2} {
		t.Run(fmt.Sprint(restartedCount, " restarted"), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				backup := s.backUpMesh()
				for range 16 { // Incarnations rise by random steps, and these must exceed those of the restore.
					s.restartSequentially(s.nodes[1 : 1+restartedCount]...)
				}
				abandoned := s.rollBackMesh(backup, s.nodes...)
				s.applyUpdate(s.orderRestores(1))
				s.waitUntilSettled()
				s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { revertMachines(s.nodes[:1], abandoned) })
			})
		})
	}
}

// Without a restore, the later disk cannot recover. Its vector must stop no peer.
// Its record of their reports would show them their rollback, so that is dropped here.
func TestRecoveringNodeSupersedesNobody(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		backup := s.backUpMesh()
		for range 4 {
			s.restartSequentially(s.nodes...)
		}
		abandoned := s.rewindMesh(backup, s.nodes...)
		s.waitUntilSettled()
		s.dropPackets(hasType[*wire.WitnessReply])
		s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { s.nodes[0].restartFrom(abandoned[0]) })
		s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { revertMachines(s.nodes[:1], abandoned) })
		s.applyUpdate(s.orderRestores(1))
	})
}

func TestRegistryLogThatRestoreAbandonedIsSetAside(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		abandoned := s.abandonEpoch(func() {}, s.nodes...)
		s.applyUpdate(s.orderRestores(2))
		s.waitUntilSettled()
		s.expectUndisturbed(listProcesses(s.nodes[1:5]), func() {
			s.nodes[0].restartFrom(abandoned[0])
			s.nodes[5].restartFrom(abandoned[5])
		})
		if !s.coverage[obsoleteDisk] {
			t.Error("no disk was set aside")
		}
	})
}

// No node is active, so only the restore IDs tell which log is obsolete.
func TestColdStartSetsAbandonedLogAside(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		abandoned := s.abandonEpoch(func() {}, s.nodes...)
		s.applyUpdate(s.orderRestores(1))
		s.waitUntilSettled()
		s.nodes[1].restartProcess()
		s.nodes[2].restartProcess()
		s.nodes[0].restartFrom(abandoned[0])
	})
}

func TestColdStartLeavesOutAForkedDisk(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		abandoned := s.abandonEpochSilently(func() {}, s.nodes...)
		s.waitUntilSettled()
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 2))
		s.runFor(longWait)
		s.nodes[1].restartProcess()
		s.nodes[2].restartProcess()
		s.nodes[0].restartFrom(abandoned[0])
		s.runFor(10 * longWait)
		s.expectSplitView(s.nodes[0].getProcess(), "split view")
		s.nodes[0].restartFrom(emptyImage)
		s.runFor(10 * longWait)
		if err := s.nodes[1].getProcess().verifier.Log.GetSplitView(); err != nil {
			t.Errorf("%s still reports a %v", s.nodes[1].id, err)
		}
		s.applyUpdate(s.orderRestores(1))
	})
}

// The fork is from a boot of the backup, so it has no later report of an incarnation that the group knows.
func TestForkedDiskWithoutRestoreHoldsAlone(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		abandoned := s.bootBackup(func() { s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1)) })
		s.waitUntilSettled()
		s.restartGroup(0)
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 2))
		s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { s.nodes[0].restartFrom(abandoned[0]) })
		s.expectSplitView(s.nodes[0].getProcess(), "split view")
		s.restartSequentially(s.nodes[1])
		s.nodes[0].restartFrom(emptyImage)
	})
}

func TestRolledBackGroupWritesNoForkOfItsLatestDisk(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		abandoned := s.abandonEpoch(func() {}, s.nodes...)
		s.proposeAtRegistry()
		s.restores.abandonedLog = nil // The latest disk brings its entries back.
		s.nodes[0].restartFrom(abandoned[0])
		s.runFor(5 * longWait)
		s.requireHold(s.nodes[1:], certificateX)
		approveLogs(s.nodes[0])
		s.restoreGroup(0)
	})
}

// rollBackAllButLastNode leaves that node active with a longer log, behind a partition.
func (s *scenario) rollBackAllButLastNode() (survivor *node, partition *filter) {
	last := len(s.nodes) - 1
	// With reports of the lost period, it would stop the others before they meet its log.
	reports := s.dropPackets(hasType[*wire.Report], matchReceiver(s.nodes[last]))
	s.abandonEpochSilently(func() { partition, s.restores.isForkExpected = s.isolateNodes(s.nodes[last]), true }, s.nodes[:last]...)
	s.network.removeFilter(reports)
	s.waitForRecovery(s.getOwners(0)...)
	return s.nodes[last], partition
}

// proposeAtRegistry logs the scenario's third epoch without the checker.
func (s *scenario) proposeAtRegistry() {
	p := s.nodes[0].getProcess()
	p.runEvent(func() {
		p.verifier.Log.ApplyUpdate(meshAuthority.Sign(buildScenarioEpoch(scenarioKey.Epoch+2)), func(error) {})
	})
	s.runFor(longWait)
}

// restoreAfterFork ends a scenario of rollBackAllButLastNode once the logs agree.
func (s *scenario) restoreAfterFork() {
	s.runFor(longWait)
	s.restores.isForkExpected = false
	s.applyUpdate(s.orderRestores(s.getGroupCount()))
}

func TestForkBetweenActiveNodesHoldsBoth(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		survivor, partition := s.rollBackAllButLastNode()
		s.proposeAtRegistry()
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

// The operator passed --replaced for a node that was only cut off.
func TestReplacedNodeThatStillRunsHoldsAlone(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		survivor, partition := s.rollBackAllButLastNode()
		restore, p := meshAuthority.Sign(s.orderRestores(1)), s.nodes[0].getProcess()
		p.runEvent(func() { p.verifier.Log.ApplyUpdate(restore, func(error) {}) })
		s.runFor(longWait)
		s.expectUndisturbed(listProcesses(s.getOwners(0)), func() { s.network.removeFilter(partition) })
		s.expectSplitView(survivor.getProcess(), "restart it")
		survivor.restartProcess()
		s.runFor(longWait)
		s.restoreAfterFork()
	})
}

func (s *scenario) syncEvidence(p *process) error {
	result := errUnanswered
	p.runEvent(func() { p.verifier.Log.Syncer.SyncEvidence(func(err error) { result = err }) })
	s.runFor(2 * longWait)
	return result
}

// readLostRecord reads a key of the epoch that abandonEpoch registered.
func (s *scenario) readLostRecord(p *process) error {
	key, result := scenarioKey, errors.New("the read did not finish")
	key.Epoch++
	p.runEvent(func() {
		p.verifier.Coordinator.Reader.ReadRecord(key, func(_ *coordinator.RecordView, err error) { result = err })
	})
	s.runFor(2 * longWait)
	return result
}

// The restore has yet to replay the epoch, which may have had acceptances.
func TestLostEpochIsNotUnknownDuringRestoreOfRegistry(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.abandonEpoch(func() {}, s.nodes...)
		seals := s.orderRestores(2)
		s.restartSequentially(s.getOwners(0)...)
		for _, p := range listProcesses(s.nodes) {
			if err := s.readLostRecord(p); !errors.Is(err, host.ErrUnavailable) {
				reportViolation("majority reads", "%s read a lost epoch before the restore's end with error %v", p, err)
			}
		}
		s.applyUpdate(seals) // without a replay
		if err := s.readLostRecord(s.nodes[5].getProcess()); !errors.Is(err, coordinator.ErrUnknownCommittee) {
			t.Errorf("the error after the restore is %v, expected %v", err, coordinator.ErrUnknownCommittee)
		}
	})
}

func TestEvidenceIsNotListedDuringRestoreOfRegistry(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.abandonEpoch(func() {}, s.nodes...)
		seals := s.orderRestores(2)
		s.restartSequentially(s.getOwners(0)...)
		for _, p := range listProcesses(s.nodes) {
			if err := s.syncEvidence(p); !errors.Is(err, host.ErrUnavailable) {
				reportViolation("majority reads", "%s listed evidence before the restore's end with error %v", p, err)
			}
		}
		s.applyUpdate(seals)
		if err := s.syncEvidence(s.nodes[5].getProcess()); err != nil {
			t.Errorf("after the restore: %v", err)
		}
	})
}
