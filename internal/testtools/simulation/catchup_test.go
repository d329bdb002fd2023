package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// These scenarios cover the rules for voting before a copy ends, in the order of
// journal/large-store-design.md. runner/mutants_catchup.go removes the rules.

// attemptWait outlasts a recovery attempt whose copies get no replies.
const attemptWait = 4 * time.Second

// startRefill restarts n from content, and keeps it catching up until the result is removed.
func (s *scenario) startRefill(n *node, content image) *filter {
	copies := s.dropPackets(isCopyReply, matchReceiver(n))
	n.restartFrom(content)
	s.waitForActivation(n)
	s.requirePhase(n, "catching up")
	return copies
}

func (s *scenario) requirePhase(n *node, expected string) {
	actual := "recovering"
	if p := n.getProcess(); p.isCatchingUp() {
		actual = "catching up"
	} else if p.verifier.IsActive() {
		actual = "complete"
	}
	if actual != expected {
		reportViolation("recovery", "%s is %s, expected it to be %s", n.id, actual, expected)
	}
}

// acceptAtFirstThree leaves X on nodes 0 to 2 only.
func (s *scenario) acceptAtFirstThree() {
	s.confineRecords(s.nodes[3:]...)
	s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
}

func TestEmptyDiskVotesOnlyOnNewKeysAfterTwoOwnersFail(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a := s.nodes[0]
		s.acceptAtFirstThree()
		s.network.removeFilters()
		s.dropPackets(hasType[*wire.Report])
		s.startRefill(a, emptyImage)
		s.nodes[1].crash()
		s.nodes[2].crash()
		s.runFor(attemptWait)

		client := s.addConnectedService(serviceConfig{})
		s.requireReason(client.submitOnce(certificateY), certificate.ReasonNoMajority)
		s.expectVerdict(s.nodes[3].getProcess().submit(certificateY), certificate.VerdictHold)
		s.requireReason(client.submitOnce(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
		s.expectVerdict(a.getProcess().submit(s.moveToUnusedRound(certificateX)), certificate.VerdictAccept)
		if replica := a.getProcess().verifier.Replica; replica.IsServing() || !replica.GetStatus().IsCatchingUp {
			reportViolation("recovery", "%s is ready or has status %+v, expected it to be catching up", a.id, replica.GetStatus())
		}
	})
}

func TestOldKeysAreDecidedWithoutDelayDuringRefill(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a := s.nodes[0]
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.startRefill(a, emptyImage)
		client := s.addConnectedService(serviceConfig{})
		for _, c := range []*call{client.submitOnce(certificateX), a.getProcess().serve(certificateX, func(*call) {})} {
			if s.runFor(shortWait); c.result == nil || c.result.Verdict != certificate.VerdictAccept {
				reportViolation("progress", "an old key has the result %+v after %v, expected an acceptance", c.result, shortWait)
			}
		}
	})
}

func TestHalfFilledDiskAnswersNoReadOfAnOldKey(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptAtFirstThree()
		s.startRefill(s.nodes[0], emptyImage)
		replies := s.holdPackets(hasType[*wire.ReadReply], matchSender(s.nodes[1:3]...))
		s.schedule(longWait/2, func() { s.network.removeFilter(replies) })
		s.readMarks(s.nodes[3])
	})
}

func TestMissingSetNeedsAsManyPeersAsTheCopy(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptAtFirstThree()
		s.dropPackets(isCopyReply)
		s.dropPackets(hasType[*wire.RoundReply], matchSender(s.nodes[1:3]...))
		s.nodes[0].restartFrom(emptyImage)
		s.expectStillRecovering(s.nodes[0])
	})
}

func TestMissingSetHasEveryPage(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		later := certificateX
		later.key.Epoch++
		s.applyUpdate(buildScenarioEpoch(later.key.Epoch))
		s.acceptAtFirstThree()
		s.expectVerdict(s.nodes[0].getProcess().submit(later), certificate.VerdictAccept)
		s.network.onSend = shortenRoundPage
		s.startRefill(s.nodes[0], emptyImage) // the checker tests both marks at the activation
	})
}

// A refusal of a sealed key must still list its accepted digest.
func TestMissingSetHasSealedEpochs(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptAtFirstThree()
		s.applyUpdate(&registry.Update{Seals: buildPruneUpdate(registry.AllRounds).Seals})
		s.startRefill(s.nodes[0], emptyImage) // the checker tests the mark at the activation
	})
}

func TestHighestRoundsComeFromTheStartThatWasFenced(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.acceptAtFirstThree()
		s.isolateNodes(b)
		s.dropPackets(isCopyReply)
		queries := s.holdPackets(hasType[*wire.RoundQuery])
		a.restartFrom(emptyImage)
		s.runFor(longWait / 2)

		c.restartFrom(c.salvageImage(s.checker.findEpoch(scenarioKey).ID))
		s.releasePackets(queries)
		s.expectStillRecovering(a)
	})
}

// A peer lists no pruned key, so only the entry that seals the key keeps the node from endorsing it.
func TestHighestRoundsWaitForAPruneAfterTheFence(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		e := s.nodes[4]
		s.expectVerdict(e.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.dropPackets(isCopyReply, matchReceiver(e))
		queries := s.holdPackets(hasType[*wire.RoundQuery])
		e.restartFrom(emptyImage)
		s.runFor(longWait / 2)

		s.dropPackets(hasType[*wire.LogEntries], matchReceiver(e))
		s.nodes[0].getProcess().proposeUpdate(buildPruneUpdate(scenarioKey.Round))
		s.runFor(longWait / 2)
		s.releasePackets(queries)
		s.expectStillRecovering(e)
	})
}

func TestHalfFilledDiskIsNoSourceOfARecovery(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptAtFirstThree()
		s.startRefill(s.nodes[0], emptyImage)
		s.isolateNodes(s.nodes[2])
		s.nodes[1].restartFrom(emptyImage)
		s.expectStillRecovering(s.nodes[1])
	})
}

func TestPeersRunNoAntiEntropyFromAHalfFilledDisk(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.startRefill(s.nodes[0], emptyImage)
		replies := s.holdPackets(isCopyReply, matchSender(s.nodes[0]))
		if s.runFor(attemptWait); len(replies.held) > 0 {
			reportViolation("progress", "a half-filled disk answered %d copy requests, expected none", len(replies.held))
		}
	})
}

func TestHalfFilledDiskCountsAsStaleInAColdStart(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.startRefill(a, emptyImage)
		s.startRefill(b, emptyImage)
		c.crash()
		latest := c.current.image
		c.restartFrom(emptyImage)
		s.runFor(attemptWait)
		s.requireHold([]*node{c}, certificateX)

		a.restartProcess()
		b.restartProcess()
		s.runFor(longWait)
		s.requireHold(s.nodes[:3], certificateX)
		c.restartFrom(latest)
	})
}

func TestSupersededCopyDiscardsItsMissingSet(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, old := s.nodes[0], certificateX
		old.key.Round--
		s.expectVerdict(a.getProcess().submit(old), certificate.VerdictAccept)
		copies := s.startRefill(a, emptyImage)
		first := a.getProcess()
		first.pause(attemptWait)
		s.network.removeFilter(copies)
		s.confineRecords(s.nodes[3:]...)
		second := a.duplicate(emptyImage)
		s.waitForRecovery(a)
		s.expectVerdict(second.submit(certificateX), certificate.VerdictAccept)

		s.dropPackets(isCopyReply)
		second.crash()
		a.removeDisk(second.disk)
		s.runFor(2 * attemptWait)
		s.requirePhase(a, "catching up")
		s.isolateNodes(s.nodes[1:3]...)
		s.expectVerdict(s.nodes[3].getProcess().submit(certificateY), certificate.VerdictHold)
		if first.isServingKey(scenarioKey) {
			reportViolation("recovery", "%s serves a key that only its successor has acknowledged", first)
		}
	})
}

func TestSnapshotFromDuringARefillIsNoticed(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a := s.nodes[0]
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		for _, evidence := range []resumeEvidence{noLocalEvidence, retainedAnchor} {
			if evidence == retainedAnchor {
				s.dropPackets(hasType[*wire.Report])
			}
			s.startRefill(a, emptyImage)
			snapshot := s.takeIdleSnapshots(a)[0]
			s.expectVerdict(a.getProcess().submit(s.moveToUnusedRound(certificateX)), certificate.VerdictAccept)
			s.runFor(witnessDelay)
			snapshot.resumeProcess(evidence)
			snapshot.process.reconnectToGroup()
			s.waitForResumeError(snapshot.process)
			s.repairMesh()
		}
	})
}

// requireStaleBeforeFirstVote rolls n back. Only the informed nodes have a report that shows it.
func (s *scenario) requireStaleBeforeFirstVote(n *node, informed ...*node) {
	backup := n.current.image
	s.dropPackets(hasType[*wire.Report], func(p *packet) bool { return !matchReceiver(informed...)(p) })
	s.expectVerdict(n.getProcess().submit(s.moveToGroup(certificateX, n.group)), certificate.VerdictAccept)
	s.runFor(witnessDelay)
	s.dropPackets(isCopyReply)
	partition := s.isolateNodes(informed...)
	n.restartFrom(backup)
	s.expectStillRecovering(n)

	s.network.removeFilter(partition)
	s.runFor(longWait / 2)
	s.requirePhase(n, "catching up")
	if !n.getProcess().verifier.Replica.GetStatus().KnownStale {
		reportViolation("recovery", "%s votes, but has not marked its old disk as stale", n.id)
	}
}

func TestFirstVoteWaitsForWitnessesOfARollback(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) { s.requireStaleBeforeFirstVote(s.nodes[0], s.getOwners(1)...) })
}

func TestFirstVoteWaitsForThePeerThatSawARollback(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) { s.requireStaleBeforeFirstVote(s.nodes[0], s.nodes[4]) })
}

func TestRestartDuringTheRefillOfARestoreNeedsNoSecondOrder(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.runFor(longWait)
		s.dropPackets(isCopyReply)
		for _, n := range s.nodes[:3] {
			n.restartFrom(emptyImage)
		}
		s.requireHold(s.nodes[:3], certificateX)
		s.runUntil(s.checker.checkLogsEqual)
		restore := registry.Restore{ID: s.restores.chooseID()}
		s.orderRestore(restore)
		s.restartTogether(s.nodes...)
		s.waitForActivation(s.nodes...)
		s.applyUpdate(&registry.Update{Restores: []registry.Restore{restore}})
		s.applyUpdate(buildScenarioEpoch(2))
		next := certificateX
		next.key.Epoch = 2
		s.decideAll(next)
		s.requirePhase(s.nodes[0], "catching up")
	})
}

func (s *scenario) restartTogether(nodes ...*node) {
	for _, n := range nodes {
		n.restartProcess()
	}
}

func TestColdStartDuringARefillDecidesOldAndNewKeys(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, client := s.nodes[0], s.addConnectedService(serviceConfig{})
		s.requireReason(client.submitOnce(certificateX), certificate.ReasonQuorumMet)
		s.startRefill(a, emptyImage)
		s.dropPackets(isCopyReply, matchSender(a))
		s.restartTogether(s.nodes...)
		s.runFor(longWait)
		s.requirePhase(a, "catching up")
		s.requireReason(s.nodes[1].getProcess().submit(certificateX), certificate.ReasonQuorumMet)

		// The client audits the restarted group, and the half-filled disk is one of its three voters.
		client.addCut(cut{nodes: s.nodes[3:]})
		s.requireReason(client.submitOnce(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
		if !s.coverage[auditedGroup] {
			t.Fatal("the client sent no audit, so the scenario did not reach its situation")
		}
	})
}

// B tells A that it is stale, and then becomes complete. After C's rollback only B has X.
func TestColdStartCopiesAPeerThatIsNoLongerStale(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		backup := c.current.image
		s.acceptAtFirstThree()
		copies := s.startRefill(b, emptyImage)
		partition := s.dropPackets(matchSender(a), matchReceiver(c))
		a.restartFrom(emptyImage)
		s.runFor(shortWait)
		s.dropPackets(hasType[*wire.ReserveReply], matchSender(b), matchReceiver(a))
		s.network.removeFilter(copies)
		s.waitForRecovery(b)

		s.dropPackets(hasType[*wire.Reserve], matchSender(c))
		c.restartFrom(backup)
		replies := s.holdPackets(isCopyReply, matchSender(b))
		s.network.removeFilter(partition)
		s.runUntil(func() error {
			if len(replies.held) == 0 {
				return errors.New("the cold start has not begun its copy")
			}
			return nil
		})
		s.runFor(longWait)
		s.requirePhase(a, "catching up")
	})
}
