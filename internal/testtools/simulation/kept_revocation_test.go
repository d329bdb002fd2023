package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func (s *scenario) expectRevocation(n *node, revoked topology.NodeID, isExpected bool) {
	if p := n.getProcess(); p.verifier.Log.Members.GetKeys(revoked).IsRevoked(0) != isExpected {
		reportViolation("revocation", "%s has the keys %+v for %s, expected a revocation to be %t", p, p.verifier.Log.Members.GetKeys(revoked), revoked, isExpected)
	}
}

// The superseded key revokes a majority at node-0 and node-1, which have missed the rotation. It then reaches node-0 as a message, and node-1 as a file.
func TestRotationEndsTheRevocationsOfTheSupersededKey(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		rotated := topology.AddressBook{Version: topology.GetFirstVersion(2), Nodes: slices.Clone(s.addressBook.Nodes)}
		revoking := topology.AddressBook{Version: s.addressBook.Version + 1, Nodes: slices.Clone(s.addressBook.Nodes)}
		for _, n := range s.nodes[2:] {
			revoking.Nodes[n.id].Keys.MinGeneration = 5
		}
		s.isolateNodes(s.nodes[:2]...)
		s.dropPackets(hasType[*wire.AddressBook])
		for _, n := range s.nodes[:2] {
			n.getProcess().installAddressBook(meshAuthority.Sign(&revoking))
			s.expectRevocation(n, 4, true)
		}
		s.nodes[0].getProcess().installAddressBook(rotatedAuthority.Sign(&rotated))
		s.nodes[1].current.addressBook = rotatedAuthority.Sign(&rotated)
		s.expectRevocation(s.nodes[0], 4, false)
		s.runFor(longWait)
		for _, n := range s.nodes[:2] {
			n.restartProcess()
			s.expectRevocation(n, 4, false)
		}
	})
}

func TestNodePassesOnADivergentBookAfterItsRestart(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		divergent := topology.AddressBook{Version: s.addressBook.Version, Nodes: slices.Clone(s.addressBook.Nodes)}
		divergent.Nodes[4].Keys.MinGeneration = 1
		s.nodes[4].crash()
		partition, p := s.dropPackets(hasType[*wire.AddressBook]), s.nodes[0].getProcess()
		p.runEvent(func() {
			p.verifier.Log.Handle(host.Peer{Node: 1}, &wire.AddressBook{Signed: meshAuthority.Sign(&divergent)})
		})
		s.runFor(longWait)
		s.nodes[0].restartProcess()
		s.runFor(longWait)
		s.network.removeFilter(partition)
		s.runFor(10 * longWait)
		for _, n := range s.nodes[:4] {
			s.expectRevocation(n, 4, true)
		}
		s.installAddressBook(s.nodes[4].replaceKeys(true), s.nodes[:4]...)
	})
}

func TestFencedNodeKeepsItsRevocationsAndConfirmsNoFurtherOne(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[:4]...)
		late := topology.AddressBook{Version: s.addressBook.Version + 1, Nodes: slices.Clone(s.addressBook.Nodes)}
		late.Nodes[3].Keys.MinGeneration = 5
		s.nodes[0].getProcess().installAddressBook(rotatedAuthority.Sign(topology.NewFence(2)))
		s.runFor(longWait)
		for range 2 {
			p := s.nodes[0].getProcess()
			p.runEvent(func() {
				if p.verifier.Log.Members.InstallAddressBook(meshAuthority.Sign(&late)) == nil {
					reportViolation("revocation", "%s confirmed a revocation after the fence of a rotation", p)
				}
			})
			s.expectRevocation(s.nodes[0], 4, true)
			s.nodes[0].restartProcess()
		}
		s.nodes[4].replaceKeys(true)
		s.addressBook.Version = topology.GetFirstVersion(2)
		s.nodes[4].addressBook = rotatedAuthority.Sign(&s.addressBook)
		s.nodes[4].current.addressBook = s.nodes[4].addressBook
		s.installAddressBook(s.nodes[4].addressBook, s.nodes[:4]...)
	})
}

func TestNodeConfirmsNoEarlierBookWhoseRevocationItLacks(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		earlier := topology.AddressBook{Version: s.addressBook.Version + 1, Nodes: slices.Clone(s.addressBook.Nodes)}
		earlier.Nodes[4].Keys.MinGeneration = 5
		s.addressBook.Version += 2
		s.installAddressBook(s.signAddressBook(), s.nodes...)
		p := s.nodes[0].getProcess()
		p.runEvent(func() {
			if p.verifier.Log.Members.InstallAddressBook(meshAuthority.Sign(&earlier)) == nil {
				reportViolation("revocation", "%s confirmed a revocation that it has not stored", p)
			}
		})
	})
}

func TestLimitCutOffNodeAdmitsARevokedKeyUntilTheBookArrives(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		partition, p := s.isolateNodes(s.nodes[3:]...), s.nodes[3].getProcess()
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[:3]...)
		expectAdmission := func(isExpected bool) {
			s.runFor(10 * longWait)
			p.runEvent(func() {
				if p.verifier.AdmitPeer(host.Peer{Node: 4}, topology.NodeKey{Hash: hashKey(4, 0, false)}) != isExpected {
					reportViolation("revocation", "the admission of node-4 at %s is %t, expected %t", p, !isExpected, isExpected)
				}
			})
		}
		expectAdmission(true)
		s.network.removeFilter(partition)
		expectAdmission(false)
		s.nodes[4].replaceKeys(true)
	})
}
