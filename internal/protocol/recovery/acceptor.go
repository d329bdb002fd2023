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
	register := r.log.Acceptor.GetState()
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

// keepsAcceptedValue reports whether this disk's own accepted value outlasts the recovery.
func (r *Recovery) keepsAcceptedValue() bool {
	own := r.log.Acceptor.GetState()
	isConfirmed := slices.ContainsFunc(r.run.acceptors, func(other wire.AcceptorState) bool {
		return other.Index == own.Index && other.Accepted == own.Accepted && bytes.Equal(other.Value, own.Value)
	})
	return !r.state.KnownStale && (r.judgeAnchor() == quorum.Trusted || isConfirmed)
}

// listPeerRegisters omits the values of a ballot that has two, which a silently reverted proposer can leave. If this disk has one of them,
// the join keeps that. Otherwise it may have lost its vote for either, and a copy of the wrong one would outvote a chosen value.
func (r *Recovery) listPeerRegisters() (registers []wire.AcceptorState) {
	for _, register := range r.run.acceptors {
		if slices.ContainsFunc(r.run.acceptors, func(other wire.AcceptorState) bool { return register.ConflictsWith(&other) }) {
			register.Value = nil
		}
		registers = append(registers, register)
	}
	return registers
}

// isVoteUnknown reports whether recoverAcceptor would store a ballot without its value, which a statement can still prevent.
// Such a register tells a proposer no more than a missing reply, and only a restore may then be able to choose the entry.
func (r *Recovery) isVoteUnknown() bool {
	if r.run.restoreID != 0 || r.judgeAnchor() != quorum.Unvouched || r.getTrust() != quorum.Unvouched {
		return false
	}
	joined := r.log.Acceptor.GetState()
	if !r.keepsAcceptedValue() {
		joined.Accepted = wire.Ballot{}
	}
	for _, register := range r.listPeerRegisters() {
		if register.Index == joined.Index && joined.Accepted.IsBefore(register.Accepted) {
			joined = register
		}
	}
	return joined.HasValue() && len(joined.Value) == 0
}

// recoverAcceptor joins the peers' registers at the end of a recovery. Until then, a report may still show that this disk is stale.
func (r *Recovery) recoverAcceptor() {
	if !r.keepsAcceptedValue() {
		r.log.Acceptor.DiscardAcceptedValue()
	}
	for _, register := range r.listPeerRegisters() {
		if len(register.Value) == 0 && r.getTrust() == quorum.Trusted {
			register.Accepted = wire.Ballot{} // This disk has lost no vote.
		}
		r.log.Acceptor.JoinState(&register)
	}
}
