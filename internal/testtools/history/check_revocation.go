package history

import (
	"math"
	"slices"
	"time"
)

// Revocation is a command of the authority that revoked a signer. It took effect between Start and End.
type Revocation struct {
	// End is math.MaxInt64 if the command was never confirmed.
	Start, End time.Duration
	Signer     int // index into Population.Lineage
}

// collectRevocations adds the confirmed commands to revokedSince.
func (c *checker) collectRevocations() {
	for source, history := range c.histories {
		for _, revocation := range history.Revocations {
			if revocation.End != math.MaxInt64 {
				c.revokedSince[revocation.Signer] = c.revokedSince[revocation.Signer].add(instant{source, revocation.End})
			}
		}
	}
}

// mayBeRevoked reports whether a command to revoke signer may have started before the end of e.
// If the history does not record commands, any answer that shows the signer as revoked suffices.
func (c *checker) mayBeRevoked(signer int, e event) bool {
	history := c.histories[e.source]
	return !history.RecordsSeals && len(c.revokedSince[signer]) > 0 ||
		slices.ContainsFunc(history.Revocations, func(r Revocation) bool { return r.Signer == signer && r.Start < e.End })
}

// checkPendingRevocations checks that a refusal does not depend on a revocation that is not stored.
func (c *checker) checkPendingRevocations(e event) {
	if !e.IsRefused() || e.isSealed() {
		return
	}
	var pending Members
	for index := range (e.EvidencePending & e.Valid).All() {
		if signer := c.Committees[e.Committee].Members[index]; c.mayBeRevoked(signer, e) && !c.mayHaveEquivocated(signer, e.getEnd()) {
			pending |= 1 << index
		}
	}
	if pending != 0 && c.hasQuorum(e.Committee, e.getEligible()|pending) {
		c.reportEvent(RuleFalseRefusal, e, "the revocations of members %s are pending, expected a hold", pending)
	}
}
