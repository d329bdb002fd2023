package paxos

import (
	"crypto/sha256"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Log is the registry log, as the source and the destination of a Proposer's values.
type Log interface {
	// HasOwnWork reports whether BuildEntry has content of which only this node knows, and HasSharedWork whether it has any of which every owner knows.
	HasOwnWork() bool
	HasSharedWork() bool
	// BuildEntry returns a value for the next entry, which is never of length 0.
	BuildEntry() []byte
	// AppendChosen extends host.Registry.
	AppendChosen(entry []byte)
}

// Proposer gets the entries of one owner chosen.
type Proposer struct {
	host       *host.Host
	acceptor   *Acceptor
	log        Log
	contention contentionState

	// request is the outstanding phase, or nil.
	request *wire.Proposal
	since   time.Time
	tally   quorum.Tally
	// promises has the phase 1 votes, and valueHash is that of the value in phase 2.
	promises  promiseSet
	valueHash [sha256.Size]byte
	// prepared is a ballot that passed phase 1 at an earlier index, so the next entry can
	// start with phase 2. No value has been proposed with it for that entry, except in
	// request. It is zero if there is no such ballot.
	prepared wire.Ballot
	// nextSend is the time of the next resend, or the end of a backoff.
	nextSend  time.Time
	lastRound uint64
	// incarnation is the one whose ballots the proposer uses.
	incarnation quorum.Incarnation

	// preferredSlot has the last ballot that this node has seen. It proposes
	// at once; the others take over in slot order. This affects only latency.
	preferredSlot int
	// idleSince is when this node last saw a proposal or found new work.
	idleSince time.Time
	hasWork   bool
}

// NewProposer returns the proposer of the owner that has acceptor.
func NewProposer(h *host.Host, acceptor *Acceptor, log Log) *Proposer {
	return &Proposer{host: h, acceptor: acceptor, log: log}
}

// IsBusy reports whether a phase is outstanding, or the register has a value to settle.
func (p *Proposer) IsBusy() bool { return p.request != nil || p.acceptor.HasValue() }

// FindProposedValue returns the value of the outstanding request with id, or nil.
func (p *Proposer) FindProposedValue(id wire.RequestID) []byte {
	if p.request == nil || p.request.ID != id {
		return nil
	}
	return p.request.Value
}

// Drive starts or repeats a phase if that is due.
func (p *Proposer) Drive() {
	h := p.host
	if incarnation := h.Vector[h.Slot]; p.incarnation != incarnation {
		// A process that was resumed from a snapshot has forgotten what it proposed with its ballot.
		p.incarnation, p.prepared, p.request = incarnation, wire.Ballot{}, nil
	}
	if p.request != nil && p.request.Checkpoint.Size < h.Registry.Size() {
		p.request, p.nextSend = nil, time.Time{}
	}
	switch {
	case !h.IsDue(p.nextSend):
	case p.request != nil:
		p.sendProposal()
	case !p.pollForWork():
	case p.prepared != wire.Ballot{} && p.prepared == p.acceptor.advanceRegister().Promised:
		// The acceptors that promised had accepted nothing beyond that earlier index.
		p.startPhase(p.prepared, p.log.BuildEntry())
	default:
		p.lastRound = max(p.lastRound, p.acceptor.advanceRegister().Promised.Round) + 1
		p.startPhase(wire.Ballot{Round: p.lastRound, Slot: uint8(h.Slot), Incarnation: h.Vector[h.Slot]}, nil)
	}
}

// pollForWork reports whether this node should propose now. It also starts the takeover
// delay when it first finds work that the preferred proposer knows of too.
func (p *Proposer) pollForWork() bool {
	// Only this node knows of its updates and completed barriers.
	if p.log.HasOwnWork() {
		return !p.isEntryContested() || p.host.IsDue(p.idleSince.Add(p.GetTakeoverDelay()))
	}
	// Every acceptor knows of new proofs and of a proposal left unfinished.
	hadWork := p.hasWork
	p.hasWork = p.acceptor.HasValue() || p.log.HasSharedWork()
	if !hadWork {
		p.idleSince = p.host.Now
	}
	return p.hasWork && p.host.IsDue(p.idleSince.Add(p.GetTakeoverDelay()))
}

func (p *Proposer) startPhase(ballot wire.Ballot, value []byte) {
	h := p.host
	p.since, p.tally = h.Now, quorum.Tally{}
	p.promises, p.valueHash = promiseSet{}, sha256.Sum256(value)
	p.request = &wire.Proposal{
		Dependency: h.DependOn(h.Registry.Size()), ID: h.NewRequestID(), Ballot: ballot, Value: value,
	}
	p.sendProposal()
}

func (p *Proposer) sendProposal() {
	p.nextSend = p.host.GetResendTime(p.since, resendInterval)
	p.host.Broadcast(topology.RegistryGroup, p.tally.GetValid(), p.request)
}

// HandleReply counts an acceptor's reply.
func (p *Proposer) HandleReply(from host.Peer, m *wire.ProposalReply) {
	h := p.host
	request := p.request
	if request == nil || m.ID != request.ID || request.Checkpoint.Size != h.Registry.Size() || m.State.Index != h.Registry.Size() {
		return
	}
	isPhase2 := len(request.Value) > 0
	// Test the promise, not the accepted ballot: recovery can copy an accepted
	// pair to an acceptor that had promised not to vote for it.
	if m.State.Promised != request.Ballot || isPhase2 && m.ValueHash != p.valueHash {
		// Reusing the ballot would propose a second value for this index.
		p.prepared = wire.Ballot{}
		p.request, p.lastRound = nil, max(p.lastRound, m.State.Promised.Round)
		p.contention.recordLatency(h.Now.Sub(p.since))
		p.ObserveBallot(m.State.Promised)
		return
	}
	if slot := h.Layout.Slot(from.Node); p.tally.Add(slot, &m.Vector) {
		p.promises[slot] = m.State
	}
	if p.tally.GetValid().Count() < h.Layout.Majority() {
		return
	}
	if isPhase2 {
		p.contention.recordLatency(h.Now.Sub(p.since))
		p.prepared = request.Ballot
		p.log.AppendChosen(request.Value)
	} else {
		p.endPhase1()
	}
}

// endPhase1 starts phase 2, unless the promises of a majority leave two values that may have been chosen.
func (p *Proposer) endPhase1() {
	h := p.host
	value, isDecided := p.promises.selectValue(h.Layout, p.tally.GetValid())
	// A restore abandons chosen entries anyway, and replays them from the archives.
	if !isDecided && !h.IsRestorePending() {
		if p.IsEntryAmbiguous() {
			h.Logger.Error("a reverted proposer has left two values for one registry entry, and either may have been chosen; "+
				"unless a node has that entry, run `qcmesh restore --group 0`", "index", h.Registry.Size())
		}
		return
	}
	if value == nil {
		value = p.log.BuildEntry()
	}
	p.contention.recordLatency(h.Now.Sub(p.since))
	p.startPhase(p.request.Ballot, value)
}

// IsEntryAmbiguous reports whether this node's phase 1 has every owner's promise, and still cannot select a value.
func (p *Proposer) IsEntryAmbiguous() bool {
	h := p.host
	return p.request != nil && len(p.request.Value) == 0 && p.tally.GetValid().Count() == h.Layout.Replicas
}
