package main

func init() {
	mutants = append(mutants,
		mutant{"votes that agree on the verdict only", []edit{
			{"protocol/collector/count.go", " && a.Counted == b.Counted", ""},
		}},
		mutant{"no discard rule at the client", []edit{
			{"protocol/collector/count.go", " && !votes[a].Vector.Fences(b, &votes[b].Vector)", ""},
		}},
		mutant{"no union of the votes' marks", []edit{
			{"protocol/collector/count.go", "vote.Marks...", "first.Marks..."},
		}},
		mutant{"a verdict on one vote too few", []edit{
			{"protocol/collector/count.go", "FindCompatible(usable, majority,", "FindCompatible(usable, max(majority-1, 1),"},
		}},
		mutant{"a vote before fsync", []edit{
			{"protocol/coordinator/vote.go", " && c.unsyncedVotes[count].position <= h.GetDurableEnd()", ""},
		}},
		mutant{"a vote counted for the wrong node", []edit{
			{"protocol/collector/linkpool/link.go", "node != link.Node", "false"},
		}},
		mutant{"an owner that stores a client's unverified conflicts", []edit{
			{"protocol/coordinator/check.go", "if err == nil {", "if err == nil || index >= 0 {"},
		}},
		mutant{"an owner that stores a client's unverified proofs", []edit{
			{"protocol/coordinator/check.go", "if err == nil {", "if err == nil || index >= 0 {"},
			{"protocol/coordinator/vote.go", "proof.Key != o.Certificate.Key", "true"},
			{"protocol/proofpool/check.go", "\t\t\tresults[chunk[index]] = err", "_, _ = index, err"},
		}},
		mutant{"votes that count a signer with a known proof", []edit{
			{"protocol/collector/repair.go", "a.votes[slot].Counted&a.repair.accused == 0", "true"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"a repair that waits for unresponsive owners", []edit{
			{"protocol/collector/repair.go", "a.voted.Count() >= a.group.Layout.Majority()", "a.getAwaited() == 0 && a.voted != 0"},
		}},
		mutant{"an uncounted vote that fences", []edit{
			{"protocol/collector/repair.go", "a.votes[slot].Counted&a.repair.accused == 0", "a.votes[slot].Counted&a.repair.accused == 0 && !a.isFenced(slot)"},
		}},
		mutant{"a client that believes unverified proofs", []edit{
			{"protocol/collector/repair.go", "proof.Verify() != nil", "false"},
		}},
	)
}
