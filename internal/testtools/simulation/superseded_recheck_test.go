package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

func (s *service) resetConnections() {
	for _, c := range slices.Clone(s.connections) {
		s.runEvent(func() { c.closeWithError(errConnectionReset) })
	}
}

// A superseded process and an owner that missed the acceptance are a majority of the addresses, but not of the owners.
func TestRecheckAtASupersededProcessEndsInAnAcceptance(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		n, superseded := s.nodes[0], s.nodes[0].getProcess()
		s.dropPackets(func(p *packet) bool { return p.from == superseded })
		successor := n.duplicate(n.current.image)
		s.runFor(5 * longWait)
		s.isolateNodes(s.nodes[1])
		client := s.addService(serviceConfig{})
		missed := client.addCut(cut{nodes: s.nodes[1:2]})
		superseded.disk.address = ""
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)

		client.resetConnections()
		client.removeCut(missed)
		superseded.disk.address, successor.disk.address = n.address, ""
		late := client.addCut(cut{nodes: s.nodes[2:]})
		recheck := client.submit(certificateX)
		s.runFor(shortWait)
		successor.disk.address = n.address
		client.removeCut(late)
		s.repairMesh()
		s.waitForResult(recheck)
		s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
	})
}
