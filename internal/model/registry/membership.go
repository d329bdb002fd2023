package registry

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// membershipIndex lists each signer's epochs, as linked lists without pointers.
// A link is an index into memberships plus one; 0 ends a list.
type membershipIndex struct {
	firstLinks  []uint32 // indexed by lineage.Node
	memberships []membership
}

type membership struct{ epochID, nextLink uint32 }

func (m *membershipIndex) add(signer lineage.Node, epochID uint32) {
	if missing := int(signer) + 1 - len(m.firstLinks); missing > 0 {
		m.firstLinks = append(m.firstLinks, make([]uint32, missing)...)
	}
	m.memberships = append(m.memberships, membership{epochID: epochID, nextLink: m.firstLinks[signer]})
	m.firstLinks[signer] = uint32(len(m.memberships))
}

// appendEpochsOfNode appends the epochs in which node is a member.
func (s *State) appendEpochsOfNode(epochs []*Epoch, node lineage.Node) []*Epoch {
	if int(node) >= len(s.memberships.firstLinks) {
		return epochs
	}
	for link := s.memberships.firstLinks[node]; link != 0; {
		element := s.memberships.memberships[link-1]
		epochs, link = append(epochs, s.epochs[element.epochID]), element.nextLink
	}
	return epochs
}

// listEpochsOfSigner returns the epochs in which publicKey is a member.
func (s *State) listEpochsOfSigner(publicKey certificate.PublicKey) []*Epoch {
	if node, found := s.graph.FindSigner(publicKey); found {
		return s.appendEpochsOfNode(nil, node)
	}
	return nil
}
