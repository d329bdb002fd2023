package simulation

import (
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestRehearsedCopyChangesNoRunningNode(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		size := s.checker.log.Size()
		s.expectUndisturbed(listProcesses(s.nodes), func() { s.nodes[4].startStray(s.nodes[4].current.image).addRehearsal() })
		s.expectLogSize(s.nodes[0], size)
	})
}

func TestRehearsedCopySetsNoRecoveringStoreAside(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		copied := s.nodes[4]
		backup := copied.current.image
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch + 1))
		s.runFor(longWait)
		copied.crash()
		for _, n := range s.nodes[:4] {
			n.restartProcess()
		}
		copied.startStray(backup).addRehearsal()
		s.runFor(3 * longWait)
		if s.coverage[obsoleteDisk] {
			t.Error("a store was set aside")
		}
	})
}

// sendAsUnlistedNode delivers message to p from a node that is beyond the address book.
func (s *scenario) sendAsUnlistedNode(p *process, slot int, message wire.Message) {
	s.dropPackets(func(sent *packet) bool { return int(sent.to.Node) >= len(s.nodes) })
	from := host.Peer{Node: topology.NodeID(len(s.nodes) + slot), Link: 1}
	p.runEvent(func() { p.verifier.HandleMessage(from, wire.Append(new(codec.Coder), nil, message)) })
}

func TestNodeHoldsWhileMajorityOfUnlistedGroupRuns(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		p := s.nodes[0].getProcess()
		s.restores.isForkExpected = true
		for slot, expected := range []bool{true, false} {
			if s.sendAsUnlistedNode(p, slot, new(wire.WitnessQuery)); p.verifier.Replica.IsServing() != expected {
				t.Errorf("with %d unlisted nodes, IsServing is not %t", slot+1, expected)
			}
		}
		s.waitUntilSettled()
	})
}

func TestUnlistedGroupWithEmptyLogsHoldsNoNode(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		p := s.nodes[0].getProcess()
		s.restores.isForkExpected = true
		for slot := range 3 {
			s.sendAsUnlistedNode(p, slot, new(wire.Gossip))
			if s.sendAsUnlistedNode(p, slot, new(wire.WitnessQuery)); !p.verifier.Replica.IsServing() {
				t.Errorf("the node holds with %d unlisted nodes whose logs are empty", slot+1)
			}
		}
		s.sendAsUnlistedNode(p, 0, &wire.Gossip{Checkpoint: p.verifier.Registry.Checkpoint()})
		// Slot 3 is in another unlisted group.
		for _, slot := range []int{1, 3} {
			if s.sendAsUnlistedNode(p, slot, new(wire.Gossip)); p.verifier.Replica.IsServing() {
				t.Errorf("the empty log of slot %d ended the hold, although slot 0 has entries", slot)
			}
		}
		s.waitUntilSettled()
	})
}

func TestOnlyActiveUnlistedNodeBringsAddressBook(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		p := s.nodes[0].getProcess()
		s.addressBook.Version++
		for _, message := range []wire.Message{new(wire.WitnessQuery), new(wire.Report)} {
			s.sendAsUnlistedNode(p, 0, message)
			s.sendAsUnlistedNode(p, 0, &wire.AddressBook{Signed: s.signAddressBook()})
			_, isActive := message.(*wire.Report)
			if version := p.verifier.Log.GetAddressBook().Version; (version == s.addressBook.Version) != isActive {
				t.Errorf("after a %T, the address book has version %d", message, version)
			}
		}
	})
}

func TestAddedNodeAnnouncesItsEmptyLogBeforeEachQuery(t *testing.T) {
	t.Parallel()
	s := &scenario{newMesh(meshConfig{replicas: 3, groupCount: 4, addedGroupCount: 2}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	added := s.getOwners(2)[0]
	isInformed, isQueried := map[topology.NodeID]bool{}, map[topology.GroupID]bool{}
	s.network.onSend = func(p *packet) {
		switch group := s.layout.Group(p.to.Node); {
		case p.from.node != added || group == added.group:
		case hasType[*wire.Gossip](p):
			isInformed[p.to.Node] = true
		case hasType[*wire.WitnessQuery](p):
			if isQueried[group] = true; !isInformed[p.to.Node] {
				t.Fatalf("%s got a query without an announcement", p.to.Node)
			}
			isInformed[p.to.Node] = false
		}
	}
	s.dropPackets(hasType[*wire.WitnessReply], matchReceiver(added))
	s.dropPackets(hasType[*wire.ReserveReply], matchReceiver(added))
	added.restartProcess()
	if s.runFor(longWait); !isQueried[1] {
		t.Error("the previous group got no query, so the scenario did not reach its situation")
	}
}
