package history

// Rule names a property that every history must have.
type Rule string

// The rules. "After" means that a request started after another response arrived. A request without an answer may
// take effect at any later time. A history of qcmesh load has no operator commands, so once an answer shows a
// restore, every key may be sealed and incomplete.
//
// Package chaos adds three rules. "false-readiness": a stray copy, a node on another node's disk, or a rolled-back
// majority reports ready. "crash": a node panics, or exits although it is not a second copy, revoked or on another
// node's disk. "progress": after the faults, a node, command, request, proof or revocation is stuck for a minute.
const (
	// RuleSingleAcceptance is broken by two accepted digests for one key.
	RuleSingleAcceptance Rule = "P1"
	// RuleMajority is broken by an acceptance while the fault log of package chaos rules out a round trip to a
	// majority, or while a rolled-back group waits for its restore. The round trip starts at the client for direct
	// votes, at the named verifier for VerifyAt, and at the client or any verifier that it reaches in coordinated
	// mode.
	RuleMajority Rule = "P2"
	// RuleQuarantine is broken by an acceptance that counts a signer after its evidence or revocation was shown as
	// stored.
	RuleQuarantine Rule = "P3"
	// RuleSameVerdict is broken by a weight or signer status that differs from the checker's for the same evidence, or
	// a refusal that ignores stored evidence.
	RuleSameVerdict Rule = "P4"
	// RuleDurability is broken by an acceptance that needs a signer whose statement for another digest the mesh had
	// confirmed.
	RuleDurability Rule = "P5"
	// RuleMissedEquivocation is broken by the same lost statement, where it did not decide the verdict.
	RuleMissedEquivocation Rule = "missed-equivocation"
	// RuleFalseAcceptance is broken by an acceptance that contradicts the checker's own weight.
	RuleFalseAcceptance Rule = "false-acceptance"
	// RuleFalseRefusal is broken by a refusal that contradicts the checker's own weight, that depends on a pending
	// revocation, or that reports a seal which no command made.
	RuleFalseRefusal Rule = "false-refusal"
	// RuleReversedRefusal is broken by an acceptance after the refusal of the same or more signatures, or after any
	// refusal of the key as sealed.
	RuleReversedRefusal Rule = "reversed-refusal"
	// RuleFalseEvidence is broken by an accused signer that had not equivocated, a revoked one that no command had
	// revoked, or a listed proof that does not verify.
	RuleFalseEvidence Rule = "false-evidence"
	// RuleLostEvidence is broken by a ListEvidence answer that lacks a proof after it was shown as stored.
	RuleLostEvidence Rule = "lost-evidence"
	// RuleMissingDigest is broken by a refusal that omits a digest after its acceptance or, if it reports a seal, also
	// before it.
	RuleMissingDigest Rule = "missing-possibly-accepted"
	// RuleImpossibleDigest is broken by a refusal that lists a digest which never had a quorum.
	RuleImpossibleDigest Rule = "false-possibly-accepted"
	// RuleIgnoredSeal is broken by any verdict other than sealed after a seal, prune or restore of the key was
	// confirmed.
	RuleIgnoredSeal Rule = "ignored-seal"
	// RuleHistoryIncomplete is broken by historyIncomplete on a key that was neither pruned nor in a restored group,
	// or its absence after that was confirmed.
	RuleHistoryIncomplete Rule = "wrong-history-incomplete"
)
