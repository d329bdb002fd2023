package main

func init() {
	mutants = append(mutants,
		mutant{"growth: replies to a node that counts five owners", []edit{
			{"protocol/verifier.go", " || wire.HasAddedOwner(encoded) != v.Layout.HasAddedOwner", ""},
		}},
		mutant{"growth: three votes of six owners", []edit{{"protocol/collector/repair.go", " &^ a.getVotesOfLargerGroup()", ""}}},
		mutant{"growth: a forwarder that learns the size only from the owners", []edit{
			{"protocol/voter/directory.go", "filled.GroupSize.ConfirmGrowth()", ""},
		}},
		mutant{"growth: no recovery of the initial owners", []edit{
			{"protocol/recovery/growth.go", "r.needsGrowthRecovery() && !r.run.servesGrowth", "false"},
		}},
	)
}
