package wire

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Ballot orders Paxos proposals. It includes the proposer's incarnation because
// a proposer on an old disk could otherwise use one ballot for two values. A
// proposer that is silently reverted keeps its incarnation, and still can.
type Ballot struct {
	Round       uint64
	Slot        uint8
	Incarnation quorum.Incarnation
}

// IsBefore orders ballots. The zero ballot is before every real one.
func (b Ballot) IsBefore(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Slot, other.Slot),
		cmp.Compare(b.Incarnation, other.Incarnation)) < 0
}

func (b *Ballot) Code(c *codec.Coder) {
	codec.Uint(c, &b.Round)
	codec.Uint(c, &b.Slot)
	codec.Uint64(c, &b.Incarnation)
}

// AcceptorState is the Paxos register for the registry log entry at Index.
// Promised also holds for all later entries.
type AcceptorState struct {
	Index    uint64
	Promised Ballot
	Accepted Ballot
	// Value is empty, although Accepted is set, if a recovery found two values for that
	// ballot and could not tell which of them this acceptor had accepted.
	Value []byte
}

// HasValue reports whether the register has accepted a value.
func (s *AcceptorState) HasValue() bool { return s.Accepted != Ballot{} }

// ConflictsWith reports whether s and other have different values for one index and ballot.
func (s *AcceptorState) ConflictsWith(other *AcceptorState) bool {
	return s.Index == other.Index && s.Accepted == other.Accepted && !bytes.Equal(s.Value, other.Value)
}

func (s *AcceptorState) Code(c *codec.Coder) {
	codec.Uint(c, &s.Index)
	s.Promised.Code(c)
	s.Accepted.Code(c)
	c.Bytes(&s.Value)
}

// Proposal is a Paxos request for the entry that follows its dependency: phase
// 1 if Value is empty, phase 2 otherwise. Phase 1 also covers all later entries.
type Proposal struct {
	Dependency
	ID     RequestID
	Ballot Ballot
	Value  []byte
}

func (*Proposal) Kind() Kind { return kindProposal }

func (m *Proposal) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	m.Ballot.Code(c)
	c.Bytes(&m.Value)
}

// ProposalReply is an acceptor's state after a Proposal, which it granted if State.Promised is
// the proposal's ballot. In phase 2, ValueHash must also be that of the proposal's value.
type ProposalReply struct {
	ID     RequestID
	Vector quorum.Vector
	State  AcceptorState
	// ValueHash replaces State.Value in phase 2, and is zero in phase 1.
	ValueHash [sha256.Size]byte
}

func (*ProposalReply) Kind() Kind { return kindProposalReply }

func (m *ProposalReply) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.Vector.Code(c)
	m.State.Code(c)
	c.Array(m.ValueHash[:])
}

// Sync is a majority read of the registry log's size.
type Sync struct{ ID RequestID }

func (*Sync) Kind() Kind { return kindSync }

func (m *Sync) Code(c *codec.Coder) { m.ID.Code(c) }

// SyncReply answers a Sync. It depends on the acceptor's whole log.
type SyncReply struct {
	Dependency
	ID     RequestID
	Vector quorum.Vector
	// HasValue says that the next entry may already be chosen.
	HasValue bool
	// RestoreID is the registry group's latest restore order.
	RestoreID uint64
}

func (*SyncReply) Kind() Kind { return kindSyncReply }

func (m *SyncReply) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	m.Vector.Code(c)
	c.Bool(&m.HasValue)
	codec.Uint(c, &m.RestoreID)
}

// Barrier asks an owner to hold its dependency durably.
type Barrier struct{ Dependency }

func (*Barrier) Kind() Kind { return kindBarrier }

func (m *Barrier) Code(c *codec.Coder) { m.Checkpoint.Code(c) }

// BarrierReply confirms that Size entries of the registry log are durable.
type BarrierReply struct {
	Size   uint64
	Vector quorum.Vector
}

func (*BarrierReply) Kind() Kind { return kindBarrierReply }

func (m *BarrierReply) Code(c *codec.Coder) {
	codec.Uint(c, &m.Size)
	m.Vector.Code(c)
}

// Relay asks a registry owner to send a Barrier to the owner at its own slot in
// each of Groups, and to send one RelayReply once it has a confirmation.
type Relay struct {
	Dependency
	// StartIndex is the first entry to send ahead of each Barrier.
	StartIndex uint64
	Groups     []topology.GroupID
}

func (*Relay) Kind() Kind { return kindRelay }

func (m *Relay) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	codec.Uint(c, &m.StartIndex)
	codec.Slice(c, &m.Groups, func(group *topology.GroupID, c *codec.Coder) { codec.Uint(c, group) })
}

// Confirmation is a BarrierReply with its sender.
type Confirmation struct {
	Node  topology.NodeID
	Reply BarrierReply
}

func (m *Confirmation) Code(c *codec.Coder) {
	codec.Uint(c, &m.Node)
	m.Reply.Code(c)
}

// RelayReply forwards the confirmations that arrived since the last RelayReply.
type RelayReply struct{ Confirmations []Confirmation }

func (*RelayReply) Kind() Kind { return kindRelayReply }

func (m *RelayReply) Code(c *codec.Coder) { codec.Slice(c, &m.Confirmations, (*Confirmation).Code) }
