package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func TestBookOfAnOldAdminDirectoryUndoesNoRevocation(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		outdated := topology.AddressBook{Version: s.addressBook.Version + 5, Nodes: slices.Clone(s.addressBook.Nodes)}
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[:4]...)
		p := s.nodes[0].getProcess()
		p.runEvent(func() {
			if p.verifier.Log.InstallAddressBook(meshAuthority.Sign(&outdated)) == nil || !p.verifier.Log.GetKeys(4).IsRevoked(0) {
				reportViolation("revocation", "%s adopted a book without the revocation of node-4", p)
			}
		})
		s.nodes[4].replaceKeys(true)
	})
}
