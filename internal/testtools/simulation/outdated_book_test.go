package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestBookOfAnOldAdminDirectoryUndoesNoRevocation(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		outdated := topology.AddressBook{Version: s.addressBook.Version + 5, Nodes: slices.Clone(s.addressBook.Nodes)}
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[:4]...)
		p := s.nodes[0].getProcess()
		p.runEvent(func() {
			if p.verifier.Log.Members.InstallAddressBook(meshAuthority.Sign(&outdated)) == nil || !p.verifier.Log.Members.GetKeys(4).IsRevoked(0) {
				reportViolation("revocation", "%s adopted a book without the revocation of node-4", p)
			}
		})
		s.nodes[4].replaceKeys(true)
	})
}

func TestBookOfAnOldAdminDirectoryMovesNoAddedNode(t *testing.T) {
	t.Parallel()
	s := &scenario{newMesh(meshConfig{replicas: 3, groupCount: 2, addedGroupCount: 1}, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t}
	s.waitUntilSettled()
	for name, change := range map[string]func([]topology.Address) []topology.Address{
		"moves": func(nodes []topology.Address) []topology.Address {
			nodes[4].Peer = "elsewhere:1"
			return nodes
		},
		"lacks": func(nodes []topology.Address) []topology.Address { return nodes[:3] },
	} {
		s.addressBook.Version++
		outdated := topology.AddressBook{Version: s.addressBook.Version, Nodes: change(slices.Clone(s.addressBook.Nodes))}
		p := s.nodes[0].getProcess()
		p.runEvent(func() {
			if p.verifier.Log.Members.InstallAddressBook(meshAuthority.Sign(&outdated)) == nil {
				t.Errorf("%s adopted a book that %s node-4", p, name)
			}
		})
	}
}

func TestNodeTakesTheRevocationsOfADivergentBook(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		divergent := topology.AddressBook{Version: s.addressBook.Version, Nodes: slices.Clone(s.addressBook.Nodes)}
		divergent.Nodes[4].Keys.MinGeneration = 1
		p := s.nodes[0].getProcess()
		p.runEvent(func() {
			p.verifier.Log.Handle(host.Peer{Node: 1}, &wire.AddressBook{Signed: meshAuthority.Sign(&divergent)})
			if !p.verifier.Log.Members.GetKeys(4).IsRevoked(0) {
				reportViolation("revocation", "%s ignored a peer's revocation of node-4", p)
			}
		})
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[:4]...)
		s.nodes[4].replaceKeys(true)
	})
}

func TestNewerBookOfAnUnverifiedLinkIsForgotten(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		p := s.nodes[0].getProcess()
		p.runEvent(func() {
			p.verifier.Log.HandleUnverified(host.Peer{Node: s.nodes[1].id}, &wire.Gossip{AddressBookVersion: s.addressBook.Version + 1})
		})
		isReported := p.verifier.Log.Members.MayLackAddressBook()
		s.runFor(21 * time.Second)
		if isStillReported := p.verifier.Log.Members.MayLackAddressBook(); !isReported || isStillReported {
			t.Errorf("MayLackAddressBook is %t at first and %t after 21 s, expected true and false", isReported, isStillReported)
		}
	})
}

// Two copies of the admin directory have each published a book on one side of a partition.
func TestRunningNodesExchangeTheRevocationsOfTwoBooksOfOneVersion(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		other := topology.AddressBook{Version: s.addressBook.Version + 1, Nodes: slices.Clone(s.addressBook.Nodes)}
		partition := s.dropPackets(hasType[*wire.AddressBook])
		s.nodes[4].crash()
		s.installAddressBook(meshAuthority.Sign(&other), s.nodes[:2]...)
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[2:4]...)
		s.runFor(longWait)
		s.network.removeFilter(partition)
		s.runFor(10 * longWait)
		for _, n := range s.nodes[:4] {
			if p := n.getProcess(); !p.verifier.Log.Members.GetKeys(4).IsRevoked(0) {
				reportViolation("revocation", "%s still admits the key that its peers' book revokes", p)
			}
		}
		s.installAddressBook(s.nodes[4].replaceKeys(true), s.nodes[:4]...)
	})
}

// The nodes that answer have the revocation only from their peers' book.
func TestClientsLearnTheRevocationsOfAnotherBookOfOneVersion(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		other := topology.AddressBook{Version: s.addressBook.Version + 1, Nodes: slices.Clone(s.addressBook.Nodes)}
		partition := s.dropPackets(hasType[*wire.AddressBook])
		s.nodes[4].crash()
		s.installAddressBook(meshAuthority.Sign(&other), s.nodes[:3]...)
		refreshClient := func(client *service) {
			client.addCut(cut{nodes: s.nodes[3:]})
			client.runEvent(func() { client.collector.Refresh(func(error) {}) })
			s.runFor(longWait)
		}
		running := s.addService(serviceConfig{seeds: s.nodes[:3]})
		refreshClient(running)
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[3])
		s.network.removeFilter(partition)
		s.runFor(10 * longWait)
		for _, client := range []*service{running, s.addService(serviceConfig{seeds: s.nodes[:3]})} {
			refreshClient(client)
			if client.directory.CheckKey(4, 0) == nil {
				reportViolation("revocation", "%s admits the key that all its seeds know to be revoked", client)
			}
		}
		s.installAddressBook(s.nodes[4].replaceKeys(true), s.nodes[:4]...)
	})
}

func TestRunningClientLearnsARevocationOfTheSameVersionWithAVote(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		other := topology.AddressBook{Version: s.addressBook.Version + 1, Nodes: slices.Clone(s.addressBook.Nodes)}
		partition := s.dropPackets(hasType[*wire.AddressBook])
		s.nodes[4].crash()
		s.installAddressBook(meshAuthority.Sign(&other), s.nodes[:3]...)
		client := s.addService(serviceConfig{seeds: s.nodes[:3]})
		client.addCut(cut{nodes: s.nodes[3:]})
		client.runEvent(func() { client.collector.Refresh(func(error) {}) })
		s.runFor(longWait)
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[3])
		s.network.removeFilter(partition)
		s.runFor(2 * longWait)
		s.expectVerdict(client.submit(certificateX), certificate.VerdictAccept)
		if client.directory.CheckKey(4, 0) == nil {
			reportViolation("revocation", "%s admits the key that its voters know to be revoked", client)
		}
		s.installAddressBook(s.nodes[4].replaceKeys(true), s.nodes[:4]...)
	})
}
