package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// findOutsiders returns the signatures of keys that are no members of the epoch: those of registered
// signers without evidence, and those of keys that this node does not know.
func (c *Coordinator) findOutsiders(o *operation) (registered, unknown clientwire.Positions) {
	for position := range o.Certificate.Signatures {
		if o.signatures.MemberIndexes[position] >= 0 {
			continue
		}
		signer := o.Certificate.Signatures[position].PublicKey
		if _, isRegistered := c.host.Registry.Signers.FindSignerID(signer); !isRegistered {
			unknown |= 1 << position
		} else if !c.log.Proofs.HasVerifiedProof(signer) {
			registered |= 1 << position
		}
	}
	return registered, unknown
}

// listUnrecorded returns wire.Merge.Unrecorded for o.
func (o *operation) listUnrecorded() []certificate.Certificate {
	positions := o.validOutsiders
	if o.epoch.IsSealed(o.Certificate.Round) {
		for member := range o.statements.Members.All() {
			positions |= 1 << o.signatures.Chosen[member]
		}
	}
	return o.selectSignatures(positions)
}

// selectSignatures returns the certificate with only the signatures at positions, or nothing if there are none.
func (o *operation) selectSignatures(positions clientwire.Positions) []certificate.Certificate {
	if positions == 0 {
		return nil
	}
	selected := certificate.Certificate{Key: o.Certificate.Key, HeadDigest: o.Certificate.HeadDigest}
	for position, signature := range o.Certificate.Signatures {
		if positions.Has(position) {
			selected.Signatures = append(selected.Signatures, signature)
		}
	}
	return []certificate.Certificate{selected}
}
