package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func TestRecoveryThatEveryNodeAnswersWaitsForNoTimeout(t *testing.T) {
	const timeout = longWait / 5
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas, " owners"), func(t *testing.T) {
			runScenario(t, replicas, 3, func(s *scenario) {
				s.isOperatorEager = true
				for _, restarted := range [][]*node{s.nodes[:1], s.getOwners(1), s.nodes} {
					for _, n := range restarted {
						n.restartProcess()
					}
					s.runUntilTimeout(timeout, func() error { return checkActive(s.nodes) })
				}
			})
		})
	}
}

// Node 0 has a new log, so its peers' cursors are void. That comparison never ends here.
func TestColdStartAfterASalvageDoesNotWaitForTheWholeLog(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.acceptManyKeys()
		s.runFor(longWait)
		s.dropPackets(hasType[*wire.Report])
		n := s.nodes[0]
		salvaged := n.current.removeRecords(func(key storage.Key) bool { return key.Round == certificateX.key.Round+manyKeyCount })
		salvaged.origin = storage.OriginSalvaged
		n.restartFrom(salvaged)
		s.waitForRecovery(n)
		s.dropPackets(hasType[*wire.ScanReply], matchSender(n))
		for _, owner := range s.nodes {
			owner.restartProcess()
		}
		s.runUntilTimeout(maxOutageDuration, func() error { return checkActive(s.nodes) })
	})
}

// salvageDisks stops all nodes, and starts them with damage that no salvage can name on the first count disks.
func (s *scenario) salvageDisks(count int) {
	s.decideAll(certificateX)
	s.runFor(longWait)
	s.crashAllNodes()
	for _, n := range s.nodes[:count] {
		salvaged := n.current.image
		salvaged.origin = storage.OriginSalvaged
		n.replaceDisk(salvaged)
	}
	s.startAllNodes()
}

func TestUnattributedDamageOnThreeDisksOfSixNeedsNoRestore(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.salvageDisks(3)
		s.runUntilTimeout(maxOutageDuration, func() error { return checkActive(s.nodes) })
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

// The damaged disks may have been the only ones with an acceptance.
func TestLimitUnattributedDamageOnAMajorityHoldsUntilARestore(t *testing.T) {
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas, " owners"), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				s.salvageDisks(s.layout.Majority())
				s.requireHold(s.nodes, certificateX)
				s.restoreGroup(0)
			})
		})
	}
}

// Otherwise node 0 could not refute a second first start of the other four.
func TestFirstStartFencesAtEveryOwner(t *testing.T) {
	t.Parallel()
	s := &scenario{newMesh(meshConfig{replicas: 5, groupCount: 1}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	if err := catchViolation(func() {
		fences := s.dropPackets(hasType[*wire.Fence], matchSender(s.nodes[1:]...))
		s.waitForRecovery(s.nodes[0])
		s.isolateNodes(s.nodes[0])
		s.network.removeFilter(fences)
		s.runFor(2 * maxOutageDuration)
		if count := s.countVoters(0); count != 1 {
			reportViolation("the first start", "%d owners are active, expected only node-0", count)
		}
		s.repairMesh()
	}); err != nil {
		t.Fatal(err)
	}
}

// Group 1 returns to machines that an earlier release has left. Only the reports that group 0 has stored reveal that.
func TestUpgradeCountsTheReportsThatAnEarlierReleaseHasStored(t *testing.T) {
	runUpgradeScenario(t, 3, 2, func(s *scenario) {
		owners := s.getOwners(1)
		var backups []disk
		for _, n := range owners {
			n.getProcess().downgradeNode()
			backups = append(backups, *n.current)
		}
		s.repairMesh()
		s.decideAll(s.moveToGroup(certificateX, 1))
		s.runFor(witnessDelay)
		for _, n := range s.getOwners(0) {
			n.getProcess().downgradeNode()
		}
		for slot, n := range owners {
			n.replaceMachine(backups[slot].image, backups[slot].machine)
		}
		s.startAllNodes()
		s.requireKnownStale(owners)
		s.restoreGroup(1)
	})
}

func TestMachineThatWasBootedInIsolationRecoversFromItsActivePeers(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		booted := s.bootBackup(func() { s.restartGroup(0) })
		s.waitUntilSettled()
		s.expectUndisturbed(listProcesses(s.nodes[1:]), func() { s.nodes[0].restartFrom(booted[0]) })
		s.waitForRecovery(s.nodes[0])
	})
}

// acceptValueAtFirstNode leaves an entry in the register of node 0 alone. A machine from a rehearsal can have the same disk.
func (s *scenario) acceptValueAtFirstNode() {
	n := s.nodes[0]
	s.prepareBallot(n)
	s.runFor(longWait)
	proposals := s.dropPackets(hasType[*wire.Proposal], matchReceiver(s.nodes[1:]...))
	s.proposeValue(n.getProcess(), "rehearsed")
	s.runFor(shortWait)
	if register := n.getProcess().verifier.Log.Acceptor.GetState(); !register.HasValue() {
		s.t.Fatal("node-0 has no accepted value, so the scenario did not reach its situation")
	}
	n.crash()
	s.runFor(shortWait)
	s.network.removeFilter(proposals)
}

func TestAcceptedValueOfAnUnvouchedDiskBecomesNoEntry(t *testing.T) {
	for name, restartedCount := range map[string]int{"beside an active majority": 1, "in a cold start": 3} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
				s.acceptValueAtFirstNode()
				expectedSize := s.checker.log.Size()
				s.isOperatorAbsent = true
				for _, n := range s.nodes[:restartedCount] {
					n.restartProcess()
				}
				s.waitForRecovery(s.nodes...)
				s.runFor(maxOutageDuration)
				if size := s.checker.log.Size(); size != expectedSize {
					reportViolation("restore", "the registry log has %d entries, expected %d", size, expectedSize)
				}
			})
		})
	}
}

// The value may be chosen, with its other holders silent, stale and down.
func TestUnvouchedDiskWithAnAcceptedValueCountsOnlyAfterAStatement(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.acceptValueAtFirstNode()
		s.isOperatorAbsent = true
		s.nodes[5].crash()
		for _, n := range s.nodes[:2] {
			n.restartProcess()
		}
		s.runFor(maxOutageDuration)
		for _, p := range listProcesses(s.nodes[:2]) {
			if status := p.verifier.Recovery.GetStatus(); !status.NeedsResume {
				reportViolation("trust", "%s waits for %q, expected it to ask for a statement", p, status.WaitingFor)
			}
		}
		s.isOperatorAbsent = false
		s.waitForRecovery(s.nodes[:5]...)
	})
}

// The active peers store each request, so their reports keep overtaking their replies.
func TestRestartWhileASiteIsDownEndsUnderLoad(t *testing.T) {
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas, " owners"), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				s.isOperatorEager = true
				running, next := s.stopSite(0), certificateX
				running[0].restartProcess()
				for deadline := s.now + maxOutageDuration; running[0].findVoter() == nil; s.runFor(shortWait) {
					if s.now > deadline {
						reportViolation("progress", "%v", checkActive(running))
					}
					next.key.Round++
					running[1].getProcess().submit(next)
				}
			})
		})
	}
}
