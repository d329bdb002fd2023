package history

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
)

// checkKey applies the rules that relate the events of one key, in start order.
func (c *checker) checkKey(events []event) {
	if len(events) == 1 && events[0].PossiblyAccepted == 0 {
		return
	}
	c.checkStatements(events)
	c.checkListedDigests(events)
	if index := slices.IndexFunc(events, event.IsAccepted); index >= 0 {
		c.checkAcceptedDigest(events, events[index].Digest)
		c.checkRefusalsAreFinal(events, events[index].Digest)
	}
}

// checkAcceptedDigest checks that no other digest was accepted, and that every
// refusal that started after an acceptance lists the digest.
func (c *checker) checkAcceptedDigest(events []event, accepted DigestID) {
	var acceptedSince earliest
	for _, e := range events {
		if e.IsAccepted() && e.Digest == accepted {
			acceptedSince = acceptedSince.add(e.getEnd())
		} else if e.IsAccepted() || e.Reason == certificate.ReasonRollbackDetected { // The client has withheld that acceptance.
			c.reportEvent(RuleSingleAcceptance, e, "digest %d was accepted too", accepted)
		}
	}
	for _, e := range events {
		if e.IsRefused() && !e.HistoryIncomplete && e.PossiblyAccepted&accepted.AsSet() == 0 &&
			c.isAnyBefore(acceptedSince, e.getStart()) {
			c.reportEvent(RuleMissingDigest, e, "possiblyAcceptedDigests lacks digest %d, which was accepted earlier", accepted)
		}
	}
}

// checkRefusalsAreFinal checks that no acceptance started after the refusal of
// the same signatures, or of a superset.
func (c *checker) checkRefusalsAreFinal(events []event, digest DigestID) {
	refusedSince := make(map[Members]earliest)
	for _, e := range events {
		if e.IsRefused() && e.Digest == digest {
			refusedSince[e.Valid] = refusedSince[e.Valid].add(e.getEnd())
		}
	}
	for _, e := range events {
		if !e.IsAccepted() || e.Digest != digest {
			continue
		}
		for refused, since := range refusedSince {
			if e.Valid&^refused == 0 && c.isAnyBefore(since, e.getStart()) {
				c.reportEvent(RuleReversedRefusal, e, "it was refused earlier with members %s", refused)
				break
			}
		}
	}
}

// checkStatements checks that no member is eligible for two digests. A decided
// answer implies that a majority stored its eligible statements, and majorities
// intersect, so one of any two requests meets the other's statement even if they
// are concurrent. If neither does, an owner has lost a statement. A refusal
// for a seal relies on no statement, so owners need not store those.
func (c *checker) checkStatements(events []event) {
	var recorded Members
	var digests [certificate.MaxMembers]DigestID
	for _, e := range events {
		if !e.IsDecided() || e.isSealed() {
			continue
		}
		var missed Members
		for index := range e.getEligible().All() {
			if recorded&(1<<index) == 0 {
				digests[index] = e.Digest
			} else if digests[index] != e.Digest {
				missed |= 1 << index
			}
		}
		recorded |= e.getEligible()
		if missed == 0 {
			continue
		}
		rule := RuleMissedEquivocation
		if e.IsAccepted() && !c.hasQuorum(e.Committee, e.getEligible()&^missed) {
			rule = RuleDurability
		}
		c.reportEvent(rule, e, "members %s are eligible, but another answer relied on their statements for another digest", missed)
	}
}

// checkListedDigests checks that possiblyAcceptedDigests holds only digests that
// some request presented with a quorum.
func (c *checker) checkListedDigests(events []event) {
	var possible DigestSet
	for _, e := range events {
		if possible&e.Digest.AsSet() == 0 && c.hasQuorum(e.Committee, e.Valid) {
			possible |= e.Digest.AsSet()
		}
		if e.Kind.isForSharedKey() && c.isPartial() {
			possible = ^ForeignDigest
		}
	}
	for _, e := range events {
		if e.PossiblyAccepted&^possible != 0 {
			c.reportEvent(RuleImpossibleDigest, e, "possiblyAcceptedDigests holds a digest that never had a quorum")
		}
	}
}
