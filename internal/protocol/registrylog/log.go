// Package registrylog replicates the registry: one hash-chained log of rare
// facts that every verifier has in full on its disk (entries.go). A start replays
// only the entries after the last snapshot of the derived state (snapshot.go).
//
// The owners of the registry group choose each entry by Multi-Paxos
// (acceptor.go, proposer.go), and gossip carries it to all nodes (gossip.go, pull.go).
// Gossip alone gives no real-time guarantee, so a fact that lowers a weight is
// only pending until a majority of every affected group holds it; then a marker
// makes it stored (barrier.go, relay.go). New proofs of equivocation spread ahead
// of the log (proofs.go, proofcheck.go, proofsend.go).
package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Log is one node's part in the replication of the registry. It is the only
// writer of host.Registry.
type Log struct {
	host         *host.Host
	splitView    error
	pruneVersion uint64
	flushedSize  uint64

	recentEntries     [][]byte
	unsavedPlacements []unsavedValue
	snapshots         snapshotState
	salvage           salvageState
	successor         successorState
	tail              tailState

	addressBook     addressBook
	peerRevocations peerRevocations
	unadopted       unadoptedBooks
	rotationFence   wire.AddressBook
	// unverifiedBookVersion is the last newer address book version that an unverified link has announced.
	unverifiedBookVersion uint64
	unverifiedBookExpiry  time.Time
	offer                 offeredBook
	nextOfferRequest      time.Time
	gossip                gossipState
	hasUnlistedLog        bool
	fork                  forkState
	restore               restoreState
	source                sourceState
	proofs                proofPool
	sync                  syncState
	waiters               []*waiter

	// Used in the registry group only.
	acceptor   wire.AcceptorState
	archive    archiveState
	proposer   proposerState
	contention contentionState
	barriers   []*entryBarriers
	relay      relayState
}

// New loads the log from the store. initialBook is the address book in the
// node's configuration, and unadoptedBook an earlier result of GetUnadoptedRotation. An error stops the host.
func New(h *host.Host, initialBook, unadoptedBook authority.Signed) *Log {
	l := &Log{host: h}
	l.loadSnapshot()
	l.replayEntries()
	h.Load(acceptorKey, &l.acceptor)
	l.withholdTail()
	l.loadAddressBook(l.chooseInitialBook(initialBook))
	l.loadPeerRevocations()
	l.loadUnadoptedBooks(initialBook, unadoptedBook)
	l.loadProofs()
	l.loadSalvageState()
	l.loadRestoreState()
	l.gossip.pushedSize = h.Registry.Size()
	return l
}

// FinishLoading makes the writes that New has postponed. Call it once the store is known to
// be this node's, and before its origin is cleared, which is the only other trace of a salvage.
// inherited has the proofs of the node's earlier stores.
func (l *Log) FinishLoading(inherited []certificate.Evidence) {
	if l.snapshots.mustEraseHeader {
		l.host.PutUnreported(snapshotHeaderKey, 0, new(SnapshotHeader))
	}
	if l.successor.mustErase {
		l.host.Put(getEntryKey(l.host.Registry.Size()), 0, &erasedEntry)
	}
	l.savePlacements()
	l.saveSalvageState()
	l.saveConfiguredBook()
	l.adoptProofs(inherited)
	l.appendVotedTail() // A group of one has nobody to ask.
}

// canVote reports whether this node counts in majorities.
func (l *Log) canVote() bool { return l.host.Active && l.splitView == nil }

func (l *Log) isAcceptor() bool { return l.host.Group == topology.RegistryGroup && l.canVote() }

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
		l.handleProofs(from, m)
	case *wire.AddressBook:
		l.handleAddressBook(from, m)
	case *wire.Proposal:
		l.handleProposal(from, m)
	case *wire.ProposalReply:
		l.handleProposalReply(from, m)
	case *wire.Sync:
		l.handleSync(from, m)
	case *wire.SyncReply:
		l.handleSyncReply(from, m)
	case *wire.Barrier:
		l.handleBarrier(from)
	case *wire.BarrierReply:
		l.handleBarrierReply(from, m)
	case *wire.Relay:
		l.handleRelay(from, m)
	case *wire.RelayReply:
		l.handleRelayReply(from, m)
	}
}

// Flush acts on everything that changed in a batch of events.
func (l *Log) Flush() {
	l.announceOnce()
	if size := l.host.Registry.Size(); size != l.flushedSize {
		l.flushedSize = size
		l.stopIfChainsConflict()
		l.pushEntries()
		l.reconcileProofs()
		l.reconcileBarriers()
		l.driveBarriers()
		l.pollWaiters()
		l.pruneStore()
	}
	l.forwardConfirmations()
	l.startChecks()
	l.pushProofs()
	l.driveSync()
	l.driveProposer()
	l.saveSnapshot()
}

// pruneStore applies a prune only after its barrier. The store never forgets a
// pruned range, but corruption can erase the entry, and then recovery must find
// it at a peer. Otherwise the node would endorse anything in that range.
func (l *Log) pruneStore() {
	state := l.host.Registry
	if state.GetPruneVersion() == l.pruneVersion {
		return
	}
	l.pruneVersion = state.GetPruneVersion()
	var pruned storage.KeySet
	for _, stored := range state.ListStoredPrunes() {
		pruned = append(pruned, storage.KeyRange{FirstSpace: stored.FirstID, LastSpace: stored.LastID, ThroughRound: stored.ThroughRound})
	}
	// A crash must not leave records deleted and the entry that seals them lost.
	l.host.RunWhenDurable(func() { l.host.Store.Prune(pruned) })
}

// Tick handles timeouts and periodic work.
func (l *Log) Tick() {
	l.tickGossip()
	l.tickOffer()
	l.expireLaterRestores()
	l.resendProofs()
	l.driveBarriers()
	l.expireWaiters()
}

// IsBusy reports whether a resend or a deadline is pending, so that Tick must run more often.
func (l *Log) IsBusy() bool {
	return len(l.waiters) > 0 || l.hasProofWork() || l.gossip.nextSource != nil ||
		l.isAcceptor() && (len(l.barriers) > 0 || l.proposer.request != nil || l.advanceAcceptor().HasValue())
}
