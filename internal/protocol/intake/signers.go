package intake

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// AppendSigners appends the status of each of the certificate's signatures under decision.
func (o *Operation) AppendSigners(signers []certificate.SignerResult, facts *verdict.Facts, decision verdict.Decision) []certificate.SignerResult {
	for index := range o.Certificate.Signatures {
		var signer certificate.SignerResult
		if memberIndex := int(o.members[index]); memberIndex < 0 {
			signer.PublicKey, signer.Status = o.Certificate.Signatures[index].PublicKey, certificate.SignerStatusNotMember
		} else {
			signer = facts.DescribeMember(memberIndex, decision)
			if int(o.chosen[memberIndex]) != index {
				signer.Status, signer.SharedAncestor = certificate.SignerStatusDuplicate, ""
			}
		}
		signers = append(signers, signer)
	}
	return signers
}

// IsAwaitingEvidence reports whether the answer to o must wait for the evidence against
// the signers in pending, or for a signer's revocation, to be stored. The wait lets the
// caller's next request see the quarantine or the revocation at any verifier.
//
// The wait for a conflict has no limit until its proof is verified, so the request is held
// at its deadline. Owners join a merge unchecked, and a false one must not cause a refusal.
func (i *Intake) IsAwaitingEvidence(o *Operation, pending bitset.Set) bool {
	for index := range (pending & o.present).All() {
		signer := o.Epoch.Members[index].PublicKey
		if o.Conflicts.GetConflicting().Has(index) && !i.log.HasVerifiedProof(signer) {
			return true
		}
		if i.isWithinEvidenceWait(o, i.log.GetPendingSince(signer)) {
			return true
		}
	}
	for index := range (o.present & o.Epoch.RevocationPending &^ o.Epoch.Quarantined).All() {
		if i.isWithinEvidenceWait(o, i.log.ObservePendingRevocation(o.Epoch.Members[index].PublicKey)) {
			return true
		}
	}
	return false
}

func (i *Intake) isWithinEvidenceWait(o *Operation, since time.Time) bool {
	return !i.host.IsDue(since.Add(maxEvidenceWait)) && !i.host.IsDue(o.deadline)
}
