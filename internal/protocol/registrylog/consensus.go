package registrylog

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/barrier"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/paxos"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofcheck"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// pendingWork implements paxos.Work.
type pendingWork struct {
	proofs   *proofpool.Pool
	barriers *barrier.Tracker
	waiters  *waiterList
}

func (w pendingWork) HasLocalWork() bool {
	return w.waiters.findNewUpdate() != nil || w.barriers.HasDueMarker()
}

func (w pendingWork) HasSharedWork() bool { return w.proofs.HasUnlogged() }

// BuildEntry batches this node's work. The entry has no content if the only work was
// to settle a register that no majority accepted.
func (w pendingWork) BuildEntry() []byte {
	entry := registry.Entry{Evidence: w.proofs.ListVerifiedProofs(proofcheck.MaxProofsPerMessage), Markers: w.barriers.ListComplete()}
	if update := w.waiters.findNewUpdate(); update != nil {
		entry.Updates = append(entry.Updates, update)
	}
	return codec.Append(nil, &entry)
}

// canVote reports whether this node counts in majorities.
func (l *Log) canVote() bool { return l.host.IsActive() && l.forks.GetConfirmedSplitView() == nil }

func (l *Log) isAcceptor() bool { return l.host.GetGroup() == topology.RegistryGroup && l.canVote() }

// GetAcceptorState returns the Paxos register for a recovering peer.
func (l *Log) GetAcceptorState() wire.AcceptorState { return l.acceptor.GetState() }

// JoinAcceptorState is [paxos.Acceptor.JoinState].
func (l *Log) JoinAcceptorState(other *wire.AcceptorState) { l.acceptor.JoinState(other) }

func (l *Log) handleProposal(from host.Peer, m *wire.Proposal) {
	if !l.isAcceptor() {
		return
	}
	switch l.acceptor.HandleProposal(from, m) {
	case paxos.Granted:
		l.proposer.ObserveGrant(m.Ballot)
	case paxos.AlreadyChosen:
		l.replicator.SendSummary(from)
	case paxos.Preempted:
	}
}

func (l *Log) handleSync(from host.Peer, m *wire.Sync) {
	h := l.host
	if l.isAcceptor() {
		h.SendWhenDurable(from, &wire.SyncReply{
			Dependency: h.DependOn(h.GetRegistry().Size()), ID: m.ID, Vector: h.GetVector(), HasValue: l.acceptor.HasValue(),
			RestoreID: h.GetRestoreID(),
		})
	}
}

func (l *Log) handleBarrier(from host.Peer) {
	if l.canVote() {
		l.host.SendWhenDurable(from, &wire.BarrierReply{Size: l.host.GetRegistry().Size(), Vector: l.host.GetVector()})
	}
}

func (l *Log) driveBarriers() {
	if l.isAcceptor() {
		l.barriers.Drive()
	}
}
