package apiconvert

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ReceiptVersion is the only format version of a receipt.
const ReceiptVersion = 1

// NewReceiptVersionError returns the error for a receipt of another version.
func NewReceiptVersionError(version uint64) error {
	return fmt.Errorf("version is %d, but this release reads only receipts of version %d", version, ReceiptVersion)
}

// ReceiptToProto returns a message that aliases r, or nil if r is nil.
func ReceiptToProto(r *certificate.Receipt) *qcmeshv1.Receipt {
	if r == nil {
		return nil
	}
	message := &qcmeshv1.Receipt{
		Version: ReceiptVersion, Mesh: r.Mesh, GenesisHash: r.GenesisHash[:], Replicas: uint32(r.Replicas),
		Committee: r.Committee, Epoch: r.Epoch, Round: r.Round, HeadDigest: r.HeadDigest[:], Threshold: uint32(r.Threshold), Client: r.Client,
	}
	for index := range r.Signers {
		message.Signers = append(message.Signers, r.Signers[index][:])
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
	if message.GetVersion() != ReceiptVersion {
		return nil, NewReceiptVersionError(uint64(message.GetVersion()))
	}
	r := &certificate.Receipt{Votes: make([]certificate.ReceiptVote, len(message.Votes)), Acceptance: certificate.Acceptance{
		Mesh: message.Mesh, Replicas: int(message.Replicas), Threshold: int(message.Threshold), Client: message.Client,
		Key: certificate.Key{Committee: message.Committee, Epoch: message.Epoch, Round: message.Round},
	}}
	err := cmp.Or(CopyField(r.GenesisHash[:], message.GenesisHash, "genesisHash"), CopyField(r.HeadDigest[:], message.HeadDigest, "headDigest"),
		copyArrays(&r.Signers, message.Signers, "signers"))
	if err != nil {
		return nil, err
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
