// Package paxos chooses each entry of the registry log by Multi-Paxos among the owners of the
// registry group. The caller passes it proposals and time only while the node counts in majorities.
package paxos

import (
	"bytes"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var acceptorKey = storage.Key{Space: host.SpaceAcceptor}

// Acceptor is one owner's durable Paxos register.
type Acceptor struct {
	host  *host.Host
	state wire.AcceptorState
}

// Outcome is what an acceptor did with a proposal.
type Outcome uint8

// The outcomes of a proposal.
const (
	Granted Outcome = iota
	// Preempted means that the acceptor has promised a later ballot.
	Preempted
	// AlreadyChosen means that the log has the proposal's entry. The acceptor has sent no reply.
	AlreadyChosen
)

// LoadAcceptor reads the register from the store.
func LoadAcceptor(h *host.Host) *Acceptor {
	a := &Acceptor{host: h}
	h.Load(acceptorKey, &a.state)
	return a
}

// HasValue reports whether the acceptor has accepted a value for the next entry.
func (a *Acceptor) HasValue() bool { return a.advanceRegister().HasValue() }

// advanceRegister moves the Paxos register to the next entry of the log, if the log has
// grown, and returns it. One register is enough: an acceptor that has an entry answers
// proposals for it with the log. The promise carries over, because it also covers every
// later index.
func (a *Acceptor) advanceRegister() *wire.AcceptorState {
	if size := a.host.GetRegistry().Size(); a.state.Index != size {
		a.state = wire.AcceptorState{Index: size, Promised: a.state.Promised}
	}
	return &a.state
}

// GetState returns the register.
func (a *Acceptor) GetState() wire.AcceptorState { return *a.advanceRegister() }

// JoinState joins other into the register. The promise and the accepted
// pair are joined separately: the peer with the highest promise may not be the
// one that knows the value which this node accepted before it lost its disk.
// A promise counts even from a peer with a shorter log.
func (a *Acceptor) JoinState(other *wire.AcceptorState) {
	state := a.advanceRegister()
	promised, accepted := state.Promised, state.Accepted
	if promised.IsBefore(other.Promised) {
		state.Promised = other.Promised
	}
	if other.Index == state.Index && accepted.IsBefore(other.Accepted) {
		state.Accepted, state.Value = other.Accepted, bytes.Clone(other.Value)
	}
	if state.Promised != promised || state.Accepted != accepted {
		a.host.Put(acceptorKey, 0, state)
	}
}

// HandleProposal answers either phase, once the register is durable.
func (a *Acceptor) HandleProposal(from host.Peer, m *wire.Proposal) Outcome {
	state := a.advanceRegister()
	if m.Checkpoint.Size < state.Index {
		return AlreadyChosen
	}
	outcome, isPhase2 := Preempted, len(m.Value) > 0
	if !m.Ballot.IsBefore(state.Promised) {
		granted := wire.AcceptorState{Index: state.Index, Promised: m.Ballot}
		if isPhase2 {
			granted.Accepted, granted.Value = m.Ballot, m.Value
		}
		a.JoinState(&granted)
		outcome = Granted
	}
	reply := &wire.ProposalReply{ID: m.ID, Vector: a.host.GetVector(), State: *state}
	if isPhase2 {
		reply.State.Value = nil
	}
	a.host.SendWhenDurable(from, reply)
	return outcome
}
