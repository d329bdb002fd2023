package attestation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	bindingDomain = "qcmesh/receipt-bind/v1\n"
	// maxIsolatedVoteOffset bounds the time between an isolated owner's vote and the others. An
	// attempt takes under 2 s, and the rest allows for clock skew.
	maxIsolatedVoteOffset = 10 * time.Second
)

// Binding limits the votes that may count beside a vote. It is the sibling of the vote's leaf,
// so the root's signature covers it, and a checker that does not know it takes it for a hash:
//
//	"qcmesh/receipt-bind/v1\n"
//	uint64 request ID
//	uint8 1 if the owner is isolated, else 0
type Binding struct {
	RequestID uint64
	// IsIsolated means that the owner may long have lacked stored registry entries. Only earlier
	// releases set it, whose owners signed without the support of a majority.
	IsIsolated bool
}

// EncodeLeaf returns b as a node of a tree.
func (b Binding) EncodeLeaf() (leaf Hash) {
	binary.BigEndian.PutUint64(leaf[copy(leaf[:], bindingDomain):], b.RequestID)
	if b.IsIsolated {
		leaf[len(leaf)-1] = 1
	}
	return leaf
}

func findBinding(vote *certificate.ReceiptVote) (binding Binding, isBound bool) {
	if len(vote.Path) == 0 {
		return Binding{}, false
	}
	fields, isBound := bytes.CutPrefix(vote.Path[0][:], []byte(bindingDomain))
	if !isBound {
		return Binding{}, false
	}
	return Binding{RequestID: binary.BigEndian.Uint64(fields), IsIsolated: fields[len(fields)-1] != 0}, true
}

// checkBinding returns an error if the binding of vote excludes other.
func checkBinding(vote, other *certificate.ReceiptVote) error {
	node, otherNode := topology.NodeID(vote.Node), topology.NodeID(other.Node)
	binding, isBound := findBinding(vote)
	if otherBinding, isOtherBound := findBinding(other); isBound && isOtherBound && binding.RequestID != otherBinding.RequestID {
		return fmt.Errorf("%s answered request %d, but %s answered request %d", node, binding.RequestID, otherNode, otherBinding.RequestID)
	}
	if offset := vote.Time.Sub(other.Time).Abs(); binding.IsIsolated && offset > maxIsolatedVoteOffset {
		return fmt.Errorf("%s was isolated from its group, and voted %v apart from %s, expected at most %v", node, offset, otherNode, maxIsolatedVoteOffset)
	}
	return nil
}
