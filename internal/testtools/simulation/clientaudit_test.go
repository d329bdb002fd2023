package simulation

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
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
		client := s.addConnectedService(serviceConfig{})
		kept := s.moveToUnusedRound(certificateX)
		s.requireReason(client.submit(kept), certificate.ReasonQuorumMet)
		lost := s.moveToUnusedRound(certificateX)
		s.runFor(longWait)
		partition := s.isolateNodes(s.nodes[3:]...)
		client.addCut(cut{nodes: s.nodes[3:]})
		backup := s.backUpMesh()
		s.requireReason(client.submit(lost), certificate.ReasonQuorumMet)
		s.requireReason(client.submit(kept), certificate.ReasonQuorumMet) // displaces lost from the client's sample
		s.rollBackMesh(backup, s.nodes[:3]...)
		s.network.removeFilter(partition)
		client.removeCuts()
		s.waitUntilSettled()
		s.nodes[0].crash()
		lost.digest = certificateY.digest
		s.requireAlarm(client, lost)
	})
}
