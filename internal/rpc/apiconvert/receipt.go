package apiconvert

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ReceiptVersion is the newest format version of a receipt.
const ReceiptVersion = 2

// NewReceiptVersionError returns the error for a receipt of another version.
func NewReceiptVersionError(version uint64) error {
	return fmt.Errorf("version is %d, but this release reads only receipts of versions 1 to %d", version, ReceiptVersion)
}

// ReceiptToProto returns a message that aliases r, or nil if r is nil.
func ReceiptToProto(r *certificate.Receipt) *qcmeshv1.Receipt {
	if r == nil {
		return nil
	}
	message := &qcmeshv1.Receipt{
		Version: uint32(r.Version()), Mesh: r.Mesh, GenesisHash: r.GenesisHash[:], Replicas: uint32(r.Replicas), AddedOwnerCount: uint32(r.AddedOwnerCount),
		Committee: r.Committee, Epoch: r.Epoch, Round: r.Round, HeadDigest: r.HeadDigest[:], Threshold: uint32(r.Threshold), Client: r.Client,
	}
	for index := range r.Signers {
		message.Signers = append(message.Signers, r.Signers[index][:])
	}
	for index := range r.Signatures {
		message.Signatures = append(message.Signatures, r.Signatures[index][:])
	}
	for index := range r.Votes {
		message.Votes = append(message.Votes, receiptVoteToProto(&r.Votes[index]))
	}
	return message
}

func receiptVoteToProto(vote *certificate.ReceiptVote) *qcmeshv1.ReceiptVote {
	message := &qcmeshv1.ReceiptVote{
		Node: vote.Node, KeyGeneration: vote.KeyGeneration, UnixTimeUs: vote.Time.UnixMicro(),
		RegistrySize: vote.RegistrySize, RegistryHead: vote.RegistryHead[:], LeafIndex: uint32(vote.LeafIndex), LeafCount: uint32(vote.LeafCount),
		Signature: vote.Signature[:], SigningKey: vote.SigningKey[:], KeySignature: vote.KeySignature, NodeCertificate: vote.NodeCertificate,
	}
	for _, owner := range vote.Owners {
		message.Owners = append(message.Owners, &qcmeshv1.OwnerState{Incarnation: owner.Incarnation, MinKeyGeneration: owner.MinKeyGeneration})
	}
	for index := range vote.Path {
		message.Path = append(message.Path, vote.Path[index][:])
	}
	return message
}

// ReceiptFromProto converts a receipt. It checks only the version and the fixed lengths.
func ReceiptFromProto(message *qcmeshv1.Receipt) (*certificate.Receipt, error) {
	if message.GetVersion() < 1 || message.GetVersion() > ReceiptVersion {
		return nil, NewReceiptVersionError(uint64(message.GetVersion()))
	}
	r := &certificate.Receipt{Votes: make([]certificate.ReceiptVote, len(message.Votes)), Acceptance: certificate.Acceptance{
		Mesh: message.Mesh, Replicas: int(message.Replicas), AddedOwnerCount: int(message.AddedOwnerCount), Threshold: int(message.Threshold), Client: message.Client,
		Key: certificate.Key{Committee: message.Committee, Epoch: message.Epoch, Round: message.Round},
	}}
	err := cmp.Or(CopyField(r.GenesisHash[:], message.GenesisHash, "genesisHash"), CopyField(r.HeadDigest[:], message.HeadDigest, "headDigest"),
		copyArrays(&r.Signers, message.Signers, "signers"))
	if err != nil {
		return nil, err
	}
	for index, value := range message.Signatures {
		r.Signatures = append(r.Signatures, certificate.SignatureBytes{})
		if err := CopyField(r.Signatures[index][:], value, fmt.Sprintf("signatures[%d]", index)); err != nil {
			return nil, err
		}
	}
	if r.Version() != int(message.Version) {
		return nil, fmt.Errorf("signatures has %d elements, but version is %d; only version 1 has none", len(r.Signatures), message.Version)
	}
	for index, vote := range message.Votes {
		if err := copyReceiptVote(&r.Votes[index], vote); err != nil {
			return nil, fmt.Errorf("votes[%d].%w", index, err)
		}
	}
	return r, nil
}

func copyReceiptVote(vote *certificate.ReceiptVote, message *qcmeshv1.ReceiptVote) error {
	*vote = certificate.ReceiptVote{
		Node: message.GetNode(), KeyGeneration: message.GetKeyGeneration(), Time: time.UnixMicro(message.GetUnixTimeUs()).UTC(),
		RegistrySize: message.GetRegistrySize(), LeafIndex: int(message.GetLeafIndex()), LeafCount: int(message.GetLeafCount()),
		Delegation: certificate.Delegation{KeySignature: message.GetKeySignature(), NodeCertificate: message.GetNodeCertificate()},
	}
	for _, owner := range message.GetOwners() {
		vote.Owners = append(vote.Owners, certificate.OwnerState{Incarnation: owner.GetIncarnation(), MinKeyGeneration: owner.GetMinKeyGeneration()})
	}
	return cmp.Or(CopyField(vote.RegistryHead[:], message.GetRegistryHead(), "registryHead"), copyArrays(&vote.Path, message.GetPath(), "path"),
		CopyField(vote.Signature[:], message.GetSignature(), "signature"), CopyField(vote.SigningKey[:], message.GetSigningKey(), "signingKey"))
}

func copyArrays[T ~[32]byte](targets *[]T, values [][]byte, field string) error {
	for index, value := range values {
		var target [32]byte
		if err := CopyField(target[:], value, fmt.Sprintf("%s[%d]", field, index)); err != nil {
			return err
		}
		*targets = append(*targets, target)
	}
	return nil
}
