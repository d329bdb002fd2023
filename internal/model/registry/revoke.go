package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// RevokedSigner is a signer that the log revokes.
type RevokedSigner struct {
	PublicKey certificate.PublicKey
	// Stored reports that the revocation's barrier is complete.
	Stored bool
}

// FindRevokedSigner returns nil unless the log revokes publicKey.
func (s *Reader) FindRevokedSigner(publicKey certificate.PublicKey) *RevokedSigner {
	return s.revokedByKey[publicKey]
}

// ListRevokedSigners returns the revoked signers in log order.
func (s *Reader) ListRevokedSigners() []*RevokedSigner { return slices.Clip(s.revokedSigners) }

// IsExcluded reports whether the log has evidence against publicKey, or revokes it.
func (s *Reader) IsExcluded(publicKey certificate.PublicKey) bool {
	return s.FindEvidence(publicKey) != nil || s.FindRevokedSigner(publicKey) != nil
}

func (c *change) addRevokedSigner(id *string) error {
	node, found := c.lineage.findNode(*id)
	if !found {
		return cmp.Or(certificate.ValidateName("signer", *id), fmt.Errorf("signer %q is not declared in the lineage", *id))
	}
	publicKey, isSigner := c.lineage.getPublicKey(node)
	if !isSigner {
		return fmt.Errorf("signer %q has no publicKey in its lineage declaration; revoke each signer that descends from it", *id)
	}
	revoked := c.state.FindRevokedSigner(publicKey)
	addFact(c, &c.facts.RevokedSigners, *id, getFactStatus(revoked != nil, revoked != nil && revoked.Stored))
	return nil
}

// applyRevokedSigners must follow the lineage of its update, which may declare the signers.
func (s *State) applyRevokedSigners(barrier *pendingBarrier, ids []string) {
	var nodes []lineage.Node
	for _, id := range ids {
		node, _ := s.graph.FindNode(id)
		if publicKey, _ := s.graph.GetPublicKey(node); s.FindRevokedSigner(publicKey) == nil {
			revoked := &RevokedSigner{PublicKey: publicKey}
			s.revokedSigners = append(s.revokedSigners, revoked)
			setMapEntry(&s.revokedByKey, publicKey, revoked)
			nodes, barrier.revokedKeys = append(nodes, node), append(barrier.revokedKeys, publicKey)
		}
	}
	selection := s.selectSigners(nodes)
	s.addAffectedSigners(barrier, &selection)
}
