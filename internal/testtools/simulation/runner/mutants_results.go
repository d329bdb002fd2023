package main

func init() {
	mutants = append(mutants,
		mutant{"result: a seal that one owner has", []edit{
			{"protocol/coordinator/vote.go", "o.needsSealConfirmation(decision)", "false"},
		}},
		mutant{"result: a confirmed seal without the other owners' marks", []edit{
			{"protocol/coordinator/vote.go", "if o.isSealConfirmed {", "if false {"},
		}},
		mutant{"result: a mark for a certificate that conflicts", []edit{
			{"protocol/replica/merge.go", "\tif reply.Endorsed {", "\tif reply.Endorsed || stored.GetConflicting() != 0 && !epoch.IsSealed(m.Key.Round) && m.Statements.Members.Count() >= epoch.Threshold {"},
		}},
		mutant{"result: a refusal on an unverified conflict", []edit{
			{"protocol/coordinator/decide.go", "!c.log.Proofs.HasVerifiedProof(signer)", "false"},
		}},
		mutant{"result: a forged endorsement that agrees with any honest vote", []edit{
			{"protocol/collector/count.go", "\tisSplitView :=", "\tif (a.EpochCount == 0) != (b.EpochCount == 0) {\nreturn true\n}\nisSplitView :="},
		}},
		mutant{"result: a new deadline after a failed coordinator", []edit{
			{"protocol/collector/coordinated.go", "c.startVoting(a)", "a.deadline = c.limitToAttempt(a.call.Deadline); c.clock.SetTimer(&a.call.timer, a.deadline); c.startVoting(a)"},
		}},
		mutant{"result: a group size taken from the configuration", []edit{
			{"protocol/collector/directory/groupsize.go", "return int(s.confirmed.Load())", "return cmp.Or(s.configured, int(s.confirmed.Load()))"},
			{"protocol/collector/directory/groupsize.go", "case replicas != cmp.Or(s.configured, replicas):", "case false:"},
			{"protocol/collector/count.go", "vote.Replicas != layout.CountInitialOwners() || ", ""},
		}},
		mutant{"result: a reported group size that outranks the certified one", []edit{
			{"protocol/collector/directory/groupsize.go", "s.isCertified = true", "s.isCertified = false"},
		}},
		mutant{"result: signed votes that name no request", []edit{
			{"protocol/coordinator/attest.go", "RequestID: o.AttemptID", "RequestID: 0"},
		}},
		mutant{"result: an owner that signs without a majority", []edit{
			{"protocol/coordinator/confirm.go", "isForReceipt := o.IncludeReceipt", "isForReceipt := false"},
		}},
	)
}
