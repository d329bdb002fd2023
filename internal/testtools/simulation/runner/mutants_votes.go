package main

func init() {
	mutants = append(mutants,
		mutant{"votes that agree on the verdict only", []edit{
			{"protocol/collector/tally/tally.go", " && a.Counted == b.Counted", ""},
		}},
		mutant{"no discard rule at the client", []edit{
			{"protocol/collector/tally/tally.go", " && !votes[a].Vector.Fences(b, &votes[b].Vector)", ""},
		}},
		mutant{"no union of the votes' marks", []edit{
			{"protocol/collector/tally/majority.go", "vote.Marks...", "first.Marks..."},
		}},
		mutant{"a verdict on one vote too few", []edit{
			{"protocol/collector/tally/tally.go", "t.getUsableVotes(), t.majority,", "t.getUsableVotes(), max(t.majority-1, 1),"},
		}},
		mutant{"a vote before fsync", []edit{
			{"protocol/voter/vote.go", " && v.unsyncedVotes[count].position <= h.GetDurableEnd()", ""},
		}},
		mutant{"a vote counted for the wrong node", []edit{
			{"protocol/collector/linkpool/link.go", "node != l.Node", "false"},
		}},
		mutant{"an owner that stores a client's unverified conflicts", []edit{
			{"protocol/intake/check.go", "if err == nil {", "if err == nil || index >= 0 {"},
		}},
		mutant{"an owner that stores a client's unverified proofs", []edit{
			{"protocol/intake/check.go", "if err == nil {", "if err == nil || index >= 0 {"},
			{"protocol/voter/vote.go", "proof.Key != o.Certificate.Key", "true"},
			{"protocol/registrylog/proofcheck/checker.go", "\t\t\tresults[chunk[index]] = err", "_, _ = index, err"},
		}},
		mutant{"a small group size believed from one verifier", []edit{
			{"protocol/collector/directory/groupsize.go", "s.claimed < defaultReplicas", "s.claimed < 0"},
		}},
		mutant{"votes that count a signer with a known proof", []edit{
			{"protocol/collector/tally/repair.go", "t.votes[slot].Counted&t.accused == 0", "true"},
		}},
		mutant{"no audit", []edit{
			{"protocol/collector/audit/memory.go", "m.checkpoint.Size > 0", "false"},
		}},
		mutant{"an audit of the registry log only", []edit{
			{"protocol/collector/audit/progress.go", " && p.HasAcceptances()", ""},
		}},
		mutant{"an audit of acceptances only", []edit{
			{"protocol/collector/audit/progress.go", "p.hasCheckpoint && ", ""},
		}},
		mutant{"an audit that ignores restores", []edit{
			{"protocol/collector/audit/memory.go", "restoreID <= m.restoreID", "restoreID >= 0"},
		}},
		mutant{"an audit that ignores prunes", []edit{
			{"protocol/voter/audit.go", "epoch.MayLackHistory(accepted.Key.Round)", "false"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"a repair that waits for unresponsive owners", []edit{
			{"protocol/collector/tally/repair.go", "t.voted.Count() >= t.majority", "awaited == 0 && t.voted != 0"},
		}},
		mutant{"an uncounted vote that fences", []edit{
			{"protocol/collector/tally/repair.go", "t.votes[slot].Counted&t.accused == 0", "t.votes[slot].Counted&t.accused == 0 && !t.isFenced(slot)"},
		}},
		mutant{"a client that believes unverified proofs", []edit{
			{"protocol/collector/tally/repair.go", "proof.Verify() != nil", "false"},
		}},
	)
}
