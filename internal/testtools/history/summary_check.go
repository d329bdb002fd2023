package history

import "time"

// newSummaryChecker returns a checker of the summaries' shared operations. Its population has only their committees.
func newSummaryChecker(summaries []*Summary, clockSkew time.Duration, findings *Findings) *checker {
	var population Population
	var related []relations
	histories, signerCount := make([]*History, len(summaries)), 0
	for source, s := range summaries {
		histories[source] = &History{ShardIndex: s.ShardIndex, ShardCount: s.ShardCount, Origin: s.Origin, TimedStart: s.TimedStart, Operations: s.SharedOperations}
		for _, shared := range s.SharedCommittees {
			for len(related) <= int(shared.Index) {
				population.Committees, related = append(population.Committees, Committee{}), append(related, nil)
			}
			population.Committees[shared.Index], related[shared.Index] = shared.Committee, shared.Relations
			for _, signer := range shared.Members {
				signerCount = max(signerCount, signer+1)
			}
		}
		for _, times := range s.Equivocators {
			signerCount = max(signerCount, times.Signer+1)
		}
	}
	population.Lineage = make([]Declaration, signerCount)
	for _, s := range summaries {
		for _, times := range s.Equivocators {
			population.Lineage[times.Signer].Equivocator = true
		}
	}
	histories[0].Population = population
	operationCount := findings.OperationCount
	c := newChecker(histories, clockSkew, findings)
	c.relations, findings.OperationCount = related, operationCount // The shards have counted the shared operations.
	return c
}

// checkSummaries applies the rules that relate several shards. Each shard has applied the others.
func (c *checker) checkSummaries(summaries []*Summary) {
	c.visitKeys(c.collectEvidence)
	c.visitKeys(c.checkKey)
	for source, s := range summaries {
		for _, times := range s.Equivocators {
			if times.FirstStored != nil {
				c.storedSince[times.Signer] = c.storedSince[times.Signer].add(instant{source, *times.FirstStored})
			}
		}
	}
	for source, s := range summaries {
		for _, times := range s.Equivocators {
			c.checkEquivocatorTimes(source, times)
		}
	}
	c.findings.sortViolations()
}

func (c *checker) checkEquivocatorTimes(source int, times EquivocatorTimes) {
	history := c.histories[source]
	if times.FirstAccused != nil && !c.mayHaveEquivocated(times.Signer, instant{source, *times.FirstAccused}) {
		c.reportViolation(RuleFalseEvidence, "shard %d: an answer at %v accuses the signer at lineage index %d, which had not equivocated",
			history.ShardIndex, *times.FirstAccused-history.TimedStart, times.Signer)
	}
	requireBeforeStored := func(rule Rule, start *time.Duration, description string) {
		if start != nil && c.isAnyBefore(c.storedSince[times.Signer], instant{source, *start}) {
			c.reportViolation(rule, "shard %d: %s the signer at lineage index %d, but started at %v, after a response had shown its evidence as stored",
				history.ShardIndex, description, times.Signer, *start-history.TimedStart)
		}
	}
	requireBeforeStored(RuleQuarantine, times.LastAccepted, "an acceptance counts")
	requireBeforeStored(RuleSameVerdict, times.LastRefused, "a refusal counts")
	requireBeforeStored(RuleLostEvidence, times.LastOmitted, "ListEvidence omits")
}
