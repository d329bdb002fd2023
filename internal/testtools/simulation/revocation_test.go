package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func (s *scenario) installAddressBook(signed authority.Signed, nodes ...*node) {
	for _, n := range nodes {
		n.getProcess().installAddressBook(signed)
	}
	s.runFor(shortWait)
}

func (s *scenario) waitForExit(p *process) {
	s.runUntil(func() error {
		if p.isRunning() {
			return fmt.Errorf("%s still runs", p)
		}
		return nil
	})
}

func TestRevokedNodeCountsInNoMajority(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		revoked := s.nodes[4].getProcess()
		uninformed := s.dropPackets(matchReceiver(s.nodes[4]), hasType[*wire.AddressBook])
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[:4]...)
		s.isolateNodes(s.nodes[2], s.nodes[3])
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictHold)
		s.expectVerdict(revoked.submit(certificateX), certificate.VerdictHold)

		// No peer is told of the replacement, and its messages reach them first.
		s.nodes[4].replaceKeys(false)
		s.network.removeFilter(uninformed)
		s.waitForExit(revoked)
	})
}

func TestOldDiskDoesNotRestoreTrustInARevokedKey(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		rolledBack, revoked := s.nodes[0], s.nodes[4]
		backup := rolledBack.current.image
		s.isolateNodes(revoked)
		s.installAddressBook(revoked.revokeKeys(), s.nodes[:4]...)
		s.dropPackets(hasType[*wire.AddressBook])
		rolledBack.restartFrom(backup)
		s.waitForRecovery(rolledBack)
		if p := rolledBack.getProcess(); !p.verifier.Log.Members.GetKeys(revoked.id).IsRevoked(0) {
			reportViolation("revocation", "%s recovered without the revocation of %s", p, revoked.id)
		}
		revoked.replaceKeys(true)
	})
}

func TestReplacementOfANodeRevokedByNameJoinsAColdStart(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.nodes[4].crash()
		s.nodes[0].getProcess().proposeUpdate(&registry.Update{Revocations: []string{"node-4"}})
		s.runFor(longWait)
		if !s.nodes[1].getProcess().verifier.Log.Members.GetKeys(4).IsRevoked(0) {
			s.t.Fatal("the registry entry did not revoke the first key of node-4")
		}
		for _, n := range s.nodes {
			n.crash()
		}
		s.nodes[4].replaceKeys(false)
		s.nodes[4].replaceDisk(emptyImage)
		s.repairMesh()
		s.expectRefusalOfY(s.nodes[4].getProcess())
	})
}

func TestGroupOfTwoReplacesAMachineWhileItsPeerIsActive(t *testing.T) {
	runScenario(t, 2, 1, func(s *scenario) {
		peer, n := s.nodes[0], s.nodes[1]
		s.decideAll(certificateX)
		s.restartSequentially(n, n, n)
		s.installAddressBook(n.replaceKeys(false), peer)
		n.start()
		s.repairMesh()
		s.expectRefusalOfY(n.getProcess())
	})
}
