package recovery

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// hasAcceptedValue describes the Paxos register of this node, or of a peer that has answered the attempt.
func (r *Recovery) hasAcceptedValue(slot int) bool {
	if slot != r.host.Slot {
		return r.run.reservations[slot].HasAcceptedValue
	}
	register := r.log.GetAcceptorState()
	return register.HasValue()
}

// recordAcceptor keeps the Paxos register of the peer at slot for recoverAcceptor. The accepted value of
// an untrusted disk does not count, because it may be that of a backup which was booted in isolation.
// A trusted disk of the peer set has each chosen value, and a restore replays it from the archives.
func (r *Recovery) recordAcceptor(slot int, m *wire.FenceReply) {
	a := &r.run
	register := wire.AcceptorState{Index: m.Acceptor.Index, Promised: m.Acceptor.Promised}
	if r.judgeOwner(slot) == quorum.Trusted {
		register.Accepted, register.Value = m.Acceptor.Accepted, bytes.Clone(m.Acceptor.Value)
	}
	a.acceptors = append(a.acceptors, register)
}

// recoverAcceptor joins the peers' registers at the end of a recovery. Until then, a report may still show that this disk is stale.
func (r *Recovery) recoverAcceptor() {
	own := r.log.GetAcceptorState()
	isConfirmed := slices.ContainsFunc(r.run.acceptors, func(other wire.AcceptorState) bool {
		return other.Index == own.Index && other.Accepted == own.Accepted && bytes.Equal(other.Value, own.Value)
	})
	if r.state.KnownStale || r.judgeAnchor() != quorum.Trusted && !isConfirmed {
		r.log.DiscardAcceptedValue()
	}
	for _, register := range r.run.acceptors {
		// A silently reverted proposer can give one ballot two values. If this disk has one of them, the join keeps
		// that. Otherwise it may have lost its vote for either, and a copy of the wrong one would outvote a chosen value.
		if slices.ContainsFunc(r.run.acceptors, func(other wire.AcceptorState) bool { return register.ConflictsWith(&other) }) {
			register.Value = nil
		}
		if len(register.Value) == 0 && r.getTrust() == quorum.Trusted {
			register.Accepted = wire.Ballot{} // This disk has lost no vote.
		}
		r.log.JoinAcceptorState(&register)
	}
}
