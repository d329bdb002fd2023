package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestRecoveryCopiesPendingProofsInPages(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners, x, y := s.getOwners(1), s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1)
		x.valid, y.valid = selectSigners(1, 11), selectSigners(1, 11)
		s.dropPackets(hasType[*wire.Proposal])
		s.waitForResult(owners[0].getProcess().submit(x))
		s.waitForResult(owners[0].getProcess().submit(y))
		s.runFor(5 * longWait)

		// Group 0 has no record of the conflict, so only the fence replies have the proofs.
		refilled := s.nodes[0]
		s.dropPackets(hasType[*wire.Proofs], matchReceiver(refilled))
		s.lossRate, s.duplicationRate = 0.2, 0.2
		s.network.onSend = func(p *packet) {
			if reply, isReply := p.message.(*wire.FenceReply); isReply && len(reply.Proofs) == x.valid.Count() {
				reportViolation("message size", "%s sent all pending proofs in one reply", p.from)
			}
		}
		refilled.restartFrom(emptyImage)
		s.waitForRecovery(refilled)
		if count := len(refilled.getProcess().verifier.Log.Proofs.ListUnloggedProofs()); count != x.valid.Count() {
			reportViolation("evidence", "%s recovered with %d pending proofs, expected %d", refilled.id, count, x.valid.Count())
		}
	})
}
