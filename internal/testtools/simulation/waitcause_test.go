package simulation

import (
	"strings"
	"testing"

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
