package registrylog

import (
	"crypto/sha256"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

type proposerState struct {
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

func (l *Log) driveProposer() {
	h, p := l.host, &l.proposer
	if !l.isAcceptor() {
		return
	}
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
		l.sendProposal()
	case !l.pollForWork():
	case p.prepared != wire.Ballot{} && p.prepared == l.advanceAcceptor().Promised:
		// The acceptors that promised had accepted nothing beyond that earlier index.
		l.startPhase(p.prepared, l.buildEntry())
	default:
		p.lastRound = max(p.lastRound, l.advanceAcceptor().Promised.Round) + 1
		l.startPhase(wire.Ballot{Round: p.lastRound, Slot: uint8(h.Slot), Incarnation: h.Vector[h.Slot]}, nil)
	}
}

// pollForWork reports whether this node should propose now. It also starts the takeover
// delay when it first finds work that the preferred proposer knows of too.
func (l *Log) pollForWork() bool {
	p := &l.proposer
	// Only this node knows of its updates and completed barriers.
	if l.findNewUpdate() != nil || l.hasDueMarker() || l.findCandidate() != nil {
		return !l.isEntryContested() || l.host.IsDue(p.idleSince.Add(l.getTakeoverDelay()))
	}
	// Every acceptor knows of new proofs and of a proposal left unfinished.
	hadWork := p.hasWork
	p.hasWork = l.advanceAcceptor().HasValue() || l.proofs.unlogged.Len() > 0
	if !hadWork {
		p.idleSince = l.host.Now
	}
	return p.hasWork && l.host.IsDue(p.idleSince.Add(l.getTakeoverDelay()))
}

func (l *Log) startPhase(ballot wire.Ballot, value []byte) {
	h := l.host
	l.proposer.since, l.proposer.tally = h.Now, quorum.Tally{}
	l.proposer.promises, l.proposer.valueHash = promiseSet{}, sha256.Sum256(value)
	l.proposer.request = &wire.Proposal{
		Dependency: h.DependOn(h.Registry.Size()), ID: h.NewRequestID(), Ballot: ballot, Value: value,
	}
	l.sendProposal()
}

func (l *Log) sendProposal() {
	l.proposer.nextSend = l.host.GetResendTime(l.proposer.since, resendInterval)
	l.host.Broadcast(topology.RegistryGroup, l.proposer.tally.GetValid(), l.proposer.request)
}

func (l *Log) handleProposalReply(from host.Peer, m *wire.ProposalReply) {
	h, p := l.host, &l.proposer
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
		l.contention.recordLatency(h.Now.Sub(p.since))
		l.observeBallot(m.State.Promised)
		return
	}
	if slot := h.Layout.Slot(from.Node); p.tally.Add(slot, &m.Vector) {
		p.promises[slot] = m.State
	}
	if p.tally.GetValid().Count() < h.Layout.Majority() {
		return
	}
	if isPhase2 {
		l.contention.recordLatency(h.Now.Sub(p.since))
		p.prepared = request.Ballot
		l.appendEntry(request.Value)
	} else {
		l.endPhase1()
	}
}

// endPhase1 starts phase 2, unless the promises of a majority leave two values that may have been chosen.
func (l *Log) endPhase1() {
	h, p := l.host, &l.proposer
	value, isDecided := p.promises.selectValue(h.Layout, p.tally.GetValid())
	// A restore abandons chosen entries anyway, and replays them from the archives.
	if !isDecided && !l.isRestorePending() {
		if l.IsEntryAmbiguous() {
			h.Logger.Error("a reverted proposer has left two values for one registry entry, and either may have been chosen; "+
				"unless a node has that entry, run `qcmesh restore --group 0`", "index", h.Registry.Size())
		}
		return
	}
	if value == nil {
		value = l.buildEntry()
	}
	l.contention.recordLatency(h.Now.Sub(p.since))
	l.startPhase(p.request.Ballot, value)
}

// IsEntryAmbiguous reports whether this node's phase 1 has every owner's promise, and still cannot select a value.
func (l *Log) IsEntryAmbiguous() bool {
	h, p := l.host, &l.proposer
	return l.isAcceptor() && p.request != nil && len(p.request.Value) == 0 && p.tally.GetValid().Count() == h.Layout.Replicas
}

// buildEntry batches this node's work. The entry is empty if the only work was
// to settle a register that no majority accepted.
func (l *Log) buildEntry() []byte {
	if candidate := l.findCandidate(); candidate != nil {
		return candidate
	}
	entry := registry.Entry{Evidence: l.ListVerifiedProofs(maxProofsPerMessage), Markers: l.listCompleteBarriers()}
	if w := l.findNewUpdate(); w != nil {
		entry.Updates, entry.Extension = append(entry.Updates, w.newUpdate), w.extension
	}
	return codec.Append(nil, &entry)
}
