package main

func init() {
	mutants = append(mutants,
		mutant{"result: a seal that one owner has", []edit{
			{"protocol/voter/vote.go", "o.needsSealConfirmation(merged.Decision)", "false"},
		}},
		mutant{"result: a confirmed seal without the other owners' marks", []edit{
			{"protocol/voter/vote.go", "o.seal.AppendMarks(merged.Marks)", "merged.Marks[:len(merged.Marks):len(merged.Marks)]"},
		}},
		mutant{"result: a mark for a certificate that conflicts", []edit{
			{"protocol/replica/records/merge.go", "\tif result.IsEndorsed {", "\tif result.IsEndorsed || stored.GetConflicting() != 0 && !epoch.IsSealed(s.Round) && s.Statements.Members.Count() >= epoch.Threshold {"},
		}},
		mutant{"result: a refusal on an unverified conflict", []edit{
			{"protocol/intake/signers.go", "!i.log.HasVerifiedProof(signer)", "false"},
		}},
		mutant{"result: a forged endorsement that agrees with any honest vote", []edit{
			{"protocol/collector/tally/tally.go", "\tisSplitView :=", "\tif (a.EpochCount == 0) != (b.EpochCount == 0) {\nreturn true\n}\nisSplitView :="},
		}},
		mutant{"result: an alarm that a later audit clears", []edit{
			{"protocol/collector/audit.go", "a.group.audit.RecordFailure(&a.audit)", ""},
		}},
		mutant{"result: an alarm that a coordinator bypasses", []edit{
			{"protocol/collector/attempt.go", " || g.audit.IsRolledBack()", ""},
		}},
		mutant{"result: a re-check before the audit", []edit{
			{"protocol/collector/voting.go", "a.needsRecheckAudit(slot, link)", "false"},
		}},
		mutant{"result: a new deadline after a failed coordinator", []edit{
			{"protocol/collector/coordinated.go", "c.startVoting(a)",
				"a.deadline = c.limitToAttempt(a.call.Deadline); c.clock.SetTimer(&a.call.timer, a.deadline); c.startVoting(a)"},
		}},
	)
}
