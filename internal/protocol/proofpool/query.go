package proofpool

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// ListVerifiedProofs returns up to limit verified proofs whose signer has none in the log.
func (p *Pool) ListVerifiedProofs(limit int) []certificate.Evidence {
	var proofs []certificate.Evidence
	for element := p.unlogged.Front(); element != nil && len(proofs) < limit; element = element.Next() {
		proofs = append(proofs, element.Value.(*pendingProof).evidence)
	}
	return proofs
}

// ListUnloggedProofs returns every proof that this node applies and that the log
// lacks. It includes the unverified ones, so it is for a node that will check them.
func (p *Pool) ListUnloggedProofs() []certificate.Evidence {
	proofs := p.ListVerifiedProofs(p.unlogged.Len())
	for _, proof := range p.unverified {
		if p.IsNewSigner(&proof.evidence) {
			proofs = append(proofs, proof.evidence)
		}
	}
	return proofs
}

// GetUnlogged returns the members of epoch with a proof that is not in the log.
func (p *Pool) GetUnlogged(epoch *registry.Epoch) bitset.Set {
	var members bitset.Set
	if p.unlogged.Len() > 0 || len(p.unverified) > 0 {
		for index := range epoch.Members {
			if p.findProof(epoch.Members[index].PublicKey) != nil {
				members |= bitset.Only(index)
			}
		}
	}
	return members &^ epoch.Accused
}

// GetProven returns the members of GetUnlogged(epoch) whose proof is verified. This node never counts them again.
func (p *Pool) GetProven(epoch *registry.Epoch) (members bitset.Set) {
	for index := range p.GetUnlogged(epoch).All() {
		if p.bySigner[epoch.Members[index].PublicKey] != nil {
			members |= bitset.Only(index)
		}
	}
	return members
}

// ListMemberProofs returns the proofs against members, a subset of GetUnlogged(epoch).
func (p *Pool) ListMemberProofs(epoch *registry.Epoch, members bitset.Set) []certificate.Evidence {
	var proofs []certificate.Evidence
	for index := range members.All() {
		proofs = append(proofs, p.findProof(epoch.Members[index].PublicKey).evidence)
	}
	return proofs
}

// FindPendingProof returns a proof against signer, which may be unverified, or nil if this node has none or knows it to be stored.
func (p *Pool) FindPendingProof(signer certificate.PublicKey) *certificate.Evidence {
	if proof := p.findProof(signer); proof != nil && !proof.isStored() {
		return &proof.evidence
	}
	return nil
}

// GetPendingSince returns when this node learned of the pending proof against signer.
func (p *Pool) GetPendingSince(signer certificate.PublicKey) time.Time {
	if proof := p.findProof(signer); proof != nil {
		return proof.since
	}
	return p.host.Now // logged in the current batch of events
}

// CountProofs returns the numbers of signers with pending and with stored evidence.
func (p *Pool) CountProofs() (pendingCount, storedCount int) {
	for _, proof := range p.logged {
		if !proof.isStored() {
			pendingCount++
		}
	}
	return pendingCount + p.unlogged.Len(), p.reconciledCount - pendingCount
}

// HasVerifiedProof reports whether a proof against signer has passed its check, or is in the log.
func (p *Pool) HasVerifiedProof(signer certificate.PublicKey) bool {
	return !p.IsNewSigner(&certificate.Evidence{PublicKey: signer})
}

// HasUnloggedProofs reports whether ListVerifiedProofs has a result.
func (p *Pool) HasUnloggedProofs() bool { return p.unlogged.Len() > 0 }
