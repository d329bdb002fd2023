package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
)

// addServices gives the schedule its Go clients. A few schedules have none, and call
// only coordinators, as gRPC and JSON callers do.
func (m *mesh) addServices() {
	m.serviceRate = drawElement(m.random, 0, 0.7, 0.7, 0.9, 1)
	for range 1 + m.random.IntN(3) {
		s := m.addService(serviceConfig{isCoordinated: m.drawBool(0.15), learnsReplicas: m.genesis.Replicas == 5 && m.drawBool(0.3)})
		s.asksForReceipts = len(m.clients) == 1 && !s.collector.IsCoordinated
		s.isForgingProofs, s.isDeclined = m.drawBool(0.1), m.drawBool(0.3)
		s.segmentLossRate = drawElement(m.random, 0, 0, 0.01, 0.05)
		m.clients = append(m.clients, s)
	}
}

// submitAnywhere sends s through a Go client or to a verifier, which is usually an
// owner. It returns nil if that verifier is down.
func (m *mesh) submitAnywhere(s submission) *call {
	if m.drawBool(m.serviceRate) {
		return drawElement(m.random, (*service).submit, (*service).submitOnce)(drawElement(m.random, m.clients...), s)
	}
	isForwarding, group := m.drawBool(m.serviceRate/2), m.checker.locateKey(s.key)
	if isForwarding {
		group = m.drawGroup()
	}
	switch p := m.drawProcess(group); {
	case p == nil:
		return nil
	case isForwarding:
		return p.serve(s, func(*call) {})
	default:
		return p.submit(s)
	}
}

// forgeProofs accuses each signer of signed with a second statement that does not verify.
func forgeProofs(signed *certificate.Certificate) (proofs []certificate.Evidence) {
	for _, entry := range signed.Signatures {
		authentic := certificate.Statement{HeadDigest: signed.HeadDigest, Signature: entry.Signature}
		forged := authentic
		forged.HeadDigest[len(forged.HeadDigest)-1]++
		proofs = append(proofs, certificate.NewEvidence(meshName, entry.PublicKey, signed.Key, authentic, forged))
	}
	return proofs
}

// startServiceFaults disturbs the services' connections during the generator's duration.
// Cuts from the start leave each service another majority.
func (g *faultGenerator) startServiceFaults() {
	for range g.random.IntN(4) {
		g.cutService()
	}
	for range g.random.IntN(8) {
		g.schedule(g.drawDuration(g.end-g.now), drawElement(g.random, g.cutService, g.cutService, g.breakConnections))
	}
}

// cutService stalls a service's connections to some owners of the target group: usually
// to as many as it can do without.
func (g *faultGenerator) cutService() {
	if len(g.services) == 0 {
		return
	}
	s, owners := drawElement(g.random, g.services...), slices.Clone(g.getOwners(g.targetGroup))
	g.random.Shuffle(len(owners), func(a, b int) { owners[a], owners[b] = owners[b], owners[a] })
	spareCount := len(owners) - g.layout.Majority()
	owners = owners[:drawElement(g.random, 1, spareCount, spareCount, spareCount+1)]
	direction := g.random.IntN(4)
	added := s.addCut(cut{nodes: owners, passesRequests: direction == 0, passesReplies: direction == 1})
	g.logf("%s is cut from %d owners", s, len(owners))
	g.schedule(g.drawDuration(g.maxFaultDuration), func() { s.removeCut(added) })
}

// breakConnections closes half of all connections, and loses their frames in transit.
func (g *faultGenerator) breakConnections() {
	for _, s := range g.services {
		for _, c := range s.connections {
			if g.drawBool(0.5) {
				g.markIf(brokenConnection, len(s.openCalls) > 0)
				s.runEvent(func() { c.closeWithError(errConnectionReset) })
			}
		}
	}
}
