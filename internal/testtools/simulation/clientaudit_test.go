package simulation

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// buildVotedProgress returns a client's memory of votes that the current incarnations cast at position.
func (s *scenario) buildVotedProgress(position storage.Position) (voted clientwire.GroupProgress) {
	for slot, n := range s.nodes {
		voted[slot] = topology.Progress{Incarnation: uint64(n.incarnation), Position: uint64(position)}
	}
	return voted
}

func (s *scenario) requireAuditResult(voted clientwire.GroupProgress, isFailureExpected bool, nodes ...*node) {
	for _, p := range listProcesses(nodes) {
		if hasFailed := p.verifier.Replica.HasStartedBehind(voted[:]); hasFailed != isFailureExpected {
			reportViolation("the client's audit", "HasStartedBehind is %t at %s, expected %t", hasFailed, p, isFailureExpected)
		}
	}
}

func TestRefilledOwnerConfirmsNoVoteFromBeforeItsColdStarts(t *testing.T) {
	for name, isEmpty := range map[string]bool{"empty disk": true, "old disk": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 1, func(s *scenario) {
				for range 10 {
					s.restartGroup(0)
				}
				backup := s.backUpMesh().disks[0]
				if isEmpty {
					backup = emptyImage
				}
				s.restartGroup(0)
				lost, kept := s.buildVotedProgress(math.MaxUint32), s.buildVotedProgress(1)
				for range 10 {
					s.restartGroup(0)
				}
				recent := s.buildVotedProgress(1)
				s.nodes[0].replaceData(backup)
				s.nodes[0].start()
				s.waitUntilSettled()
				s.requireAuditResult(lost, true, s.nodes...)
				s.requireAuditResult(kept, false, s.nodes[1:]...)
				s.requireAuditResult(recent, false, s.nodes...)
			})
		})
	}
}

func TestClientsAuditFailsForAnIncarnationThatRollingRestartsDisplaced(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		kept := s.buildVotedProgress(1)
		s.restartSequentially(s.nodes...)
		lost := s.buildVotedProgress(1)
		for slot := range s.nodes {
			lost[slot].Incarnation++ // that of a history which a rollback has erased
		}
		for range 40 {
			s.restartSequentially(s.nodes...)
		}
		s.requireAuditResult(lost, true, s.nodes...)
		s.requireAuditResult(kept, false, s.nodes...)
	})
}

func TestClientsAuditPassesAfterPlainRestarts(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		for range 270 {
			s.restartGroup(0)
		}
		voted := s.buildVotedProgress(1)
		for range 50 {
			s.restartGroup(0)
			s.requireAuditResult(voted, false, s.nodes...)
		}
	})
}

func TestClientsAuditFailsForIncarnationsThatNoRecordedStartPrecedes(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.restartGroup(0)
		// The first release records no start, so no known disk is behind these votes.
		for _, n := range s.nodes {
			n.crash()
			n.current.image = n.current.removeRecords(func(key storage.Key) bool { return key == storage.Key{Space: host.SpaceReplica, Round: 1} })
		}
		kept, lost := s.buildVotedProgress(1), s.buildVotedProgress(1)
		for slot := range s.nodes {
			lost[slot].Incarnation-- // that of a history which a rollback has erased
		}
		s.restartGroup(0)
		s.requireAuditResult(lost, true, s.nodes...)
		s.requireAuditResult(kept, false, s.nodes...)
	})
}

func TestOwnerThatStayedActiveConfirmsNoLostVote(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client, lost, backup, partition := s.acceptWithoutLastOwners()
		s.rollBackMesh(backup, s.nodes[:3]...)
		s.network.removeFilter(partition)
		client.removeCuts()
		s.waitUntilSettled()
		s.nodes[0].crash()
		lost.digest = certificateY.digest
		s.requireAlarm(client, lost)
	})
}

// acceptWithoutLastOwners has the first three of five owners accept a certificate for a new client that is not in
// its sample of acceptances. The partition and the client's cut remain.
func (s *scenario) acceptWithoutLastOwners() (client *service, accepted submission, backup meshBackup, partition *filter) {
	client = s.addConnectedService(serviceConfig{})
	kept := s.moveToUnusedRound(certificateX)
	s.requireReason(client.submit(kept), certificate.ReasonQuorumMet)
	accepted = s.moveToUnusedRound(certificateX)
	s.runFor(longWait)
	partition = s.isolateNodes(s.nodes[3:]...)
	client.addCut(cut{nodes: s.nodes[3:]})
	backup = s.backUpMesh()
	s.requireReason(client.submit(accepted), certificate.ReasonQuorumMet)
	s.requireReason(client.submit(kept), certificate.ReasonQuorumMet) // displaces accepted from the client's sample
	return client, accepted, backup, partition
}

func TestClientAuditsAColdStartThatOnlyOneOwnerHasFinished(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client, lost, backup, partition := s.acceptWithoutLastOwners()
		s.rollBackMesh(backup, s.nodes[:3]...)
		s.checker.getOrAddHistory(lost.key).accepted = nil // Only the client remembers it.
		s.dropPackets(matchSender(s.nodes[1:3]...), matchReceiver(s.nodes[3:]...))
		s.network.removeFilter(partition)
		client.resetConnections() // discards the requests that the cut has delayed
		client.removeCuts()
		s.waitForRecovery(s.nodes[0])
		lost.digest = certificateY.digest
		s.requireAlarm(client, lost)
	})
}

func TestAuditOfOneRestartedOwnerRaisesNoFalseAlarm(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		for slot, n := range s.nodes {
			n.restartFrom(emptyImage)
			s.waitForRecovery(n)
			client.addCut(cut{nodes: []*node{s.nodes[(slot+1)%5], s.nodes[(slot+2)%5]}})
			s.runFor(longWait)
			s.coverage[auditedGroup] = false
			s.requireReason(client.submit(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
			if !s.coverage[auditedGroup] {
				reportViolation("the rollback audit", "%s did not audit the first vote of %s after its refill", client, n.id)
			}
			client.removeCuts()
		}
	})
}

func TestKnownIssueRecoveryAcrossARollbackSkipsTheAudit(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.dropPackets(hasType[*wire.Report])
		client, lost, backup, partition := s.acceptWithoutLastOwners()
		// node-0 loses its disk and sends its fences, but copies nothing.
		s.dropPackets(matchSender(s.nodes[1:3]...), matchReceiver(s.nodes[3:]...))
		replies := s.dropPackets(hasType[*wire.FenceReply], matchSender(s.nodes[1:3]...))
		s.nodes[0].restartFrom(backup.disks[0])
		s.network.removeFilter(partition)
		client.resetConnections()
		client.removeCuts()
		s.runFor(longWait)
		s.requireReason(client.submit(s.moveToUnusedRound(lost)), certificate.ReasonQuorumMet)
		for _, n := range s.nodes[1:3] {
			n.restartFrom(backup.disks[n.id])
		}
		*s.checker = *backup.checker
		s.checker.getOrAddHistory(lost.key).accepted = nil
		s.network.removeFilter(replies)
		s.waitForRecovery(s.nodes[0])
		lost.digest = certificateY.digest
		expectKnownIssue(s.waitForResult(client.submit(lost)).Verdict == certificate.VerdictAccept)
	})
}

func TestClientsAuditPassesAfterARestoreRefillsAndColdStarts(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		refill := func(nodes ...*node) {
			for _, n := range nodes {
				n.restartFrom(emptyImage)
				s.waitForRecovery(n)
			}
		}
		s.restoreGroup(0)
		voted := s.buildVotedProgress(1)
		refill(s.nodes...)
		for range 10 {
			s.restartGroup(0)
		}
		s.requireAuditResult(voted, false, s.nodes...)
		refill(s.nodes[0]) // Its peers' histories are full by now, so it cannot check the votes.
		s.requireAuditResult(voted, true, s.nodes[0])
	})
}
