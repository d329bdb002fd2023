package main

import (
	"context"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math"
	"time"

	"filippo.io/edwards25519"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
)

const (
	committeeCount = 2000
	signerCount    = 20_000
	// A full-size certificate has fullSignatureCount signatures, and its record takes about 800 bytes.
	maxMemberCount, maxThreshold, fullSignatureCount = 11, 7, 10
	// Day 0 has prunedDecisionCount decisions at every size.
	prunedDecisionCount = 300_000
	// The last committee shares no member, and has exposedDecisionCount decisions over all days at every size.
	exposedCommittee, exposedDecisionCount = committeeCount - 1, 9000
	// The steps prune only days before firstRetainedDay.
	firstRetainedDay = 2
	dayDuration      = 24 * time.Hour
)

// history defines the decisions in the stores. Every committee has one epoch per day,
// whose number is that day. The epochs of day dayCount are live, and start empty.
type history struct {
	decisionCount, dayCount, signatureCount int

	signers []signer
}

// decision identifies a decision key of a history.
type decision struct{ committee, day, round int }

func (d decision) getKey() certificate.Key {
	return certificate.Key{Committee: fmt.Sprint("committee-", d.committee), Epoch: uint64(d.day), Round: uint64(d.round)}
}

func (d decision) computeDigest() certificate.Digest {
	return sha256.Sum256(fmt.Append(nil, d.committee, d.day, d.round))
}

// getEpochID is the epoch's index in registration order, which is its key space in a store.
func (d decision) getEpochID() uint32 { return uint32(d.day*committeeCount + d.committee) }

// prepareSigners validates the sizes, and must precede the other methods.
func (h *history) prepareSigners() error {
	switch {
	case h.dayCount <= firstRetainedDay || h.decisionCount < 2*prunedDecisionCount:
		return fmt.Errorf("--days is %d and --decisions is %d, expected at least %d and %d", h.dayCount, h.decisionCount, firstRetainedDay+1, 2*prunedDecisionCount)
	case h.signatureCount < 2 || h.signatureCount > maxMemberCount:
		return fmt.Errorf("--signatures is %d, expected 2 to %d", h.signatureCount, maxMemberCount)
	}
	h.signers = make([]signer, signerCount+maxMemberCount)
	for index := range h.signers {
		h.signers[index].deriveKey(fmt.Sprint("signer-", index))
	}
	return nil
}

// countRounds returns the number of decisions in an epoch. The committees' shares follow Zipf's law.
func (h *history) countRounds(committee, day int) int {
	const eulerGamma = 0.5772
	dailyCount := (h.decisionCount - prunedDecisionCount) / (h.dayCount - 1)
	if committee == exposedCommittee {
		return max(1, exposedDecisionCount/h.dayCount)
	} else if day == 0 {
		dailyCount = prunedDecisionCount
	}
	return max(1, int(math.Round(float64(dailyCount)/float64(committee+1)/(math.Log(committeeCount)+eulerGamma))))
}

func (h *history) countDecisions(day int) (count int) {
	for committee := range committeeCount {
		count += h.countRounds(committee, day)
	}
	return count
}

func (h *history) countSignatures(day int) int {
	if day == h.dayCount {
		return fullSignatureCount
	}
	return h.signatureCount
}

func (h *history) getMember(committee, index int) *signer {
	if committee == exposedCommittee {
		return &h.signers[signerCount+index]
	}
	return &h.signers[(committee*maxMemberCount+index)%signerCount]
}

// buildCertificate returns the certificate of d with the signatures of the first signatureCount members.
func (h *history) buildCertificate(d decision, signatureCount int) *certificate.Certificate {
	signed := &certificate.Certificate{Key: d.getKey(), HeadDigest: d.computeDigest(), Signatures: make([]certificate.Signature, signatureCount)}
	message := certificate.AppendSignedBytes(nil, meshName, signed.Key, signed.HeadDigest)
	for index := range signed.Signatures {
		signed.Signatures[index] = h.getMember(d.committee, index).signMessage(message)
	}
	return signed
}

// registerEpochs fails unless the epochs get the IDs that fillStore assumes, as in a new mesh.
func (h *history) registerEpochs(ctx context.Context, meshDirectory string) error {
	authority, err := admin.Open(meshDirectory)
	if err != nil {
		return err
	}
	defer authority.Close()
	update := new(registry.Update)
	for index := range h.signers {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: h.signers[index].id, PublicKey: h.signers[index].publicKey})
	}
	for day := range h.dayCount + 1 {
		for committee := range committeeCount {
			epoch := registry.Committee{Name: decision{committee: committee}.getKey().Committee, Epoch: uint64(day), Threshold: min(maxThreshold, h.countSignatures(day))}
			for index := range min(maxMemberCount, 2*h.countSignatures(day)-1) {
				epoch.Members = append(epoch.Members, h.getMember(committee, index).id)
			}
			update.Committees = append(update.Committees, epoch)
		}
	}
	if _, err := authority.Apply(ctx, update); err != nil {
		return err
	}
	state, err := authority.FetchRegistry(ctx)
	if err != nil {
		return err
	}
	for id, placement := range state.Epochs.GetPlacements(0) {
		if key := (decision{committee: int(id) % committeeCount, day: int(id) / committeeCount}).getKey(); placement.Committee != key.Committee || placement.Epoch != key.Epoch {
			return fmt.Errorf("epoch ID %d is %s epoch %d, expected %s epoch %d", id, placement.Committee, placement.Epoch, key.Committee, key.Epoch)
		}
	}
	return nil
}

// signer makes valid Ed25519 signatures in under a microsecond, because it reuses one nonce.
// That reveals the private key, which anyone can derive from id anyway.
type signer struct {
	id            string
	secret, nonce edwards25519.Scalar
	publicKey     certificate.PublicKey
	noncePoint    []byte
}

func hashToScalar(scalar *edwards25519.Scalar, input []byte) *edwards25519.Scalar {
	hash := sha512.Sum512(input)
	_, _ = scalar.SetUniformBytes(hash[:]) // It fails only for a length other than 64.
	return scalar
}

func (s *signer) deriveKey(id string) {
	var point edwards25519.Point
	s.id, s.publicKey = id, certificate.PublicKey(point.ScalarBaseMult(hashToScalar(&s.secret, []byte(id))).Bytes())
	s.noncePoint = point.ScalarBaseMult(hashToScalar(&s.nonce, s.publicKey[:])).Bytes()
}

func (s *signer) signMessage(message []byte) certificate.Signature {
	var scalar edwards25519.Scalar
	hashToScalar(&scalar, append(append(append(make([]byte, 0, 256), s.noncePoint...), s.publicKey[:]...), message...))
	signature := certificate.Signature{PublicKey: s.publicKey}
	copy(signature.Signature[:32], s.noncePoint)
	copy(signature.Signature[32:], scalar.MultiplyAdd(&scalar, &s.secret, &s.nonce).Bytes())
	return signature
}
