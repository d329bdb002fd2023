package registrylog

import (
	"bytes"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofcheck"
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
	isNeeded := l.proofs.IsNewSigner
	if isFromEntries {
		isNeeded = l.needsCheckForEntry
	}
	proofs = selectUnchecked(l.checker, proofs, isNeeded)
	if len(proofs) == 0 {
		return false
	}
	if l.checker.CheckCapacity() == nil {
		if _, hasEntries := message.(*wire.LogEntries); hasEntries {
			l.replicator.PostponePull()
		}
		retained := bytes.Clone(encoded)
		l.checker.Enqueue(proofs, isNeeded, func() {
			if !isFromEntries {
				// The message may be obsolete by now, and its successor has the same proofs.
				l.proofs.Join(from.Node, proofs)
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
		if size := l.host.GetRegistry().Size(); m.Start.Size <= size {
			for _, entry := range m.Entries[min(size-m.Start.Size, uint64(len(m.Entries))):] {
				proofs = append(proofs, proofcheck.ListEntryProofs(entry)...)
			}
		}
	case *wire.ProposalReply:
		// The proposer may have adopted its value from another acceptor.
		if value := l.proposer.FindValue(m.ID); value != nil {
			proofs = proofcheck.ListEntryProofs(value)
		}
	}
	return proofs, true
}

func (l *Log) needsCheckForEntry(evidence *certificate.Evidence) bool {
	return l.host.GetRegistry().FindEvidence(evidence.PublicKey) == nil && !l.proofs.IsVerified(evidence)
}

// selectUnchecked copies the needed proofs that have no result yet.
func selectUnchecked(checker *proofcheck.Checker, proofs []certificate.Evidence, isNeeded func(*certificate.Evidence) bool) []certificate.Evidence {
	var unchecked []certificate.Evidence
	for index := range proofs {
		if _, isChecked := checker.FindResult(&proofs[index]); !isChecked && isNeeded(&proofs[index]) {
			unchecked = append(unchecked, proofs[index])
		}
	}
	return unchecked
}
