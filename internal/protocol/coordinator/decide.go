package coordinator

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// decide answers a coordinated request once a majority of the owners supports one
// decision. If a majority has replied but too few support it, decide starts another
// attempt, which carries the conflicts that the other owners lack.
func (c *Coordinator) decide(o *operation) {
	if o.isLoading || c.awaitRelations(o, (*Coordinator).decide) {
		return
	}
	a, majority := &o.attempt, c.host.Layout.Majority()
	// The registry has changed the epoch since the attempt started, so the replies may rest
	// on old facts. This also catches an owner whose log was ahead, because its reply is
	// delivered only after this node has pulled that owner's entries about the epoch.
	if a.version != o.epoch.Version {
		c.startAttempt(o)
		return
	}
	valid := a.tally.GetValid()
	if valid.Count() < majority || c.log.GetSplitView() != nil {
		return
	}
	c.checker.clearInFlight(o)
	facts := c.getFacts(o)
	decision := verdict.Evaluate(&facts)
	if (valid & a.getSupporters(&facts, decision)).Count() < majority {
		c.startAttempt(o)
		return
	}
	// The two waits overlap, because their sum can exceed RequestTimeout.
	if decision.Verdict == certificate.VerdictRefuse && c.marks.isAwaitingMarkComparison(o) || c.isAwaitingEvidence(o, facts.GetPending()&o.signatures.Present) {
		return
	}
	if merged := o.statements.Members; decision.Counted&^merged != 0 {
		panic(fmt.Sprintf("%s: counted members %b, but merged only %b", o.Certificate.Key, decision.Counted, merged))
	}
	c.finish(o, c.results.buildResult(o, &facts, decision, majority))
}

// getSupporters returns the owners whose durable state backs decision. For a
// refusal they must hold every conflict that it uses, or a later majority
// could accept the same certificate.
func (a *attempt) getSupporters(facts *verdict.Facts, decision verdict.Decision) quorum.Slots {
	if decision.Verdict == certificate.VerdictAccept {
		return a.endorsed
	}
	if decision.Reason == certificate.ReasonSealed {
		// The seal alone makes this refusal final, so no owner needs to hold a conflict.
		// None could hold one for a pruned key.
		return bitset.Every
	}
	var supporters quorum.Slots
	used := facts.Conflicting & facts.Valid &^ facts.Epoch.Accused
	for slot, conflicting := range a.conflicting {
		if used&^conflicting == 0 {
			supporters |= bitset.Only(slot)
		}
	}
	return supporters
}

// isAwaitingEvidence reports whether the answer to o must wait for evidence to be stored: that against the members
// in pending, and any against the certificate's other signers. The wait lets the caller's next request see the
// quarantine at any verifier.
//
// The wait for a conflict has no limit until its proof is verified, so the request is held
// at its deadline. Owners join a merge unchecked, and a false one must not cause a refusal.
func (c *Coordinator) isAwaitingEvidence(o *operation, pending bitset.Set) bool {
	for index := range pending.All() {
		signer := o.epoch.Members[index].PublicKey
		if c.isAwaitingProof(o, signer) || o.conflicts.GetConflicting().Has(index) && !c.log.Proofs.HasVerifiedProof(signer) {
			return true
		}
	}
	for position := range o.Certificate.Signatures {
		if signer := &o.Certificate.Signatures[position].PublicKey; o.signatures.MemberIndexes[position] < 0 && c.log.Proofs.FindPendingProof(*signer) != nil && c.isAwaitingProof(o, *signer) {
			return true
		}
	}
	return false
}

// isAwaitingProof reports whether o has time left to wait for the pending proof against signer.
func (c *Coordinator) isAwaitingProof(o *operation, signer certificate.PublicKey) bool {
	if o.evidenceDeadline.IsZero() {
		// A proof that arrives during the wait must not extend it, or the request would time out.
		o.evidenceDeadline = c.host.Now.Add(maxEvidenceWait)
		c.queue.RecordReason(c.host.Now, &o.entry, certificate.ReasonEvidencePending)
	}
	return !c.host.IsDue(c.log.Proofs.GetPendingSince(signer).Add(maxEvidenceWait)) && !c.host.IsDue(o.evidenceDeadline) && !c.host.IsDue(o.deadline)
}
