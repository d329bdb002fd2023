package registrylog

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// canVote reports whether this node counts in majorities.
func (l *Log) canVote() bool { return l.host.IsActiveOwner() && l.fork.splitView == nil }

func (l *Log) isAcceptor() bool { return l.host.Group == topology.RegistryGroup && l.canVote() }

// IsEntryAmbiguous reports whether only a restore, or a node that has it, can settle the next entry.
func (l *Log) IsEntryAmbiguous() bool { return l.isAcceptor() && l.proposer.IsEntryAmbiguous() }

func (l *Log) handleProposal(from host.Peer, m *wire.Proposal) {
	switch {
	case !l.isAcceptor():
	case m.Checkpoint.Size < l.host.Registry.Size():
		l.host.Send(from, l.buildGossip())
	case l.Acceptor.HandleProposal(from, m):
		l.proposer.ObserveBallot(m.Ballot)
	}
}

func (l *Log) handleSync(from host.Peer, m *wire.Sync) {
	h := l.host
	if l.isAcceptor() {
		h.SendWhenDurable(from, &wire.SyncReply{
			Dependency: h.DependOn(h.Registry.Size()), ID: m.ID, Vector: *h.Vector, HasValue: l.Acceptor.HasValue(),
			RestoreID: *h.RestoreID,
		})
	}
}

func (l *Log) handleBarrier(from host.Peer) {
	if l.canVote() {
		l.host.SendWhenDurable(from, &wire.BarrierReply{Size: l.host.Registry.Size(), Vector: *l.host.Vector})
	}
}

func (l *Log) driveBarriers() {
	if l.isAcceptor() {
		l.Barriers.SendRequests()
	}
}

// proposerLog implements paxos.Log.
type proposerLog struct{ log *Log }

func (p proposerLog) HasOwnWork() bool {
	return p.log.waiters.findNewUpdate() != nil || p.log.Barriers.HasDueMarker() || p.log.findCandidate() != nil
}

func (p proposerLog) HasSharedWork() bool { return p.log.Proofs.HasUnloggedProofs() }

func (p proposerLog) AppendChosen(entry []byte) { p.log.Entries.appendEntry(entry) }

// BuildEntry batches this node's work. The entry is empty if the only work was
// to settle a register that no majority accepted.
func (p proposerLog) BuildEntry() []byte {
	l := p.log
	if candidate := l.findCandidate(); candidate != nil {
		return candidate
	}
	entry := registry.Entry{Evidence: l.Proofs.ListVerifiedProofs(proofpool.MaxProofsPerMessage), Markers: l.Barriers.ListCompleteBarriers()}
	if w := l.waiters.findNewUpdate(); w != nil {
		entry.Updates, entry.Extension = append(entry.Updates, w.newUpdate), w.extension
		entry.Bindings, _ = w.bindings.listBindings()
	}
	if l.host.Registry.Size() == 0 {
		entry.Bindings = append(entry.Bindings, registry.Binding{Group: topology.RegistryGroup, ID: *l.host.FirstStartID})
	}
	return codec.Append(nil, &entry)
}
