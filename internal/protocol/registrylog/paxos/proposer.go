package paxos

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Work is what a proposer gets into the log.
type Work interface {
	// HasLocalWork reports work of which only this node knows.
	HasLocalWork() bool
	// HasSharedWork reports work of which every acceptor knows.
	HasSharedWork() bool
	// BuildEntry encodes the next entry. The result is never empty.
	BuildEntry() []byte
}

// Proposer runs the two phases for one entry at a time.
type Proposer struct {
	host     *host.Host
	acceptor *Acceptor
	work     Work
	// appendEntry receives each entry that this proposer got chosen.
	appendEntry func([]byte)

	// request is the outstanding phase, or nil.
	request *wire.Proposal
	tally   quorum.Tally
	// highest is the highest accepted pair in the phase 1 votes.
	highest wire.AcceptorState
	// prepared is a ballot that passed phase 1 at an earlier index, so the next entry can
	// start with phase 2. No value has been proposed with it for that entry, except in
	// request. It is zero if there is no such ballot.
	prepared wire.Ballot
	// nextSend is the time of the next resend, or the end of a backoff.
	nextSend  time.Time
	lastRound uint64

	// preferredSlot made the last proposal that this node granted. It proposes
	// at once; the others take over in slot order. This affects only latency.
	preferredSlot int
	// idleSince is when this node last saw a proposal or found new work.
	idleSince time.Time
	hasWork   bool
}

// NewProposer returns an idle proposer. It only reads acceptor, which is the same node's.
func NewProposer(h *host.Host, acceptor *Acceptor, work Work, appendEntry func([]byte)) *Proposer {
	return &Proposer{host: h, acceptor: acceptor, work: work, appendEntry: appendEntry}
}

// IsProposing reports whether a phase is outstanding.
func (p *Proposer) IsProposing() bool { return p.request != nil }

// FindValue returns the value of the outstanding phase if that has id, and otherwise nil.
func (p *Proposer) FindValue(id wire.RequestID) []byte {
	if p.request == nil || p.request.ID != id {
		return nil
	}
	return p.request.Value
}

// ObserveGrant records that this node's acceptor has granted a proposal with ballot.
func (p *Proposer) ObserveGrant(ballot wire.Ballot) {
	p.preferredSlot, p.idleSince = int(ballot.Slot)%p.host.GetLayout().Replicas, p.host.Now()
}

// GetTakeoverDelay returns how long this node leaves work to the preferred proposer.
func (p *Proposer) GetTakeoverDelay() time.Duration {
	replicas := p.host.GetLayout().Replicas
	return time.Duration((p.host.GetSlot()-p.preferredSlot+replicas)%replicas) * takeoverStep
}

// Drive starts a proposal if there is work, or repeats the outstanding one when that is due.
func (p *Proposer) Drive() {
	h := p.host
	if p.request != nil && p.request.Checkpoint.Size < h.GetRegistry().Size() {
		p.request, p.nextSend = nil, time.Time{}
	}
	switch {
	case !h.IsDue(p.nextSend):
	case p.request != nil:
		p.sendProposal()
	case !p.pollForWork():
	case p.prepared != wire.Ballot{} && p.prepared == p.acceptor.GetState().Promised:
		// The acceptors that promised had accepted nothing beyond that earlier index.
		p.startPhase(p.prepared, p.work.BuildEntry())
	default:
		p.lastRound = max(p.lastRound, p.acceptor.GetState().Promised.Round) + 1
		p.highest = wire.AcceptorState{}
		p.startPhase(wire.Ballot{Round: p.lastRound, Slot: uint8(h.GetSlot()), Incarnation: h.GetVector()[h.GetSlot()]}, nil)
	}
}

// pollForWork reports whether this node should propose now. It also starts the takeover
// delay when it first finds work that the preferred proposer knows of too.
func (p *Proposer) pollForWork() bool {
	if p.work.HasLocalWork() {
		return true
	}
	// Every acceptor also knows of a proposal left unfinished.
	hadWork := p.hasWork
	p.hasWork = p.acceptor.HasValue() || p.work.HasSharedWork()
	if !hadWork {
		p.idleSince = p.host.Now()
	}
	return p.hasWork && p.host.IsDue(p.idleSince.Add(p.GetTakeoverDelay()))
}

func (p *Proposer) startPhase(ballot wire.Ballot, value []byte) {
	h := p.host
	p.tally = quorum.Tally{}
	p.request = &wire.Proposal{
		Dependency: h.DependOn(h.GetRegistry().Size()), ID: h.NewRequestID(), Ballot: ballot, Value: value,
	}
	p.sendProposal()
}

func (p *Proposer) sendProposal() {
	p.nextSend = p.host.Now().Add(ResendInterval)
	p.host.Broadcast(topology.RegistryGroup, p.tally.GetValid(), p.request)
}

// HandleReply counts a vote, and on a majority starts phase 2 or appends the entry.
func (p *Proposer) HandleReply(from host.Peer, m *wire.ProposalReply) {
	h := p.host
	request := p.request
	if request == nil || m.ID != request.ID || request.Checkpoint.Size != h.GetRegistry().Size() {
		return
	}
	// Test the promise, not the accepted ballot: recovery can copy an accepted
	// pair to an acceptor that had promised not to vote for it.
	if m.State.Promised != request.Ballot {
		// Reusing the ballot would propose a second value for this index.
		p.prepared = wire.Ballot{}
		p.request, p.lastRound = nil, max(p.lastRound, m.State.Promised.Round)
		p.nextSend = h.Now().Add(time.Duration(h.GetRandom().Int64N(int64(maxPreemptionBackoff))))
		return
	}
	p.tally.Add(h.GetLayout().Slot(from.Node), &m.Vector)
	if p.highest.Accepted.IsBefore(m.State.Accepted) {
		p.highest = m.State
	}
	switch {
	case p.tally.GetValid().Count() < h.GetLayout().Majority():
	case len(request.Value) > 0:
		p.prepared = request.Ballot
		p.appendEntry(request.Value)
	case p.highest.HasValue():
		p.startPhase(request.Ballot, p.highest.Value)
	default:
		p.startPhase(request.Ballot, p.work.BuildEntry())
	}
}
