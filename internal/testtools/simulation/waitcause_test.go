package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// requireWaitCause requires that the status of n has each of fragments.
func (s *scenario) requireWaitCause(n *node, fragments ...string) {
	s.t.Helper()
	waitingFor := n.getProcess().verifier.Recovery.GetStatus().WaitingFor
	for _, fragment := range fragments {
		if !strings.Contains(waitingFor, fragment) {
			s.t.Fatalf("%s waits for %q, expected %q", n.id, waitingFor, fragment)
		}
	}
}

// The disk's fences of its peers are above their incarnations. It could be the only survivor of their rollback.
func TestRehearsedMachineNamesThePeersThatItHasFenced(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		booted := s.bootBackup(func() { s.restartGroup(0) })
		s.waitUntilSettled()
		s.nodes[4].crash()
		s.nodes[5].crash()
		s.nodes[0].restartFrom(booted[0])
		s.runFor(maxOutageDuration)
		s.requireWaitCause(s.nodes[0], "no answer from node-4, node-5;", "later incarnations of node-1, node-2, node-3:", "empty directories")
		s.nodes[0].restartFrom(emptyImage)
	})
}

func TestEmptiedNodeNamesThePeersWhoseRestoreItLacks(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.restoreGroup(0)
		s.waitUntilSettled()
		s.isOperatorAbsent = true
		s.crashAllNodes()
		s.nodes[0].replaceDisk(emptyImage)
		s.startAllNodes()
		s.runFor(maxOutageDuration)
		s.requireWaitCause(s.nodes[0], "found; the registry log of node-1, node-2, node-3, node-4, node-5 has a restore", "`qcmesh resume`")
	})
}

// startBeforeUnlistedWitness starts the group without its operator, and sends each owner a report of itself at excess beyond its disk.
func (s *scenario) startBeforeUnlistedWitness(excess storage.Position) {
	s.isOperatorAbsent = true
	s.crashAllNodes()
	s.startAllNodes()
	s.runFor(2 * longWait)
	queries := s.holdPackets(hasType[*wire.WitnessQuery], func(p *packet) bool { return int(p.to.Node) == len(s.nodes) })
	for _, p := range listProcesses(s.nodes) {
		report := p.verifier.Recovery.GetProgress()
		report.Position += excess
		s.sendAsUnlistedNode(p, 0, new(wire.Gossip))
		s.sendAsUnlistedNode(p, 0, &wire.WitnessReply{Observations: []wire.Observation{{Node: p.node.id, Progress: report}}})
	}
	if len(queries.held) != len(s.nodes) {
		s.t.Fatalf("the unlisted node got %d queries, expected one from each owner", len(queries.held))
	}
	queries.held = nil
	s.sendStatement(s.signStatement(false))
	s.runFor(2 * longWait)
}

// The machines are from before `topology add`, so their address books lack their witnesses.
func TestReportOfAnUnlistedWitnessRefutesAStatement(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.startBeforeUnlistedWitness(1)
		s.requireTrust(quorum.Unvouched, s.nodes...)
		if count := s.countRestoreRequests(); count != len(s.nodes) {
			s.t.Fatalf("%d owners ask for a restore, expected all", count)
		}
		s.requireWaitCause(s.nodes[0], "node-6", "`qcmesh restore --group 0`")
		// The witness may be a rehearsal's, so its report does not outlast a restart.
		s.isOperatorAbsent = false
		s.restartGroup(0)
	})
}

func TestUnlistedWitnessOfAnIntactGroupRefutesNoStatement(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		s.startBeforeUnlistedWitness(0)
		s.waitForRecovery(s.nodes...)
	})
}

// sendUnlistedReport shows p a report of its node from the next incarnation, which has arrived at the witness age ago.
func (s *scenario) sendUnlistedReport(p *process, age time.Duration) {
	report := wire.Progress{Incarnation: p.verifier.Recovery.GetIncarnation() + 1}
	s.sendAsUnlistedNode(p, 0, &wire.WitnessReply{Observations: []wire.Observation{{Node: p.node.id, Progress: report}}, ReportAgeMillis: uint64(age.Milliseconds())})
}

// The witness reaches one owner at a time, so each could recover from those that are still active.
func TestReportOfAnUnlistedWitnessRefutesADeclaration(t *testing.T) {
	t.Parallel()
	runScript(t, meshConfig{replicas: 6, groupCount: 1}, *firstSeed, func(s *scenario) {
		s.isOperatorAbsent = true
		for _, p := range listProcesses(s.nodes) {
			s.sendUnlistedReport(p, time.Hour)
			if s.runFor(2 * longWait); p.node.findVoter() != nil {
				reportViolation("P5", "%s votes, although a witness has a later report from it", p)
			}
		}
		s.sendStatement(s.signStatement(false))
		s.runFor(2 * longWait)
		s.requireTrust(quorum.Unvouched, s.nodes...)
		if count := s.countRestoreRequests(); count != len(s.nodes) {
			s.t.Fatalf("%d owners ask for a restore, expected all", count)
		}
		s.crashAllNodes()
		s.startAllNodes()
		s.runFor(2 * longWait)
		s.requireTrust(quorum.Unvouched, s.nodes...)
		// The witness may be a rehearsal's, so a statement ends the hold once it is gone.
		s.sendStatement(s.signStatement(false))
		s.waitForRecovery(s.nodes...)
	})
}

// A copy has sent the report while the node ran, or the node itself has, to a group that was dropped since.
func TestReportOfAnUnlistedWitnessStopsNoNodeThatKeptRunning(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.runFor(time.Minute)
		s.expectUndisturbed(listProcesses(s.nodes), func() {
			for _, p := range listProcesses(s.nodes) {
				s.sendUnlistedReport(p, time.Second)
				own := wire.Progress{Incarnation: p.verifier.Recovery.GetIncarnation(), Position: 1}
				s.sendAsUnlistedNode(p, 0, &wire.WitnessReply{Observations: []wire.Observation{{Node: p.node.id, Progress: own}}})
			}
		})
	})
}
