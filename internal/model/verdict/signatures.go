package verdict

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// Signatures assigns the signatures of a certificate to the members of its epoch.
// The caller fills MemberIndexes, and then calls AddSignature for each position in ascending order.
type Signatures struct {
	// MemberIndexes has, by position, the signer's member index or -1.
	MemberIndexes [certificate.MaxSignatures]int8
	// Chosen has, for each member in Present, the position of the signature that
	// carries its status: the first valid one, or else the first.
	Chosen         [certificate.MaxMembers]uint8
	Present, Valid bitset.Set
}

// NeedsCheck reports whether the signature at position is a member's, and can affect the result.
// Those of the members in accused cannot, because they never count again.
func (s *Signatures) NeedsCheck(position int, accused bitset.Set) bool {
	return s.MemberIndexes[position] >= 0 && !accused.Has(int(s.MemberIndexes[position]))
}

// AddSignature ignores a signer that is no member. isValid is false for a signature that needs no check.
func (s *Signatures) AddSignature(position int, isValid bool) {
	index := int(s.MemberIndexes[position])
	if index < 0 || s.Valid.Has(index) {
		return
	}
	if isValid || !s.Present.Has(index) {
		s.Chosen[index] = uint8(position)
	}
	if s.Present |= bitset.Only(index); isValid {
		s.Valid |= bitset.Only(index)
	}
}

// DescribeSignature returns the status, under decision, of the signature of publicKey at position.
func (f *Facts) DescribeSignature(s *Signatures, position int, publicKey *certificate.PublicKey, decision Decision) certificate.SignerResult {
	index := int(s.MemberIndexes[position])
	if index < 0 {
		return certificate.SignerResult{PublicKey: *publicKey, Status: certificate.SignerStatusNotMember}
	}
	signer := f.DescribeMember(index, decision)
	if int(s.Chosen[index]) != position {
		signer.Status, signer.SharedAncestor = certificate.SignerStatusDuplicate, ""
	}
	return signer
}

// RefineReason returns the reason to report for a certificate with digest, if the digests in marks may have been accepted.
func RefineReason(reason certificate.Reason, digest certificate.Digest, marks []certificate.Digest) certificate.Reason {
	if reason == certificate.ReasonBelowThreshold && slices.Contains(marks, digest) {
		return certificate.ReasonQuorumLost
	}
	return reason
}
