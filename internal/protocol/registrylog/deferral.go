package registrylog

import (
	"bytes"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// DeferMessage reports whether handling message would verify a proof. If so, it
// verifies the proofs off the event loop, and then passes a copy of encoded to
// handle. To the protocols that is a network delay or, with a full queue, a loss.
func (l *Log) DeferMessage(from host.Peer, message wire.Message, encoded wire.Encoded, handle func(host.Peer, wire.Encoded)) bool {
	proofs, isFromEntries := l.listProofs(message)
	if len(proofs) == 0 {
		return false
	}
	isNeeded := l.Proofs.IsNewSigner
	if isFromEntries {
		isNeeded = l.Proofs.NeedsCheckForEntry
	}
	proofs = l.Proofs.SelectUnchecked(proofs, isNeeded)
	if len(proofs) == 0 {
		return false
	}
	if !l.Proofs.IsQueueFull() {
		if _, hasEntries := message.(*wire.LogEntries); hasEntries {
			// Until the entries are appended, another pull would bring the same ones.
			l.gossip.pullDeadline = l.host.Now.Add(heartbeatInterval)
		}
		retained := bytes.Clone(encoded)
		l.Proofs.CheckLater(proofs, isNeeded, func() {
			if !isFromEntries {
				// The message may be obsolete by now, and its successor has the same proofs.
				l.Proofs.JoinProofs(from.Node, proofs)
			}
			handle(from, retained)
		})
	}
	return true
}

// listProofs returns the proofs that handling message may apply.
func (l *Log) listProofs(message wire.Message) (proofs []certificate.Evidence, isFromEntries bool) {
	switch m := message.(type) {
	case *wire.Proofs:
		return m.Evidence, false
	case *wire.MergeReply:
		return m.Proofs, false
	case *wire.FenceReply:
		return m.Proofs, false
	case *wire.LogEntries:
		if size := l.host.Registry.Size(); m.Start.Size <= size {
			for _, entry := range m.Entries[min(size-m.Start.Size, uint64(len(m.Entries))):] {
				proofs = append(proofs, listEntryProofs(entry)...)
			}
		}
	case *wire.ProposalReply:
		// The proposer may have adopted its value from another acceptor.
		proofs = listEntryProofs(l.proposer.FindProposedValue(m.ID))
	}
	return proofs, true
}

// listEntryProofs leaves the report of an undecodable entry to applyEntry.
func listEntryProofs(encoded []byte) []certificate.Evidence {
	var entry registry.Entry
	if codec.Decode(encoded, &entry) != nil {
		return nil
	}
	return entry.Evidence
}
