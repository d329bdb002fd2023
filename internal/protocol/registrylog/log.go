// Package registrylog replicates the registry: one hash-chained log of rare facts that
// every verifier has in full on its disk. Each subpackage owns one part of the state:
//
//   - paxos chooses each entry among the owners of the registry group.
//   - gossip carries it to all nodes, and fork handles logs that differ.
//   - logstore stores and applies it, and takes snapshots.
//   - barrier finds when a majority of every affected group holds it.
//   - proofcheck verifies proofs of equivocation, and proofpool spreads them ahead of the log.
//   - addressbook has the nodes' addresses and keys.
//
// This package connects them, decides when the node may vote, and keeps the callers that wait.
package registrylog

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/addressbook"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/barrier"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/fork"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/gossip"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/logstore"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/paxos"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofcheck"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Log is one node's part in the replication of the registry. Other packages reach its
// components only through its methods, so none of them can append an entry.
type Log struct {
	host        *host.Host
	flushedSize uint64

	snapshots   *logstore.Snapshots
	entries     *logstore.Entries
	addresses   *addressbook.Keeper
	overlay     *gossip.Overlay
	heartbeat   *gossip.Heartbeat
	replicator  *gossip.Replicator
	forks       *fork.Detector
	checker     *proofcheck.Checker
	proofs      *proofpool.Pool
	proofSender *proofpool.Sender
	waiters     *waiterList
	reader      *majorityReader
	revocations revocationTimes

	// Used in the registry group only.
	acceptor *paxos.Acceptor
	proposer *paxos.Proposer
	barriers *barrier.Tracker
	relay    *barrier.Relay
}

// New loads the log from the store. initialBook is the address book in the
// node's configuration. An error stops the host.
func New(h *host.Host, initialBook authority.Signed) *Log {
	l := &Log{host: h, revocations: make(revocationTimes)}
	l.snapshots = logstore.LoadSnapshots(h)
	l.entries = logstore.ReplayEntries(h, l.snapshots, func(evidence *certificate.Evidence) bool { return l.proofs.IsVerified(evidence) })
	l.acceptor = paxos.LoadAcceptor(h)
	l.addresses = addressbook.Load(h, initialBook)
	l.overlay = gossip.NewOverlay(h, l.addresses)
	l.checker = proofcheck.New(h)
	l.proofSender = proofpool.NewSender(h, l.overlay.Flood)
	l.proofs = proofpool.Load(h, l.checker, l.proofSender)
	l.forks = fork.NewDetector(h, l.proofs.ListUnloggedProofs)
	l.heartbeat = gossip.NewHeartbeat(h, l.addresses, l.overlay)
	l.replicator = gossip.NewReplicator(h, l.entries, l.addresses, l.overlay, l.forks)
	l.waiters = &waiterList{host: h, forks: l.forks}
	l.reader = &majorityReader{host: h, waiters: l.waiters}
	l.barriers = barrier.NewTracker(h, l.replicator, l.addresses)
	l.relay = barrier.NewRelay(h, l.replicator)
	l.proposer = paxos.NewProposer(h, l.acceptor, pendingWork{l.proofs, l.barriers, l.waiters}, l.entries.Append)
	return l
}

// FinishLoading makes the writes that New has postponed. Call it once the store is known to
// be this node's, and before its origin is cleared, which is the only other trace of a salvage.
func (l *Log) FinishLoading() {
	l.snapshots.FinishLoading()
	l.proofs.FinishLoading()
	l.entries.FinishLoading()
}

// Handle processes a message of this package's protocols and ignores any other.
func (l *Log) Handle(from host.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Gossip:
		l.replicator.HandleGossip(from, m)
	case *wire.LogPull:
		l.replicator.HandlePull(from, m)
	case *wire.LogEntries:
		l.replicator.HandleEntries(from, m)
	case *wire.Fork:
		l.forks.HandleFork(from, m)
	case *wire.Proofs:
		l.proofs.HandleProofs(from, m)
	case *wire.AddressBook:
		l.handleAddressBook(from, m)
	case *wire.Proposal:
		l.handleProposal(from, m)
	case *wire.ProposalReply:
		l.proposer.HandleReply(from, m)
	case *wire.Sync:
		l.handleSync(from, m)
	case *wire.SyncReply:
		l.reader.handleReply(from, m)
	case *wire.Barrier:
		l.handleBarrier(from)
	case *wire.BarrierReply:
		confirmation := wire.Confirmation{Node: from.Node, Reply: *m}
		l.barriers.AddConfirmation(confirmation)
		l.relay.QueueConfirmation(confirmation)
	case *wire.Relay:
		if l.forks.GetConfirmedSplitView() == nil {
			l.relay.HandleRequest(from, m)
		}
	case *wire.RelayReply:
		l.barriers.HandleRelayReply(from, m)
	}
}

// Flush acts on everything that changed in a batch of events.
func (l *Log) Flush() {
	l.heartbeat.AnnounceOnce()
	if size := l.host.GetRegistry().Size(); size != l.flushedSize {
		l.flushedSize = size
		l.addresses.StopIfChainsConflict()
		l.replicator.PushEntries(l.proofSender.ListSubmitters())
		l.proofs.Reconcile()
		l.barriers.Reconcile(l.proposer.GetTakeoverDelay())
		l.driveBarriers()
		l.waiters.pollWaiters()
		l.entries.PruneRecords()
	}
	l.relay.ForwardConfirmations()
	l.checker.StartBatch()
	l.proofSender.PushProofs()
	l.reader.driveRounds()
	if l.isAcceptor() {
		l.proposer.Drive()
	}
	l.snapshots.SaveChunk()
}

// Tick handles timeouts and periodic work.
func (l *Log) Tick() {
	l.replicator.ResumePull()
	l.heartbeat.Tick(l.proofs.RepeatProofs)
	l.proofSender.ResendProofs()
	l.driveBarriers()
	l.waiters.expireWaiters()
}

// IsBusy reports whether a resend or a deadline is pending, so that Tick must run more often.
func (l *Log) IsBusy() bool {
	return !l.waiters.isEmpty() || l.proofSender.IsSubmitting() || l.replicator.HasQueuedPull() ||
		l.isAcceptor() && (l.proofs.HasUnlogged() || l.barriers.HasPending() || l.proposer.IsProposing() || l.acceptor.HasValue())
}

// ReadEntries is [logstore.Entries.Read].
func (l *Log) ReadEntries(start uint64, maxBytes int, done func([][]byte, error)) {
	l.entries.Read(start, maxBytes, done)
}

// GetSnapshotHeader describes the newest stored snapshot.
func (l *Log) GetSnapshotHeader() logstore.SnapshotHeader { return l.snapshots.GetHeader() }

// Observe is [gossip.Replicator.Observe].
func (l *Log) Observe(from host.Peer, checkpoint *registry.Checkpoint) bool {
	return l.replicator.Observe(from, checkpoint)
}

// AnnounceToGroup is [gossip.Heartbeat.AnnounceToGroup].
func (l *Log) AnnounceToGroup() { l.heartbeat.AnnounceToGroup() }

// GetSplitView is [fork.Detector.GetSplitView].
func (l *Log) GetSplitView() error { return l.forks.GetSplitView() }

// ObserveRestoreOrder is [fork.Detector.ObserveRestoreOrder].
func (l *Log) ObserveRestoreOrder(restoreID uint64) { l.forks.ObserveRestoreOrder(restoreID) }
