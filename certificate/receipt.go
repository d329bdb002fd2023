package certificate

import "time"

// Receipt proves that a majority of a key's owners saved the acceptance of a
// certificate. It is not permission to pay: a service asks before each payment.
// Package receipt checks, reads and writes receipts; docs/receipts.md has the format.
type Receipt struct {
	Acceptance
	Votes []ReceiptVote
}

// Acceptance is what all votes of a receipt sign.
type Acceptance struct {
	Mesh string
	// GenesisHash separates two meshes with one name.
	GenesisHash [32]byte
	// Replicas is the number of owners in a group when the votes were signed. AddedOwnerCount
	// of them were added after the mesh's creation.
	Replicas, AddedOwnerCount int
	Key
	HeadDigest Digest
	Threshold  int
	// Signers are the counted signers, in the certificate's order.
	Signers []PublicKey
	// Signatures has the statement's signature by each of Signers. It is empty in format version 1.
	Signatures []SignatureBytes
	// Client is the identity that asked.
	Client string
}

// Version returns the format version of the receipt, which is 1 or 2.
func (a *Acceptance) Version() int {
	if len(a.Signatures) == 0 {
		return 1
	}
	return 2
}

// ReceiptVote is one owner's signed vote for an Acceptance.
type ReceiptVote struct {
	// Node is N in the owner's name, node-N.
	Node uint32
	// KeyGeneration is that of NodeCertificate. It is 0 unless the node is a replacement.
	KeyGeneration uint64
	// Time is from the owner's clock, in whole microseconds.
	Time time.Time
	// RegistrySize and RegistryHead identify the registry log that the owner applied.
	RegistrySize uint64
	RegistryHead [32]byte
	// Owners is what the owner knew about each slot of its group, its own included.
	Owners []OwnerState

	// An owner signs a batch of LeafCount votes at once, as the root of a Merkle
	// tree. Path has the sibling hashes from this vote's leaf up.
	LeafIndex, LeafCount int
	Path                 [][32]byte
	// Signature is that of SigningKey over the root.
	Signature SignatureBytes
	Delegation
}

// Delegation ties the key that signs an owner's votes to the mesh's CA.
type Delegation struct {
	SigningKey PublicKey
	// KeySignature is that of the node's TLS key over SigningKey: ECDSA P-256 with
	// SHA-256, in ASN.1 DER.
	KeySignature []byte
	// NodeCertificate is the owner's X.509 certificate, in DER.
	NodeCertificate []byte
}

// OwnerState says which votes of one owner are obsolete: those of a lower
// incarnation, and those signed with a key of a lower generation.
type OwnerState struct {
	Incarnation      uint64
	MinKeyGeneration uint64
}

// Times returns the times of the earliest and the latest vote. The earliest is the
// receipt's time.
func (r *Receipt) Times() (earliest, latest time.Time) {
	for index := range r.Votes {
		voteTime := r.Votes[index].Time
		if index == 0 || voteTime.Before(earliest) {
			earliest = voteTime
		}
		if index == 0 || voteTime.After(latest) {
			latest = voteTime
		}
	}
	return earliest, latest
}
