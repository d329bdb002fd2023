package certificate

import (
	"fmt"
	"strings"
	"time"
)

// Verdict says whether a certificate may be acted on. The zero value is not a
// verdict. The numbers of this file's enumerations equal the protobuf schema's.
type Verdict uint8

const (
	// VerdictAccept permits payment, once per release ID.
	VerdictAccept Verdict = iota + 1
	// VerdictRefuse is final for this set of signatures.
	VerdictRefuse
	// VerdictHold means that the outcome is unknown: ask any verifier again.
	VerdictHold
)

func (v Verdict) String() string { return formatEnum(v, "accept", "refuse", "hold") }

// Reason is the cause of a verdict.
type Reason uint8

// ReasonQuorumMet goes with an acceptance, the next three with a refusal, and
// the rest with a hold.
const (
	ReasonQuorumMet Reason = iota + 1
	ReasonBelowThreshold
	ReasonQuorumLost
	ReasonSealed
	ReasonNoMajority
	ReasonUnknownCommittee
	ReasonEvidencePending
	ReasonOverloaded
	// ReasonRollbackDetected means that the owners have accepted another digest than
	// this client or gateway has reported for the key. The client does not retry it.
	ReasonRollbackDetected
)

func (r Reason) String() string {
	return formatEnum(r, "quorum_met", "below_threshold", "quorum_lost", "sealed",
		"no_majority", "unknown_committee", "evidence_pending", "overloaded", "rollback_detected")
}

// SignerStatus says whether a signature counted, and if not, why.
type SignerStatus uint8

// Only SignerStatusCounted adds to the weight.
const (
	SignerStatusCounted SignerStatus = iota + 1
	SignerStatusSharedLineage
	SignerStatusQuarantined
	SignerStatusEvidencePending
	SignerStatusInvalidSignature
	SignerStatusNotMember
	SignerStatusDuplicate
	// SignerStatusRevoked means that the authority has revoked the signer or one of its
	// ancestors. Until that is stored, the status is SignerStatusEvidencePending.
	SignerStatusRevoked
)

func (s SignerStatus) String() string {
	return formatEnum(s, "counted", "shared_lineage", "quarantined", "evidence_pending",
		"invalid_signature", "not_member", "duplicate", "revoked")
}

func formatEnum[T ~uint8](value T, names ...string) string {
	if value == 0 || int(value) > len(names) {
		return fmt.Sprintf("unknown(%d)", uint8(value))
	}
	return names[value-1]
}

// SignerResult describes one signature of a certificate.
type SignerResult struct {
	PublicKey PublicKey
	// ID is the member's lineage ID.
	ID     string
	Status SignerStatus
	// SharedAncestor is the lineage ID of an ancestor shared with a counted
	// signer, if Status is SignerStatusSharedLineage.
	SharedAncestor string
}

// Result is the mesh's answer to one certificate.
type Result struct {
	Verdict   Verdict
	Reason    Reason
	Weight    int
	Threshold int
	// Signers has one element per signature, in the certificate's order. A hold
	// may have none.
	Signers []SignerResult
	// PossiblyAcceptedDigests contains, in a refusal, every digest that was
	// accepted for this key before the request started.
	PossiblyAcceptedDigests []Digest
	// HistoryIncomplete reports that the key was pruned or restored, so
	// PossiblyAcceptedDigests may lack a digest.
	HistoryIncomplete bool
	// RetryAfter is the suggested delay after a hold.
	RetryAfter time.Duration
	// Group is set in a hold, unless the key's owners are unknown or one of them gave the hold as coordinator.
	Group *Group
	// Receipt is set in an acceptance that was requested with a receipt.
	Receipt *Receipt
}

// NewHold returns a hold with the retry delay that suits reason.
func NewHold(reason Reason) Result {
	delay := 100 * time.Millisecond
	if reason == ReasonUnknownCommittee || reason == ReasonRollbackDetected {
		delay = 500 * time.Millisecond
	}
	return Result{Verdict: VerdictHold, Reason: reason, RetryAfter: delay}
}

// NeedsReconciliation reports whether the result is a refusal of a key on which
// another payment service may have acted.
func (r *Result) NeedsReconciliation() bool {
	return r.Verdict == VerdictRefuse && (len(r.PossiblyAcceptedDigests) > 0 || r.HistoryIncomplete)
}

// Message explains the result in one sentence.
func (r *Result) Message() string {
	if r.Group == nil {
		return r.explainReason()
	}
	return fmt.Sprintf("%s (%s).", strings.TrimSuffix(r.explainReason(), "."), r.Group)
}

func (r *Result) explainReason() string {
	switch r.Reason {
	case ReasonQuorumMet:
		return fmt.Sprintf("Weight %d meets the threshold of %d independent signers.", r.Weight, r.Threshold)
	case ReasonBelowThreshold:
		return fmt.Sprintf("Weight %d is below the threshold of %d independent signers.", r.Weight, r.Threshold)
	case ReasonQuorumLost:
		return fmt.Sprintf("Weight %d is below the threshold of %d, but this digest may have been accepted earlier.", r.Weight, r.Threshold)
	case ReasonSealed:
		return "The authority has sealed this decision key."
	case ReasonNoMajority:
		return "A majority of the key's owners did not answer; if `qcmesh status` shows that they wait for an operator, " +
			"run `qcmesh resume` if none of their machines was rolled back, and otherwise `qcmesh restore`."
	case ReasonUnknownCommittee:
		return "This committee epoch is not registered."
	case ReasonEvidencePending:
		return "The quorum depends on a signer whose evidence is not in the registry log yet."
	case ReasonOverloaded:
		return "The verifier is over a request limit for this key, client or signer."
	case ReasonRollbackDetected:
		return "The key's owners have restarted and lack what they confirmed earlier; an operator must run `qcmesh restore`."
	}
	return fmt.Sprintf("The verdict is %s, for reason %s.", r.Verdict, r.Reason)
}
