package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// firstVoteTimeout is the goal for a start's first vote, whatever the size of the store.
const firstVoteTimeout = 2 * time.Second

func runInGroupsOfFiveAndSix(t *testing.T, script func(*scenario)) {
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) { runScenario(t, replicas, 1, script) })
	}
}

// stallCopies stands in for a store of any size: no log is copied to nodes.
func (s *scenario) stallCopies(nodes ...*node) *filter {
	return s.dropPackets(hasType[*wire.Scan], matchSender(nodes...))
}

func (s *scenario) waitForEarlyVotes(nodes ...*node) {
	s.runUntilTimeout(firstVoteTimeout, func() error {
		for _, n := range nodes {
			if n.findEarlyVoter() == nil {
				return fmt.Errorf("%s waits for %s", n.id, n.getProcess().verifier.Recovery.GetStatus().WaitingFor)
			}
		}
		return nil
	})
	s.runFor(shortWait)
}

func isEarlyReply(p *packet) bool {
	return hasType[*wire.RoundScanReply](p) || hasType[*wire.KeyCopyReply](p)
}

// submitTo asks only owners for their votes.
func (s *scenario) submitTo(submitted submission, owners ...*node) *call {
	client := s.addServiceWithoutLookups(s.layout.Replicas)
	client.addCut(cut{nodes: slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(owners, n) })})
	submittedCall := client.submitOnceToFirstGroup(submitted)
	s.waitForResult(submittedCall)
	client.resetConnections()
	return submittedCall
}

// requireNoVoteWithoutX asks n for its vote on Y, after which it must have the mark of X or its prune, or not serve the key.
func (s *scenario) requireNoVoteWithoutX(n *node) {
	s.submitTo(certificateY, n)
	p := n.getProcess()
	epoch := p.verifier.Registry.FindEpoch(scenarioKey.Committee, scenarioKey.Epoch)
	if !epoch.IsPruned(scenarioKey.Round) && p.verifier.Replica.Keys.IsServingKey(storage.Key{Space: epoch.ID, Round: scenarioKey.Round}) &&
		!hasMark(s.checker.loadDurableRecord(p.disk, scenarioKey), certificateX.digest) {
		reportViolation("P5", "%s votes on %s without the mark of its accepted digest", p, scenarioKey)
	}
}

func buildXAt(round uint64) submission {
	x := certificateX
	x.key.Round = round
	return x
}

func TestSchedulesWithSlowCopies(t *testing.T) {
	requireSituations(t, runSchedules(t, RunSlowCopySchedule, (*scheduleCount+7)/8), earlyVote, secondFirstStart)
}

func TestRefillingOwnerVotesOnNewKeysAfterItsSourcesFail(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		refilling, majority := s.nodes[0], s.layout.Majority()
		s.acceptAt(s.nodes[:majority]...)
		s.stallCopies(refilling)
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		for _, n := range s.nodes[majority:] {
			n.crash()
		}
		s.runFor(5 * longWait) // The attempt has ended, and no other can begin.
		s.requireReason(s.submitTo(buildXAt(scenarioKey.Round+1), s.nodes...), certificate.ReasonQuorumMet)
		s.requireReason(s.nodes[1].getProcess().submit(buildXAt(scenarioKey.Round+2)), certificate.ReasonQuorumMet)
		s.requireReason(s.submitTo(certificateX, s.nodes...), certificate.ReasonNoMajority)

		v := refilling.getProcess().verifier
		if status := v.Recovery.GetStatus(); v.Replica.IsServing() || !status.KnownStale || !strings.Contains(status.WaitingFor, "already votes") {
			reportViolation("trust", "%s has the status %+v, expected a stale disk that votes and is not ready", refilling.id, status)
		}
	})
}

func TestDamagedOwnerVotesDuringItsComparison(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		damaged, voters := s.nodes[0], s.nodes[:s.layout.Majority()]
		s.acceptAt(voters...)
		s.stallCopies(damaged)
		damaged.restartFrom(damaged.salvageImage(s.checker.findEpoch(scenarioKey).ID))
		s.waitForEarlyVotes(damaged)
		s.requireReason(s.submitTo(certificateX, voters...), certificate.ReasonQuorumMet)
	})
}

// Each of these keys is below the epoch's highest round, so the owner copies it first.
func TestRandomAndEnormousRoundsGetEarlyVotes(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		refilling, voters := s.nodes[0], s.nodes[:s.layout.Majority()]
		s.acceptAt(voters...)
		s.requireReason(s.submitTo(buildXAt(math.MaxUint64), s.nodes...), certificate.ReasonQuorumMet)
		s.stallCopies(refilling)
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		for range 4 {
			s.requireReason(s.submitTo(buildXAt(s.random.Uint64()), voters...), certificate.ReasonQuorumMet)
		}
		s.requireReason(refilling.getProcess().serve(buildXAt(s.random.Uint64()), func(*call) {}), certificate.ReasonQuorumMet)
		s.requireNoVoteWithoutX(refilling)
	})
}

func TestGroupDecidesSoonAfterARestartDuringARefill(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		s.acceptAt(s.nodes[:s.layout.Majority()]...)
		s.stallCopies(s.nodes...)
		s.nodes[0].restartFrom(emptyImage)
		s.waitForEarlyVotes(s.nodes[0])
		s.requireReason(s.submitTo(buildXAt(scenarioKey.Round+1), s.nodes...), certificate.ReasonQuorumMet)
		s.crashAllNodes()
		s.startAllNodes()
		if !s.hasDeclaredAnchors {
			s.runFor(firstVoteTimeout) // The operator resumes the group.
		}
		s.waitForEarlyVotes(s.nodes...)
		for _, round := range []uint64{scenarioKey.Round, scenarioKey.Round + 2} {
			s.requireReason(s.submitTo(buildXAt(round), s.nodes...), certificate.ReasonQuorumMet)
		}
		s.requireTrust(quorum.Trusted, s.nodes[1:]...)
	})
}

// Only the peers that lack X answer, at first about their rounds and the key, and then only about the key.
func TestEarlyVoteNeedsEnoughSources(t *testing.T) {
	runInGroupsOfFiveAndSix(t, func(s *scenario) {
		refilling, holders := s.nodes[0], s.nodes[:s.layout.Majority()]
		s.acceptAt(holders...)
		s.stallCopies(refilling)
		rounds := s.dropPackets(hasType[*wire.RoundScanReply], matchSender(holders...))
		keys := s.dropPackets(hasType[*wire.KeyCopyReply], matchSender(holders...))
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		for _, next := range []*filter{rounds, keys} {
			s.requireNoVoteWithoutX(refilling)
			s.network.removeFilter(next)
			s.runFor(longWait)
		}
		s.requireNoVoteWithoutX(refilling)
	})
}

func TestEarlyMergeAndReadCopyTheKey(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptAt(s.nodes[:3]...)
		s.stallCopies(s.nodes[0])
		s.dropPackets(hasType[*wire.Merge], matchReceiver(s.nodes[1:3]...))
		s.dropPackets(hasType[*wire.Read], matchReceiver(s.nodes[1:3]...))
		keys := s.dropPackets(hasType[*wire.KeyCopy])
		s.nodes[0].restartFrom(emptyImage)
		s.waitForEarlyVotes(s.nodes[0])
		s.nodes[3].getProcess().readRecord(scenarioKey)
		s.runFor(2 * longWait)
		s.requireReason(s.nodes[3].getProcess().submit(certificateY), certificate.ReasonNoMajority)
		s.requireReason(s.submitTo(certificateY, s.selectNodes(0, 3, 4)...), certificate.ReasonNoMajority)

		s.network.removeFilter(keys)
		s.runFor(longWait)
		s.expectRefusalOfY(s.nodes[3].getProcess())
	})
}

// Of the owners that accepted X, one is silent, and one refills.
func TestEarlyVoteBesideASilentOwner(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		refilling, silent := s.nodes[0], s.nodes[3]
		snapshot := s.takeIdleSnapshots(silent)[0]
		s.acceptAt(s.nodes[:4]...)
		s.dropPackets(hasType[*wire.WitnessReply], matchReceiver(silent))
		snapshot.resumeProcess(resumption{})
		s.stallCopies(refilling)
		s.dropPackets(isEarlyReply, matchSender(s.nodes[1:3]...))
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		s.requireNoVoteWithoutX(refilling)
	})
}

func TestHalfFilledOwnerIsNoSource(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		backup := s.nodes[0].current.image // A disk that was never active would not count anyway.
		s.acceptAt(s.nodes[:3]...)
		s.stallCopies(s.nodes[0])
		s.nodes[0].restartFrom(backup)
		s.waitForEarlyVotes(s.nodes[0])
		s.isolateNodes(s.nodes[2])
		s.dropPackets(hasType[*wire.WitnessReply]) // A report would also show that the first disk is stale.
		s.nodes[1].restartFrom(emptyImage)
		s.runFor(longWait)
		s.expectStillRecovering(s.nodes[1])
		s.requireNoVoteWithoutX(s.nodes[1])
	})
}

// The snapshot's highest rounds are from before X, and it lacks its own vote for X.
func TestResumedEarlyVoterListsTheRoundsAgain(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		refilling := s.nodes[0]
		s.dropPackets(hasType[*wire.Report])
		s.stallCopies(refilling)
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		snapshot := s.takeIdleSnapshots(refilling)[0]
		s.requireReason(s.submitTo(certificateX, s.nodes[:3]...), certificate.ReasonQuorumMet)
		snapshot.resumeProcess(resumption{hasSignal: true})
		s.runFor(2 * longWait)
		s.requireNoVoteWithoutX(refilling)
	})
}

// Owner 1 lists no round while it is stale, and is then the only trusted owner with X.
func TestListOfAStaleSourceDoesNotCountAfterItsRecovery(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		stale, waiting := s.nodes[:3], s.selectNodes(0, 2)
		backups := []image{stale[0].current.image, stale[1].current.image, stale[2].current.image}
		s.acceptAt(s.nodes[:4]...)
		s.stallCopies(waiting...)
		secondCopy := s.stallCopies(s.nodes[1])
		s.dropPackets(isEarlyReply, matchSender(s.nodes[3]))
		for index, n := range stale {
			n.replaceData(backups[index])
		}
		startNodes(stale...)
		s.waitForEarlyVotes(stale...)

		s.network.removeFilter(secondCopy)
		s.waitForRecovery(s.nodes[1])
		s.dropPackets(isEarlyReply, matchSender(s.nodes[1]))
		s.nodes[3].crash()
		s.runFor(8 * longWait)
		s.requireNoVoteWithoutX(s.nodes[0])
	})
}

func TestEarlyVoterLearnsThePruneThatHidesAKey(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		refilling := s.nodes[0]
		s.acceptAt(s.nodes[:3]...)
		s.stallCopies(refilling)
		rounds := s.dropPackets(hasType[*wire.RoundScan])
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		s.dropPackets(hasType[*wire.LogEntries], matchReceiver(refilling))
		result := s.nodes[1].getProcess().proposeUpdate(buildPruneUpdate(scenarioKey.Round))
		s.runUntil(func() error { return *result })
		s.runFor(shortWait)
		s.network.removeFilter(rounds)
		s.runFor(longWait / 2)
		s.requireNoVoteWithoutX(refilling)
	})
}

// The first pages of a round scan have only the newest epochs.
func TestEarlyVoterListsEveryPageOfRounds(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		const laterEpochCount = 300
		refilling, later := s.nodes[0], new(registry.Update)
		for epoch := range uint64(laterEpochCount) {
			later.Committees = append(later.Committees, buildScenarioEpoch(2+epoch).Committees...)
		}
		s.applyUpdate(later)
		s.acceptAt(s.nodes[:3]...)
		s.stallCopies(refilling)
		lastPage := s.dropPackets(func(p *packet) bool {
			scan, isScan := p.message.(*wire.RoundScan)
			return isScan && scan.First == 0
		})
		keys := s.dropPackets(hasType[*wire.KeyCopy])
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		s.requireNoVoteWithoutX(refilling)

		s.network.removeFilter(lastPage)
		s.runFor(3 * longWait)
		s.requireReason(s.submitTo(buildXAt(scenarioKey.Round+1), s.nodes[:3]...), certificate.ReasonQuorumMet)
		s.network.removeFilter(keys)
	})
}

func TestRestoredGroupCastsNoEarlyVote(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptAt(s.nodes...)
		for _, n := range s.nodes[:3] {
			n.restartFrom(emptyImage)
		}
		s.runFor(3 * longWait)
		s.stopFaults()
		copies := s.stallCopies(s.nodes...)
		s.schedule(2*longWait, func() {
			if slices.ContainsFunc(s.nodes, func(n *node) bool { return n.findEarlyVoter() != nil }) {
				reportViolation("P5", "an owner votes between a restore's order and its seals")
			}
			s.network.removeFilter(copies)
		})
		s.applyUpdate(s.orderRestores(s.getGroupCount()))
	})
}

// A fence reply with a successor's incarnation and some merges arrive in one batch.
func TestEarlyVoterStopsAtItsSuccessorsFence(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		refilling := s.nodes[0]
		s.stallCopies(refilling)
		replies := s.holdPackets(hasType[*wire.FenceReply], matchSender(s.nodes[4]))
		refilling.restartFrom(emptyImage)
		s.waitForEarlyVotes(refilling)
		for _, held := range replies.held {
			fenced := &held.message.(*wire.FenceReply).State.Fenced[0]
			*fenced = fenced.Next(0)
		}
		submitMerges := func(firstRound uint64) {
			for round := range uint64(8) {
				s.nodes[1].getProcess().submit(buildXAt(firstRound + round))
			}
			s.runFor(shortWait)
		}
		refilling.getProcess().pause(5 * shortWait)
		submitMerges(10)
		s.releasePackets(replies)
		submitMerges(20)
		s.runFor(longWait)
	})
}

func TestLateReportEndsEarlyVotes(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		accepted := s.runUnreportedRollback(func(owners []*node, backups []image) {
			s.stallCopies(owners...)
			for index, n := range owners {
				n.revertMachine(backups[index])
			}
			startNodes(owners...)
			s.waitForEarlyVotes(owners...)
		}, 0, keepBackups)
		s.requireNoVerdict(s.addService(serviceConfig{}), buildConflict(accepted))
		s.restoreMesh()
	})
}
