package api

import (
	"bytes"

	"github.com/go-json-experiment/json"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// jsonResponse is a VerifyResponse. An enum is its name or, if it has none, its number.
type jsonResponse struct {
	Verdict                 any          `json:"verdict"`
	Reason                  any          `json:"reason"`
	Message                 string       `json:"message"`
	Weight                  uint32       `json:"weight"`
	Threshold               uint32       `json:"threshold"`
	Signers                 []jsonSigner `json:"signers"`
	PossiblyAcceptedDigests [][]byte     `json:"possiblyAcceptedDigests"`
	HistoryIncomplete       bool         `json:"historyIncomplete"`
	RetryAfterMs            uint32       `json:"retryAfterMs"`
	Receipt                 *jsonReceipt `json:"receipt,omitzero"`
	Group                   *jsonGroup   `json:"group,omitzero"`
}

type jsonSigner struct {
	PublicKey      []byte `json:"publicKey"`
	ID             string `json:"id"`
	Status         any    `json:"status"`
	SharedAncestor string `json:"sharedAncestor"`
}

type jsonGroup struct {
	ID                uint32   `json:"id"`
	UnreachableOwners []string `json:"unreachableOwners"`
}

type jsonReceipt struct {
	Version         uint32     `json:"version"`
	Mesh            string     `json:"mesh"`
	GenesisHash     []byte     `json:"genesisHash"`
	Replicas        uint32     `json:"replicas"`
	Committee       string     `json:"committee"`
	Epoch           uint64     `json:"epoch,string"`
	Round           uint64     `json:"round,string"`
	HeadDigest      []byte     `json:"headDigest"`
	Threshold       uint32     `json:"threshold"`
	Signers         [][]byte   `json:"signers"`
	Client          string     `json:"client"`
	Votes           []jsonVote `json:"votes"`
	Signatures      [][]byte   `json:"signatures"`
	AddedOwnerCount uint32     `json:"addedOwnerCount"`
}

type jsonVote struct {
	Node            uint32      `json:"node"`
	KeyGeneration   uint64      `json:"keyGeneration,string"`
	UnixTimeUs      int64       `json:"unixTimeUs,string"`
	RegistrySize    uint64      `json:"registrySize,string"`
	RegistryHead    []byte      `json:"registryHead"`
	Owners          []jsonOwner `json:"owners"`
	LeafIndex       uint32      `json:"leafIndex"`
	LeafCount       uint32      `json:"leafCount"`
	Path            [][]byte    `json:"path"`
	Signature       []byte      `json:"signature"`
	SigningKey      []byte      `json:"signingKey"`
	KeySignature    []byte      `json:"keySignature"`
	NodeCertificate []byte      `json:"nodeCertificate"`
}

type jsonOwner struct {
	Incarnation      uint64 `json:"incarnation,string"`
	MinKeyGeneration uint64 `json:"minKeyGeneration,string"`
}

// appendVerifyResponse appends what jsonOutput writes for r.
// TestVerifyResponseHasEveryField fails if the schema gains a field that is missing here.
func appendVerifyResponse(output []byte, r *qcmeshv1.VerifyResponse) ([]byte, error) {
	response := &jsonResponse{
		convertEnum(r.Verdict, qcmeshv1.Verdict_name), convertEnum(r.Reason, qcmeshv1.Reason_name), r.Message, r.Weight, r.Threshold,
		convertEach(r.Signers, convertSigner), r.PossiblyAcceptedDigests, r.HistoryIncomplete, r.RetryAfterMs, convertReceipt(r.Receipt), nil,
	}
	if r.Group != nil {
		response.Group = &jsonGroup{r.Group.Id, r.Group.UnreachableOwners}
	}
	buffer := bytes.NewBuffer(output)
	err := json.MarshalWrite(buffer, response)
	return buffer.Bytes(), err
}

func convertEnum[E ~int32](value E, names map[int32]string) any {
	if name, isKnown := names[int32(value)]; isKnown {
		return name
	}
	return int32(value)
}

func convertSigner(s *qcmeshv1.Signer) jsonSigner {
	return jsonSigner{s.GetPublicKey(), s.GetId(), convertEnum(s.GetStatus(), qcmeshv1.SignerStatus_name), s.GetSharedAncestor()}
}

func convertReceipt(r *qcmeshv1.Receipt) *jsonReceipt {
	if r == nil {
		return nil
	}
	return &jsonReceipt{
		r.Version, r.Mesh, r.GenesisHash, r.Replicas, r.Committee, r.Epoch, r.Round, r.HeadDigest, r.Threshold, r.Signers, r.Client,
		convertEach(r.Votes, convertVote), r.Signatures, r.AddedOwnerCount,
	}
}

func convertVote(v *qcmeshv1.ReceiptVote) jsonVote {
	owners := convertEach(v.Owners, func(owner *qcmeshv1.OwnerState) jsonOwner {
		return jsonOwner{owner.Incarnation, owner.MinKeyGeneration}
	})
	return jsonVote{
		v.Node, v.KeyGeneration, v.UnixTimeUs, v.RegistrySize, v.RegistryHead, owners,
		v.LeafIndex, v.LeafCount, v.Path, v.Signature, v.SigningKey, v.KeySignature, v.NodeCertificate,
	}
}
