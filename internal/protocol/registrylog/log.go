// Package registrylog replicates the registry: one hash-chained log of rare
// facts that every verifier has in full on its disk (entries.go). A start replays
// only the entries after the last snapshot of the derived state (snapshot.go).
//
// The owners of the registry group choose each entry (package paxos, voting.go), and gossip
// carries it to all nodes (gossip.go, pull.go). A fact that lowers a weight is only pending until
// a majority of every affected group holds it (package barrier); then a marker makes it stored.
// New proofs of equivocation (package proofpool) and address books (package membership) spread ahead of the log.
package registrylog

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/protocol/barrier"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/membership"
	"github.com/wilhaven/qcmesh/internal/protocol/paxos"
	"github.com/wilhaven/qcmesh/internal/protocol/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Log is one node's part in the replication of the registry. It decides which entries to take from peers, and drives its parts.
type Log struct {
	Entries *EntryStore
	Members *membership.View
	Proofs  *proofpool.Pool
	Syncer  *Syncer
	// Acceptor, Barriers and proposer are idle outside the registry group.
	Acceptor *paxos.Acceptor
	Barriers *barrier.Tracker
	proposer *paxos.Proposer

	host           *host.Host
	pruneVersion   uint64
	flushedSize    uint64
	gossip         gossipState
	hasUnlistedLog bool
	fork           forkState
	restore        restoreState
	source         sourceState
	waiters        waiterList
}

func newEmptyLog(h *host.Host) *Log {
	l := &Log{host: h, Members: membership.New(h), Acceptor: paxos.NewAcceptor(h)}
	l.waiters = waiterList{host: h, fork: &l.fork}
	l.Proofs = proofpool.New(h, l.Members)
	l.Entries = &EntryStore{host: h, proofs: l.Proofs, acceptor: l.Acceptor}
	l.Syncer = &Syncer{host: h, waiters: &l.waiters}
	l.Barriers = barrier.NewTracker(h, l.Members, l.buildPush)
	l.proposer = paxos.NewProposer(h, l.Acceptor, proposerLog{l})
	return l
}

// New loads the log from the store. initialBook and unadoptedBook are for membership.View.Load. An error stops the host.
func New(h *host.Host, initialBook, unadoptedBook authority.Signed) *Log {
	l := newEmptyLog(h)
	l.Entries.loadRegistry()
	l.Members.Load(initialBook, unadoptedBook)
	l.Proofs.Load()
	l.Entries.loadSalvageState()
	l.loadRestoreState()
	l.gossip.pushedSize = h.Registry.Size()
	return l
}

// FinishLoading makes the writes that New has postponed. Call it once the store is known to
// be this node's, and before its origin is cleared, which is the only other trace of a salvage.
// inherited has the proofs of the node's earlier stores.
func (l *Log) FinishLoading(inherited []certificate.Evidence) {
	l.Entries.saveRepairs()
	if l.host.Store.GetOrigin() == storage.OriginSalvaged {
		l.host.Put(restoreOrderKey, 0, &l.restore)
	}
	l.Entries.saveSalvageState()
	l.Members.SaveConfiguredBook()
	l.Proofs.AdoptProofs(inherited)
	l.Entries.appendVotedTail() // A group of one has nobody to ask.
}

// Handle processes a message of this package's protocols and ignores any other.
func (l *Log) Handle(from host.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Gossip:
		l.handleGossip(from, m)
	case *wire.LogPull:
		l.handlePull(from, m)
	case *wire.LogEntries:
		l.handleEntries(from, m)
	case *wire.Fork:
		l.handleFork(from, m)
	case *wire.Proofs:
		l.Proofs.HandleProofs(from, m)
	case *wire.AddressBook:
		l.Members.HandleAddressBook(from, m)
	case *wire.Proposal:
		l.handleProposal(from, m)
	case *wire.ProposalReply:
		l.proposer.HandleReply(from, m)
	case *wire.Sync:
		l.handleSync(from, m)
	case *wire.SyncReply:
		l.Syncer.handleSyncReply(from, m)
	case *wire.Barrier:
		l.handleBarrier(from)
	case *wire.BarrierReply:
		l.Barriers.HandleReply(from, m)
	case *wire.Relay:
		if l.fork.splitView == nil {
			l.Barriers.HandleRelay(from, m)
		}
	case *wire.RelayReply:
		l.Barriers.HandleRelayReply(from, m)
	case *wire.FirstStartQuery:
		l.handleFirstStartQuery(from, m)
	case *wire.FirstStartReply:
		l.waiters.visitBindingQueries(func(query *bindingQuery) { query.addReply(from.Node, m) })
	}
}

// Flush acts on everything that changed in a batch of events.
func (l *Log) Flush() {
	l.announceOnce()
	if size := l.host.Registry.Size(); size != l.flushedSize {
		l.flushedSize = size
		l.Members.StopIfChainsConflict()
		l.pushEntries()
		l.Proofs.Reconcile()
		l.Barriers.Reconcile(2 * l.proposer.GetTakeoverDelay())
		l.driveBarriers()
		l.waiters.pollWaiters()
		l.pruneStore()
	}
	l.Barriers.ForwardConfirmations()
	l.Proofs.Flush()
	l.Syncer.driveSync()
	if l.isAcceptor() {
		l.waiters.visitBindingQueries((*bindingQuery).sendRequests)
		l.proposer.Drive()
	}
	l.Entries.saveSnapshot()
}

// pruneStore applies a prune only after its barrier. The store never forgets a
// pruned range, but corruption can erase the entry, and then recovery must find
// it at a peer. Otherwise the node would endorse anything in that range.
func (l *Log) pruneStore() {
	state := l.host.Registry
	if state.Epochs.GetPruneVersion() == l.pruneVersion {
		return
	}
	l.pruneVersion = state.Epochs.GetPruneVersion()
	var pruned storage.KeySet
	for _, stored := range state.Epochs.ListStoredPrunes() {
		pruned = append(pruned, storage.KeyRange{FirstSpace: stored.FirstID, LastSpace: stored.LastID, ThroughRound: stored.ThroughRound})
	}
	// A crash must not leave records deleted and the entry that seals them lost.
	l.host.RunWhenDurable(func() { l.host.Store.Prune(pruned) })
}

// Tick handles timeouts and periodic work.
func (l *Log) Tick() {
	l.tickGossip()
	l.Members.ProbeOffer()
	l.expireLaterRestores()
	l.Proofs.ResendProofs()
	l.driveBarriers()
	l.waiters.expireWaiters()
	l.Acceptor.RetryArchive()
}

// IsBusy reports whether a resend or a deadline is pending, so that Tick must run more often.
func (l *Log) IsBusy() bool {
	return !l.waiters.isEmpty() || l.Proofs.IsSubmitting() || l.gossip.nextSource != nil ||
		l.isAcceptor() && (l.Proofs.HasUnloggedProofs() || l.Barriers.IsBusy() || l.proposer.IsBusy())
}
