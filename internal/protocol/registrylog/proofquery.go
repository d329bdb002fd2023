package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

func (l *Log) isQuarantined(signer certificate.PublicKey) bool {
	logged := l.host.Registry.FindEvidence(signer)
	return logged != nil && logged.Stored
}

// ListVerifiedProofs returns up to limit verified proofs whose signer has none in the log.
func (l *Log) ListVerifiedProofs(limit int) []certificate.Evidence {
	var proofs []certificate.Evidence
	for element := l.proofs.unlogged.Front(); element != nil && len(proofs) < limit; element = element.Next() {
		proofs = append(proofs, element.Value.(*pendingProof).evidence)
	}
	return proofs
}

// ListUnloggedProofs returns every proof that this node applies and that the log
// lacks. It includes the unverified ones, so it is for a node that will check them.
func (l *Log) ListUnloggedProofs() []certificate.Evidence {
	proofs := l.ListVerifiedProofs(l.proofs.unlogged.Len())
	for _, proof := range l.proofs.unverified {
		if l.isNewSigner(&proof.evidence) {
			proofs = append(proofs, proof.evidence)
		}
	}
	return proofs
}

// GetUnlogged returns the members of epoch with a proof that is not in the log.
func (l *Log) GetUnlogged(epoch *registry.Epoch) bitset.Set {
	var members bitset.Set
	if l.proofs.unlogged.Len() > 0 || len(l.proofs.unverified) > 0 {
		for index := range epoch.Members {
			if l.proofs.findProof(epoch.Members[index].PublicKey) != nil {
				members |= bitset.Only(index)
			}
		}
	}
	return members &^ epoch.Accused
}

// ListMemberProofs returns the proofs against members, a subset of GetUnlogged(epoch).
func (l *Log) ListMemberProofs(epoch *registry.Epoch, members bitset.Set) []certificate.Evidence {
	var proofs []certificate.Evidence
	for index := range members.All() {
		proofs = append(proofs, l.proofs.findProof(epoch.Members[index].PublicKey).evidence)
	}
	return proofs
}

// GetPendingSince returns when this node learned of the pending proof against signer.
func (l *Log) GetPendingSince(signer certificate.PublicKey) time.Time {
	if proof := l.proofs.findProof(signer); proof != nil {
		return proof.since
	}
	return l.host.Now // logged in the current batch of events
}

// CountProofs returns the numbers of signers with pending and with stored evidence.
func (l *Log) CountProofs() (pendingCount, storedCount int) {
	for _, proof := range l.proofs.logged {
		if !proof.isStored() {
			pendingCount++
		}
	}
	return pendingCount + l.proofs.unlogged.Len(), l.proofs.reconciledCount - pendingCount
}
