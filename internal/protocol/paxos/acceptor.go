// Package paxos chooses each entry of the registry log by Multi-Paxos among the owners of the registry group. An Acceptor
// archives a value before it votes (archive.go). A Proposer also decides between two values of one ballot (promises.go),
// and yields to its peers (contention.go). The caller passes events to either only while the node may vote.
package paxos

import (
	"bytes"
	"crypto/sha256"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var acceptorKey = storage.Key{Space: host.SpaceAcceptor}

// Acceptor is one owner's Paxos register, which is for the next entry of host.Registry.
type Acceptor struct {
	host    *host.Host
	state   wire.AcceptorState
	archive archiveState
}

// NewAcceptor returns an empty register.
func NewAcceptor(h *host.Host) *Acceptor { return &Acceptor{host: h} }

// Load reads the register from the store.
func (a *Acceptor) Load() { a.host.Load(acceptorKey, &a.state) }

// Suspend returns the register before a start shortens the log, which would reset it.
func (a *Acceptor) Suspend() wire.AcceptorState {
	if a.state.Index > a.host.Registry.Size() {
		a.advanceRegister() // The register is for an entry behind a lost one.
	}
	return a.state
}

// Reinstate takes the result of Suspend, when the log regains its last entry.
func (a *Acceptor) Reinstate(state wire.AcceptorState) { a.state = state }

// ReplaceStored overwrites the stored register, which a salvage may have left for an entry behind a lost one.
func (a *Acceptor) ReplaceStored(state wire.AcceptorState) { a.host.Put(acceptorKey, 0, &state) }

// HasValue reports whether the register has a value that is not in the log.
func (a *Acceptor) HasValue() bool { return a.advanceRegister().HasValue() }

// advanceRegister moves the Paxos register to the next entry of the log, if the log has
// grown, and returns it. One register is enough: an acceptor that has an entry answers
// proposals for it with the log. The promise carries over, because it also covers every
// later index.
func (a *Acceptor) advanceRegister() *wire.AcceptorState {
	if size := a.host.Registry.Size(); a.state.Index != size {
		a.state = wire.AcceptorState{Index: size, Promised: a.state.Promised}
	}
	return &a.state
}

// GetState returns the register.
func (a *Acceptor) GetState() wire.AcceptorState { return *a.advanceRegister() }

// JoinState joins other into the register. The promise and the accepted
// pair are joined separately: the peer with the highest promise may not be the
// one that knows the value which this node accepted before it lost its disk.
// A promise counts even from a peer with a shorter log. A ballot keeps its first value.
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

// DiscardAcceptedValue erases the accepted pair, and keeps the promise. Only the end of a recovery may call it.
func (a *Acceptor) DiscardAcceptedValue() {
	if state := a.advanceRegister(); state.HasValue() {
		state.Accepted, state.Value = wire.Ballot{}, nil
		a.host.Put(acceptorKey, 0, state)
	}
}

// HandleProposal answers m, which must be for the next entry, and reports whether it has granted its ballot.
func (a *Acceptor) HandleProposal(from host.Peer, m *wire.Proposal) (isGranted bool) {
	h := a.host
	state := a.advanceRegister()
	isPhase2 := len(m.Value) > 0
	if isGranted = !m.Ballot.IsBefore(state.Promised); isGranted {
		granted := wire.AcceptorState{Index: state.Index, Promised: m.Ballot}
		if isPhase2 {
			granted.Accepted, granted.Value = m.Ballot, m.Value
		}
		a.JoinState(&granted)
	}
	reply := &wire.ProposalReply{ID: m.ID, Vector: *h.Vector, State: *state}
	if isPhase2 {
		// The hash rejects a second value for one ballot, even if a reverted proposer reuses the request's ID.
		reply.State.Value, reply.ValueHash = nil, sha256.Sum256(state.Value)
	}
	if isPhase2 && state.Promised == m.Ballot && bytes.Equal(state.Value, m.Value) {
		a.sendWhenArchived(from, reply, state.Value)
	} else {
		h.SendWhenDurable(from, reply)
	}
	return isGranted
}
