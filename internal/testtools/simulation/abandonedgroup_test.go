package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Only node-0 shows its log to the other group, and no entry crosses groups. If node-0 alone set
// its store aside, it would pull the abandoned log again from its own group.
func TestAllOwnersOfAGroupSetAnAbandonedLogAsideTogether(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		abandoned := s.abandonEpoch(func() {}, s.nodes...)
		s.applyUpdate(s.orderRestores(2))
		s.waitUntilSettled()
		outage := s.dropPackets(func(p *packet) bool {
			sender, receiver := p.from.node, s.nodes[p.to.Node]
			isComparison := hasType[*wire.Fork](p) || hasType[*wire.Gossip](p) && sender.id == 0
			return sender.group != receiver.group && !isComparison
		})
		for _, owner := range s.getOwners(0) {
			owner.restartFrom(abandoned[owner.id])
		}
		s.runFor(10 * longWait)
		for _, owner := range s.getOwners(0) {
			if s.hasAbandonedEntries(&owner.disks[0].image) {
				reportViolation("progress", "%s still has the abandoned registry log", owner.id)
			}
		}
		s.network.removeFilter(outage)
		s.runFor(10 * longWait)
		s.applyUpdate(s.orderRestores(1))
	})
}
