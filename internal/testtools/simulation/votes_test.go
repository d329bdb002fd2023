package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// addConnectedService returns a Go client that has had a verdict from the key's group.
func (s *scenario) addConnectedService(config serviceConfig) *service {
	added := s.addService(config)
	s.requireReason(added.submit(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
	s.runFor(shortWait)
	return added
}

// stopGossip lets the lagging nodes exchange messages only while a request waits at
// them, so nothing but a client's repair brings them up to date.
func (s *scenario) stopGossip(lagging ...*node) {
	isIdle := func(n *node) bool {
		return slices.Contains(lagging, n) && !n.getProcess().verifier.Coordinator.HasOpenRequests()
	}
	s.dropPackets(func(p *packet) bool { return isIdle(p.from.node) || isIdle(s.nodes[p.to.Node]) })
	s.dropPackets(hasType[*wire.Report])
	s.dropPackets(hasType[*wire.Proofs])
}

func TestRepairBringsStoredEvidenceWithoutGossipOrTwoOwners(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		s.stopGossip(s.nodes[:2]...)
		s.expectVerdict(s.nodes[2].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.expectRefusalOfY(s.nodes[2].getProcess())
		client.addCut(cut{nodes: s.nodes[3:]})

		// Every owner endorses, but only one knows that three signers are quarantined.
		unanimous := s.moveToUnusedRound(certificateX)
		unanimous.valid = selectSigners(1, 11)
		if weight := s.requireReason(client.submitOnce(unanimous), certificate.ReasonQuorumMet).Weight; weight != 8 {
			t.Errorf("weight is %d, expected 8", weight)
		}
	})
}

func TestRefusalListsTheMarksOfAllItsVotes(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		first, second := s.addConnectedService(serviceConfig{}), s.addConnectedService(serviceConfig{})
		s.stopGossip()
		first.addCut(cut{nodes: s.nodes[:2]})
		second.addCut(cut{nodes: s.nodes[3:]})
		s.requireReason(first.submitOnce(certificateX), certificate.ReasonQuorumMet)
		listed := s.requireReason(second.submitOnce(certificateY), certificate.ReasonQuorumLost).PossiblyAcceptedDigests
		if expected := []certificate.Digest{certificateX.digest, certificateY.digest}; !slices.Equal(listed, expected) {
			t.Errorf("possiblyAcceptedDigests is %v, expected %v", listed, expected)
		}
	})
}

func TestClientCarriesAConflictWhileTheRegistryGroupIsDown(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		x, y, owners := s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1), s.getOwners(1)
		first, second := s.addService(serviceConfig{}), s.addService(serviceConfig{})
		for _, client := range []*service{first, second} {
			s.requireReason(client.submit(s.moveToUnusedRound(x)), certificate.ReasonQuorumMet)
		}
		s.dropPackets() // no peer message arrives
		first.addCut(cut{nodes: owners[:2]})
		second.addCut(cut{nodes: owners[3:]})
		s.requireReason(first.submitOnce(x), certificate.ReasonQuorumMet)
		s.requireReason(second.submitOnce(y), certificate.ReasonQuorumLost)
	})
}

func TestClientDiscardsAVoteThatItsOwnerHasForgotten(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		forgetful, backup := s.nodes[0], s.nodes[0].current.image
		s.stopGossip()
		client.addCut(cut{nodes: s.nodes[3:]})
		delayedVote := client.addCut(cut{nodes: s.nodes[:1], passesRequests: true})
		delayedRequests := client.addCut(cut{nodes: s.nodes[1:3]})
		x := client.submit(certificateX)
		s.runFor(shortWait)
		forgetful.restartFrom(backup)
		s.waitForRecovery(forgetful)
		client.removeCut(delayedRequests)
		s.runFor(shortWait)
		client.removeCut(delayedVote)
		s.requireReason(x, certificate.ReasonQuorumMet)
		if !s.coverage[obsoleteVote] {
			t.Error("the forgotten vote did not arrive, so the scenario did not reach its situation")
		}
	})
}

func TestOwnersDoNotVoteWhileSyncIsBlocked(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		for _, n := range s.nodes[:3] {
			n.getProcess().store.isSyncBlocked = true
		}
		for range 2 {
			s.requireReason(client.submitOnce(certificateX), certificate.ReasonNoMajority)
		}
		s.repairMesh()
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
	})
}

func TestOneOwnersProofOutweighsFourEndorsements(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		s.isolateNodes(s.nodes[0])
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateY), certificate.VerdictHold)
		slowOwners := client.addCut(cut{nodes: s.nodes[1:]})
		x := client.submitOnce(certificateX)
		s.runFor(shortWait)
		client.removeCut(slowOwners)
		s.requireReason(x, certificate.ReasonQuorumLost)
	})
}

func TestOwnersIgnoreAClientsFalseProofs(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addService(serviceConfig{})
		client.isForgingProofs = true
		x := client.submitOnce(certificateX)
		s.runFor(longWait)
		if members := s.checker.loadDurableRecord(s.nodes[0].current, scenarioKey).GetConflicting(); members != 0 {
			reportViolation("evidence", "an owner has stored false conflicts of the members %012b", members)
		}
		s.requireReason(x, certificate.ReasonQuorumMet)
		s.expectQuarantined(0)
	})
}

func TestEveryModeDecidesWithTwoUnresponsiveOwners(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		direct, coordinated := s.addConnectedService(serviceConfig{}), s.addConnectedService(serviceConfig{isCoordinated: true})
		owners := s.getKeyOwners()
		outsider := s.getOwners(1 - owners[0].group)[0].getProcess()
		for first := range owners {
			for _, unresponsive := range []*node{owners[first], owners[(first+1)%len(owners)]} {
				unresponsive.getProcess().pause(3 * longWait)
			}
			calls := []*call{
				direct.submitOnce(s.moveToUnusedRound(certificateX)),
				coordinated.submitOnce(s.moveToUnusedRound(certificateX)),
				outsider.serve(s.moveToUnusedRound(certificateX), func(*call) {}),
			}
			if s.runFor(shortWait); !calls[0].isDecided() || !calls[2].isDecided() {
				t.Errorf("after %v the client has %+v and the forwarder %+v, expected verdicts", shortWait, calls[0].result, calls[2].result)
			}
			s.requireReason(calls[1], certificate.ReasonQuorumMet)
			s.runFor(3 * longWait)
		}
		if !s.coverage[votesAfterCoordinator] {
			t.Error("no coordinator was unresponsive, so the scenario did not reach its situation")
		}
	})
}

func TestClientFollowsAGroupWhoseMachinesAreAllReplaced(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{seeds: s.nodes[:1]})
		for _, n := range slices.Backward(s.nodes) {
			n.switchOff(n.current)
			n.disks = nil
			signed := n.replaceKeys(true)
			n.start()
			for _, other := range s.nodes {
				other.getProcess().installAddressBook(signed)
			}
			s.waitUntilSettled()
			s.runFor(longWait)
			s.requireReason(client.submitOnce(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
			s.runFor(shortWait)
		}
	})
}
