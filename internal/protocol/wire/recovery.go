package wire

import (
	"cmp"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// Progress measures how recent a disk is: the last incarnation that was active
// on it, and the log position that this incarnation reached.
type Progress struct {
	Incarnation quorum.Incarnation
	Position    locator.Position
}

// IsBefore orders progress values of one node.
func (p Progress) IsBefore(other Progress) bool { return compareProgress(p, other) < 0 }

func compareProgress(first, second Progress) int {
	return cmp.Or(cmp.Compare(first.Incarnation, second.Incarnation), cmp.Compare(first.Position, second.Position))
}

// IsLostBy reports whether incarnation, which has started from a disk at base, lacks an earlier one's writes up to p.
func (p Progress) IsLostBy(incarnation quorum.Incarnation, base Progress) bool {
	return base.IsBefore(p) && p.Incarnation < incarnation
}

// Join returns the later of p and other.
func (p Progress) Join(other Progress) Progress {
	if p.IsBefore(other) {
		return other
	}
	return p
}

func (p *Progress) Code(c *codec.Coder) {
	codec.Uint64(c, &p.Incarnation)
	codec.Uint(c, &p.Position)
}

// Observation is the latest progress that a node is known to have reported.
type Observation struct {
	Node     topology.NodeID
	Progress Progress
}

func (o *Observation) Code(c *codec.Coder) {
	codec.Uint(c, &o.Node)
	o.Progress.Code(c)
}

// GroupState is the part of an owner's state, besides records and the registry
// log, that a recovering peer joins into its own.
type GroupState struct {
	// Fenced has, by slot, the incarnation below which an owner's replies no longer count.
	Fenced quorum.Vector
	// Reserved has, by slot, the highest incarnation that a start has claimed. It fences
	// nothing, and only makes the next start choose a higher one.
	Reserved quorum.Vector
	// RestoreID is the group's latest restore order. The group decides nothing
	// until the registry log holds that restore's seals.
	RestoreID uint64
}

func (s *GroupState) Code(c *codec.Coder) {
	s.Fenced.Code(c)
	s.Reserved.Code(c)
	codec.Uint(c, &s.RestoreID)
}

// DiskHistory says which of its node's reports a disk had covered when an incarnation began on it.
type DiskHistory struct {
	// Base is the last active incarnation and its end. An active owner includes EarlyEnd in it or, if its disk was not
	// trusted, gives position 0 of its own incarnation.
	Base Progress
	// Started has the incarnations that a recovering owner's disk has chosen since Base.
	Started []quorum.Incarnation
	// EarlyEnd is the end of the last earlier incarnation that voted during its recovery.
	EarlyEnd Progress
}

// Lacks reports whether the disk had not reached report.
func (h *DiskHistory) Lacks(report Progress) bool {
	return h.Base.IsBefore(report) && (h.EarlyEnd.IsBefore(report) || !slices.Contains(h.Started, report.Incarnation))
}

// OwnerState is what an owner tells a recovering peer about itself.
type OwnerState struct {
	Incarnation quorum.Incarnation
	// Active does not follow from the GroupState, because a recovering node learns its own fence from its peers.
	Active bool
	Trust  quorum.Trust
	DiskHistory
	// ReportedEnd is the position in the last Report of an owner that votes.
	ReportedEnd locator.Position
	// HasAcceptedValue means that its Paxos register has a value which is not in its registry log.
	HasAcceptedValue bool
	// MayBeSilent means that a trusted owner was paused, and counts only for a peer whose own disk is trusted.
	MayBeSilent bool
	// FirstStartID has no meaning for a disk that was never active.
	FirstStartID registry.FirstStartID
}

func (s *OwnerState) Code(c *codec.Coder) {
	codec.Uint64(c, &s.Incarnation)
	c.Bool(&s.Active)
	codec.Uint(c, &s.Trust)
	s.Base.Code(c)
	codec.Slice(c, &s.Started, (*quorum.Incarnation).Code)
	s.EarlyEnd.Code(c)
	codec.Uint(c, &s.ReportedEnd)
	c.Bool(&s.HasAcceptedValue)
	c.Bool(&s.MayBeSilent)
	s.FirstStartID.Code(c)
}

// Reserve asks a peer to remember an incarnation without fencing older ones.
type Reserve struct {
	ID          RequestID
	Incarnation quorum.Incarnation
}

func (*Reserve) Kind() Kind { return kindReserve }

func (m *Reserve) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint64(c, &m.Incarnation)
}

// ReserveReply answers a Reserve, which succeeded if State.Reserved names its
// incarnation.
type ReserveReply struct {
	ID RequestID
	OwnerState
	State GroupState
	Log   LogHead
	// HasHistory means that the sender's registry log shows that the group's disks may have had content.
	HasHistory bool
}

func (*ReserveReply) Kind() Kind { return kindReserveReply }

func (m *ReserveReply) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.OwnerState.Code(c)
	m.State.Code(c)
	m.Log.Code(c)
	c.Bool(&m.HasHistory)
}

// Fence asks a peer to supersede the sender's earlier incarnations.
type Fence struct {
	Reserve
	// ProofCursor names the page of proofs that the sender needs next.
	ProofCursor ProofCursor
	// Copied is how much of the receiver's log the sender has joined.
	Copied Cursor
}

func (*Fence) Kind() Kind { return kindFence }

func (m *Fence) Code(c *codec.Coder) {
	m.Reserve.Code(c)
	m.ProofCursor.Code(c)
	m.Copied.Code(c)
}

// ProofCursor is an index into a peer's list of proofs. The zero value is the start of any list.
type ProofCursor struct {
	ListID RequestID
	Index  uint32
}

func (cursor *ProofCursor) Code(c *codec.Coder) {
	cursor.ListID.Code(c)
	codec.Uint(c, &cursor.Index)
}

// FenceReply is a peer's state at the moment of a Fence. It depends on the peer's whole
// registry log. The receiver copies the peer's records up to End.
type FenceReply struct {
	Dependency
	ID RequestID
	OwnerState
	State    GroupState
	Acceptor AcceptorState
	// Proofs is the page at ProofCursor of the peer's proofs that are not in its registry
	// log. While HasMoreProofs is set, the reply has nothing else but its ID.
	Proofs        []certificate.Evidence
	ProofCursor   ProofCursor
	HasMoreProofs bool
	// AddressBook keeps an old disk from restoring trust in a revoked key.
	AddressBook AddressBook
	End         Cursor
	// IsCursorVoid means that Fence.Copied is no position in this log, as after a salvage, so the copy compares all of it.
	IsCursorVoid bool
	// UnixMilli is the sender's clock, so that no node writes a mark before it can check its own.
	UnixMilli uint64
}

func (*FenceReply) Kind() Kind { return kindFenceReply }

func (m *FenceReply) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	m.OwnerState.Code(c)
	m.State.Code(c)
	m.Acceptor.Code(c)
	codec.Slice(c, &m.Proofs, codec.Evidence)
	m.ProofCursor.Code(c)
	c.Bool(&m.HasMoreProofs)
	m.AddressBook.Code(c)
	m.End.Code(c)
	c.Bool(&m.IsCursorVoid)
	codec.Uint(c, &m.UnixMilli)
}

// Report tells peers and witnesses how far a voting node's log is durable.
type Report struct {
	Incarnation quorum.Incarnation
	End         Cursor
	// Base is as in the DiskHistory of an active owner.
	Base Progress
	// IsEarly means that the node still recovers.
	IsEarly bool
}

func (*Report) Kind() Kind { return kindReport }

func (m *Report) Code(c *codec.Coder) {
	codec.Uint64(c, &m.Incarnation)
	m.End.Code(c)
	m.Base.Code(c)
	c.Bool(&m.IsEarly)
}

// Superseded tells an active node that a peer has fenced its incarnation.
type Superseded struct {
	Vector quorum.Vector
	// IsUnchecked means that the sender is recovering. The receiver then recovers
	// again instead of exiting.
	IsUnchecked bool
}

func (*Superseded) Kind() Kind { return kindSuperseded }

func (m *Superseded) Code(c *codec.Coder) {
	m.Vector.Code(c)
	c.Bool(&m.IsUnchecked)
}
