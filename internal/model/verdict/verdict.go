// Package verdict is the decision rule: a pure function with no I/O, clock or
// dependence on the order in which facts arrived. An owner uses it to vote or to
// endorse, and a coordinator to decide.
package verdict

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Facts is everything that a verdict depends on.
type Facts struct {
	// Epoch supplies the threshold, the seal, and the evidence and revocations in the registry log.
	Epoch     *registry.Epoch
	Relations *lineage.Relations
	Round     uint64
	// Valid are the members with a valid signature in the certificate.
	Valid bitset.Set
	// Conflicting are the members who signed two digests for this key.
	Conflicting bitset.Set
	// Unlogged are the members with a proof that is not in the registry log yet.
	Unlogged bitset.Set
}

// Decision is the outcome of Evaluate. The weight is Counted.Count().
type Decision struct {
	Verdict certificate.Verdict
	Reason  certificate.Reason
	Counted bitset.Set
}

// Evaluate decides a certificate. More facts can only lower its weight.
func Evaluate(facts *Facts) Decision {
	eligible := facts.Valid &^ facts.Epoch.Accused &^ facts.Conflicting &^ facts.Epoch.Revoked
	counted := facts.Relations.SelectIndependent(eligible &^ facts.Unlogged)
	switch threshold := facts.Epoch.Threshold; {
	case facts.Epoch.IsSealed(facts.Round):
		return Decision{certificate.VerdictRefuse, certificate.ReasonSealed, counted}
	case counted.Count() >= threshold:
		return Decision{certificate.VerdictAccept, certificate.ReasonQuorumMet, counted}
	case facts.Relations.SelectIndependent(eligible).Count() >= threshold:
		// A verifier that lacks the unlogged proofs would accept, so a refusal
		// would not be final.
		return Decision{certificate.VerdictHold, certificate.ReasonEvidencePending, counted}
	}
	return Decision{certificate.VerdictRefuse, certificate.ReasonBelowThreshold, counted}
}

// GetPending returns the members with evidence that is not stored yet.
func (f *Facts) GetPending() bitset.Set {
	return (f.Epoch.Accused | f.Conflicting | f.Unlogged) &^ f.Epoch.Quarantined
}

// DescribeMember returns the status, under decision, of a member who appears in
// the certificate.
func (f *Facts) DescribeMember(index int, decision Decision) certificate.SignerResult {
	signer := certificate.SignerResult{PublicKey: f.Epoch.Members[index].PublicKey, ID: f.Epoch.Members[index].ID}
	switch {
	case decision.Counted.Has(index):
		signer.Status = certificate.SignerStatusCounted
	case f.Epoch.Quarantined.Has(index):
		signer.Status = certificate.SignerStatusQuarantined
	case f.Epoch.StoredRevoked.Has(index):
		signer.Status = certificate.SignerStatusRevoked
	case f.GetPending().Has(index), f.Epoch.Revoked.Has(index):
		signer.Status = certificate.SignerStatusEvidencePending
	case !f.Valid.Has(index):
		signer.Status = certificate.SignerStatusInvalidSignature
	default:
		// The counted set is maximal, so it has a member related to this one.
		relative := (f.Relations.Related(index) & decision.Counted).First()
		signer.Status = certificate.SignerStatusSharedLineage
		signer.SharedAncestor = f.Relations.SharedAncestor(index, relative)
	}
	return signer
}
