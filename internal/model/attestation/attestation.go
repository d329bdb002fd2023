// Package attestation defines the bytes that an owner signs for a receipt, and
// which signed votes may form one. Integers are big-endian. A vote's leaf is:
//
//	"qcmesh/receipt-vote/v2\n"
//	uint8 length | mesh name
//	32-byte genesis hash
//	uint8 replicas
//	uint8 added owner count
//	uint8 length | committee name
//	uint64 epoch
//	uint64 round
//	32-byte head digest
//	uint8 threshold
//	uint8 count | 32-byte public key of each counted signer
//	64-byte signature of each counted signer
//	uint8 length | client name
//	uint32 node
//	uint64 time, in microseconds since 1970
//	uint64 registry size | 32-byte registry head
//	for each slot: uint64 incarnation | uint64 minimum key generation
//
// A leaf of version 1 has "v1" in its domain, and lacks the added owner count and the signatures.
// The leaves of a batch, each followed by its binding (binding.go), form a Merkle tree
// (tree.go), whose root the owner signs with an Ed25519 key:
//
//	"qcmesh/receipt-root/v1\n"
//	uint16 leaf count
//	32-byte root
//
// The node's TLS key delegates to that key by signing:
//
//	"qcmesh/receipt-key/v1\n"
//	32-byte Ed25519 public key
//
// A message that TLS signs is longer than 64 bytes in every version, and this one
// has 54, so neither can pass for the other.
package attestation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	voteDomain = "qcmesh/receipt-vote/v"
	rootDomain = "qcmesh/receipt-root/v1\n"
	keyDomain  = "qcmesh/receipt-key/v1\n"
)

// Signer holds a node's key. It is called off the event loop, and does not block.
type Signer interface {
	// SignMessage returns a signature of message, and the delegation to the key that
	// made it. The caller does not modify the delegation's slices.
	SignMessage(message []byte) (certificate.SignatureBytes, certificate.Delegation, error)
}

func appendLeaf(buffer []byte, a *certificate.Acceptance, vote *certificate.ReceiptVote) []byte {
	buffer = appendName(append(append(buffer, voteDomain...), '0'+byte(a.Version()), '\n'), a.Mesh)
	buffer = append(append(buffer, a.GenesisHash[:]...), byte(a.Replicas))
	if a.Version() > 1 {
		buffer = append(buffer, byte(a.AddedOwnerCount))
	}
	buffer = appendName(buffer, a.Committee)
	buffer = binary.BigEndian.AppendUint64(buffer, a.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, a.Round)
	buffer = append(append(buffer, a.HeadDigest[:]...), byte(a.Threshold), byte(len(a.Signers)))
	for index := range a.Signers {
		buffer = append(buffer, a.Signers[index][:]...)
	}
	for index := range a.Signatures {
		buffer = append(buffer, a.Signatures[index][:]...)
	}
	buffer = appendName(buffer, a.Client)
	buffer = binary.BigEndian.AppendUint32(buffer, vote.Node)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(vote.Time.UnixMicro()))
	buffer = append(binary.BigEndian.AppendUint64(buffer, vote.RegistrySize), vote.RegistryHead[:]...)
	for _, owner := range vote.Owners {
		buffer = binary.BigEndian.AppendUint64(buffer, owner.Incarnation)
		buffer = binary.BigEndian.AppendUint64(buffer, owner.MinKeyGeneration)
	}
	return buffer
}

func appendName(buffer []byte, name string) []byte {
	return append(append(buffer, byte(len(name))), name...)
}

// BuildRootMessage returns the bytes that an owner signs for a batch.
func BuildRootMessage(root Hash, leafCount int) []byte {
	return append(binary.BigEndian.AppendUint16([]byte(rootDomain), uint16(leafCount)), root[:]...)
}

// HashKeyMessage returns the digest that a node's TLS key signs to delegate to signingKey.
func HashKeyMessage(signingKey certificate.PublicKey) []byte {
	digest := sha256.Sum256(append([]byte(keyDomain), signingKey[:]...))
	return digest[:]
}

// Validate checks that an honest owner could have signed vote for a. It verifies no signature.
func Validate(a *certificate.Acceptance, vote *certificate.ReceiptVote) error {
	for _, name := range [][2]string{{"mesh", a.Mesh}, {"committee", a.Committee}, {"client", a.Client}} {
		if err := certificate.ValidateName(name[0], name[1]); err != nil {
			return err
		}
	}
	switch {
	case a.Replicas < 1 || a.Replicas > topology.MaxReplicas:
		return fmt.Errorf("replicas is %d, expected 1 to %d", a.Replicas, topology.MaxReplicas)
	case a.AddedOwnerCount < 0 || a.AddedOwnerCount >= a.Replicas:
		return fmt.Errorf("addedOwnerCount is %d, expected 0 to %d", a.AddedOwnerCount, a.Replicas-1)
	case (len(a.Signatures) > 0 || a.AddedOwnerCount > 0) && len(a.Signatures) != len(a.Signers):
		return fmt.Errorf("signatures has %d elements, but signers has %d", len(a.Signatures), len(a.Signers))
	case len(vote.Owners) != a.Replicas:
		return fmt.Errorf("owners has %d elements, but replicas is %d", len(vote.Owners), a.Replicas)
	case len(a.Signers) > certificate.MaxMembers:
		return fmt.Errorf("signers has %d elements, at most %d are allowed", len(a.Signers), certificate.MaxMembers)
	case a.Threshold < 1 || a.Threshold > len(a.Signers):
		return fmt.Errorf("threshold is %d, expected 1 to the %d counted signers", a.Threshold, len(a.Signers))
	}
	for index, signer := range a.Signers {
		if slices.Contains(a.Signers[:index], signer) {
			return fmt.Errorf("signer %s is counted twice", signer)
		}
	}
	return CheckPair(a, vote, vote)
}

// IsSameAcceptance reports whether a and b are equal.
func IsSameAcceptance(a, b *certificate.Acceptance) bool {
	return a.Mesh == b.Mesh && a.GenesisHash == b.GenesisHash && a.Replicas == b.Replicas && a.AddedOwnerCount == b.AddedOwnerCount &&
		a.Key == b.Key && a.HeadDigest == b.HeadDigest && a.Threshold == b.Threshold && a.Client == b.Client &&
		slices.Equal(a.Signers, b.Signers) && slices.Equal(a.Signatures, b.Signatures)
}

// LocateOwner derives a voter's group and slot from its ID. Voters that listed their group
// themselves could form a majority with one node from each of several groups.
func LocateOwner(a *certificate.Acceptance, node topology.NodeID) (group topology.GroupID, slot int, err error) {
	initial := topology.Layout{Replicas: a.Replicas - a.AddedOwnerCount}
	if node < topology.AddedOwnerIDStride {
		return initial.Group(node), initial.Slot(node), nil
	}
	group, slot = topology.GroupID(node%topology.AddedOwnerIDStride), int(node/topology.AddedOwnerIDStride)
	if slot < initial.Replicas || slot >= a.Replicas {
		return 0, 0, fmt.Errorf("%s is an added owner at slot %d, but replicas is %d and addedOwnerCount is %d", node, slot, a.Replicas, a.AddedOwnerCount)
	}
	return group, slot, nil
}

// CheckPair returns an error if vote shows that other must not count beside it.
// Both must have a.Replicas elements in Owners.
func CheckPair(a *certificate.Acceptance, vote, other *certificate.ReceiptVote) error {
	node, otherNode := topology.NodeID(vote.Node), topology.NodeID(other.Node)
	group, _, err := LocateOwner(a, node)
	otherGroup, slot, otherErr := LocateOwner(a, otherNode)
	switch known := vote.Owners[slot]; {
	case err != nil || otherErr != nil:
		return cmp.Or(err, otherErr)
	case group != otherGroup:
		return fmt.Errorf("%s is in group %d, but %s is in group %d", node, group, otherNode, otherGroup)
	case vote.RegistrySize == other.RegistrySize && vote.RegistryHead != other.RegistryHead:
		return fmt.Errorf("%s and %s have different registry logs of size %d", node, otherNode, vote.RegistrySize)
	case known.Incarnation > other.Owners[slot].Incarnation:
		return fmt.Errorf("%s had fenced the vote of %s: its incarnation is %d, expected at least %d",
			node, otherNode, other.Owners[slot].Incarnation, known.Incarnation)
	case known.MinKeyGeneration > other.KeyGeneration:
		return fmt.Errorf("%s knew that the key of %s was revoked: its generation is %d, expected at least %d",
			node, otherNode, other.KeyGeneration, known.MinKeyGeneration)
	}
	return checkBinding(vote, other)
}
