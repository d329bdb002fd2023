package simulation

import (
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

// A rehearsal may have added those nodes.
func TestUnlistedGroupChangesNoRunningNode(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		p, version := s.nodes[0].getProcess(), s.addressBook.Version
		s.addressBook.Version++
		messages := []wire.Message{
			new(wire.Gossip), new(wire.WitnessQuery), &wire.Gossip{Checkpoint: p.verifier.Registry.Checkpoint()},
			new(wire.Report), &wire.AddressBook{Signed: s.signAddressBook()},
		}
		s.expectUndisturbed(listProcesses(s.nodes), func() {
			for slot := range 4 {
				for _, message := range messages {
					s.sendAsUnlistedNode(p, slot, message)
				}
			}
		})
		if actual := p.verifier.Log.Members.GetAddressBook().Version; actual != version {
			reportViolation("the address book", "%s has version %d from an unlisted node, expected %d", p, actual, version)
		}
	})
}

// The group is installed again from files that are older than the other group's addition, so it knows of nobody to ask.
func TestReinstalledRegistryGroupHoldsOnceAnUnlistedNodeShowsALog(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		checkpoint, latest := s.checker.log.Checkpoint(), s.stopAndCollectDisks()
		*s.checker = *newChecker(s.mesh)
		s.runFor(longWait)
		for _, n := range s.nodes {
			n.restartFrom(image{})
		}
		s.runFor(longWait)
		for _, p := range listProcesses(s.nodes) {
			s.sendAsUnlistedNode(p, 0, &wire.Gossip{Checkpoint: checkpoint})
		}
		s.requireKnownStale(s.nodes)
		s.crashAllNodes()
		s.runFor(longWait)
		for _, n := range s.nodes {
			n.replaceMachine(latest[n.id].image, latest[n.id].machine)
			n.incarnation = latest[n.id].machine.incarnation
		}
	})
}
