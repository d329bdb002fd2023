package clientwire

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Attestation is a vote that its owner has signed for a receipt. Its encoding omits
// what FillFromVote sets, and the key generation, which TLS authenticates.
type Attestation struct {
	Acceptance certificate.Acceptance
	Vote       certificate.ReceiptVote
}

// Code implements codec.Value.
func (m *Attestation) Code(c *codec.Coder) {
	c.String(&m.Acceptance.Mesh)
	c.Array(m.Acceptance.GenesisHash[:])
	c.String(&m.Acceptance.Client)
	microseconds := uint64(m.Vote.Time.UnixMicro())
	codec.Uint64(c, &microseconds)
	if c.IsDecoding() {
		m.Vote.Time = time.UnixMicro(int64(microseconds)).UTC()
	}
	codec.Slice(c, &m.Vote.Owners, func(owner *certificate.OwnerState, c *codec.Coder) { codec.Uint(c, &owner.MinKeyGeneration) })
	codec.Uint(c, &m.Vote.LeafIndex)
	codec.Uint(c, &m.Vote.LeafCount)
	codec.Slice(c, &m.Vote.Path, func(hash *[32]byte, c *codec.Coder) { c.Array(hash[:]) })
	c.Array(m.Vote.Signature[:])
	c.Array(m.Vote.SigningKey[:])
	c.Bytes(&m.Vote.KeySignature)
	c.Bytes(&m.Vote.NodeCertificate)
}

// FillFromVote sets the fields that follow from the request and from node's vote on it.
// The owner and the client both call it, so a signature verifies only for that vote.
func (m *Attestation) FillFromVote(signed *certificate.Certificate, layout topology.Layout, node topology.NodeID, vote *Vote) {
	a := &m.Acceptance
	a.Replicas, a.Key, a.HeadDigest, a.Threshold = layout.Replicas, signed.Key, signed.HeadDigest, vote.Threshold
	a.AddedOwnerCount = layout.CountAddedOwners()
	a.Signers = make([]certificate.PublicKey, 0, len(signed.Signatures))
	a.Signatures = make([]certificate.SignatureBytes, 0, len(signed.Signatures))
	for position := range signed.Signatures {
		if vote.Counted.Has(position) {
			a.Signers = append(a.Signers, signed.Signatures[position].PublicKey)
			a.Signatures = append(a.Signatures, signed.Signatures[position].Signature)
		}
	}
	m.Vote.Node, m.Vote.RegistrySize, m.Vote.RegistryHead = uint32(node), vote.Checkpoint.Size, vote.Checkpoint.Head
	for slot := range min(len(m.Vote.Owners), layout.Replicas) {
		m.Vote.Owners[slot].Incarnation = uint64(vote.Vector[slot])
	}
}
