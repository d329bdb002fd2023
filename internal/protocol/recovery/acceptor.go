package recovery

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/paxos"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// acceptorCopy has the Paxos registers of an attempt's fenced peers, until the end of the recovery joins them.
type acceptorCopy struct {
	own       *paxos.Acceptor
	disk      *ownDisk
	registers []wire.AcceptorState
}

// addRegister keeps the Paxos register of a peer with trust for joinRegisters. The accepted value of
// an untrusted disk does not count, because it may be that of a backup which was booted in isolation.
// A trusted disk of the peer set has each chosen value, and a restore replays it from the archives.
func (c *acceptorCopy) addRegister(trust quorum.Trust, m *wire.FenceReply) {
	register := wire.AcceptorState{Index: m.Acceptor.Index, Promised: m.Acceptor.Promised}
	if trust == quorum.Trusted {
		register.Accepted, register.Value = m.Acceptor.Accepted, bytes.Clone(m.Acceptor.Value)
	}
	c.registers = append(c.registers, register)
}

// keepsAcceptedValue reports whether this disk's own accepted value outlasts the recovery.
func (c *acceptorCopy) keepsAcceptedValue() bool {
	own := c.own.GetState()
	isConfirmed := slices.ContainsFunc(c.registers, func(other wire.AcceptorState) bool {
		return other.Index == own.Index && other.Accepted == own.Accepted && bytes.Equal(other.Value, own.Value)
	})
	return !c.disk.state.KnownStale && (c.disk.JudgeAnchor() == quorum.Trusted || isConfirmed)
}

// listPeerRegisters omits the values of a ballot that has two, which a silently reverted proposer can leave. If this disk has one of them,
// the join keeps that. Otherwise it may have lost its vote for either, and a copy of the wrong one would outvote a chosen value.
func (c *acceptorCopy) listPeerRegisters() (registers []wire.AcceptorState) {
	for _, register := range c.registers {
		if slices.ContainsFunc(c.registers, func(other wire.AcceptorState) bool { return register.ConflictsWith(&other) }) {
			register.Value = nil
		}
		registers = append(registers, register)
	}
	return registers
}

// isVoteUnknown reports whether joinRegisters would store a ballot without its value, which a statement can still prevent.
// Such a register tells a proposer no more than a missing reply, and only a restore may then be able to choose the entry.
func (c *acceptorCopy) isVoteUnknown() bool {
	if c.disk.HasRestoreOrder() || c.disk.JudgeAnchor() != quorum.Unvouched || c.disk.GetTrust() != quorum.Unvouched {
		return false
	}
	joined := c.own.GetState()
	if !c.keepsAcceptedValue() {
		joined.Accepted = wire.Ballot{}
	}
	for _, register := range c.listPeerRegisters() {
		if register.Index == joined.Index && joined.Accepted.IsBefore(register.Accepted) {
			joined = register
		}
	}
	return joined.HasValue() && len(joined.Value) == 0
}

// joinRegisters joins the peers' registers at the end of a recovery. Until then, a report may still show that this disk is stale.
func (c *acceptorCopy) joinRegisters() {
	if !c.keepsAcceptedValue() {
		c.own.DiscardAcceptedValue()
	}
	for _, register := range c.listPeerRegisters() {
		if len(register.Value) == 0 && c.disk.GetTrust() == quorum.Trusted {
			register.Accepted = wire.Ballot{} // This disk has lost no vote.
		}
		c.own.JoinState(&register)
	}
}
