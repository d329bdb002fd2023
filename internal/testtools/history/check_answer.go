package history

func (c *checker) hasQuorum(committee uint32, members Members) bool {
	return c.relations[committee].computeWeight(members) >= c.Committees[committee].Threshold
}

// checkVerdict recomputes a decided answer from the certificate and from the
// evidence that the answer itself cites. Other rules check that evidence.
func (c *checker) checkVerdict(e event) {
	related, threshold := c.relations[e.Committee], c.Committees[e.Committee].Threshold
	eligible := e.Valid &^ e.getAccused()
	weight := related.computeWeight(eligible)
	switch {
	case e.IsAccepted() && weight < threshold:
		c.reportEvent(RuleFalseAcceptance, e, "eligible members %s weigh %d, below the threshold of %d", eligible, weight, threshold)
	case e.IsRefused() && !e.isSealed() && weight >= threshold:
		c.reportEvent(RuleFalseRefusal, e, "eligible members %s weigh %d, and the threshold is %d", eligible, weight, threshold)
	case int(e.Weight) != weight || int(e.Threshold) != threshold:
		c.reportEvent(RuleSameVerdict, e, "weight is %d of %d, expected %d of %d", e.Weight, e.Threshold, weight, threshold)
	case e.getEligible() != eligible || e.InvalidSignature != e.Forged&^e.getAccused():
		c.reportEvent(RuleSameVerdict, e, "members %s are eligible and %s invalid, expected %s and %s",
			e.getEligible(), e.InvalidSignature, eligible, e.Forged&^e.getAccused())
	case e.Counted.Count() != weight || related.computeWeight(e.Counted) != weight:
		c.reportEvent(RuleSameVerdict, e, "members %s are counted, expected %d independent members", e.Counted, weight)
	}
}

// checkQuarantine checks that a decided answer excludes every signer whose
// evidence or revocation had been shown as stored when the request started.
func (c *checker) checkQuarantine(e event) {
	for index := range e.getEligible().All() {
		signer := c.Committees[e.Committee].Members[index]
		if !c.isAnyBefore(c.storedSince[signer], e.getStart()) && !c.isAnyBefore(c.revokedSince[signer], e.getStart()) {
			continue
		}
		rule := RuleSameVerdict
		if e.IsAccepted() {
			rule = RuleQuarantine
		}
		c.reportEvent(rule, e, "member %d (%q) is eligible, but an earlier response showed its evidence or revocation as stored",
			index, c.Lineage[signer].ID)
	}
}

// checkMajority checks that no request was accepted entirely within an outage.
func (c *checker) checkMajority(e event) {
	if !e.IsAccepted() {
		return
	}
	history := c.histories[e.source]
	for _, outage := range history.Outages {
		if outage.CoversStart(e.Operation) && e.End < outage.End {
			c.reportEvent(RuleMajority, e, "no majority of the group was reachable from %v to %v",
				outage.Start-history.TimedStart, outage.End-history.TimedStart)
			return
		}
	}
}
