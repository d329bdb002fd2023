package main

func init() {
	mutants = append(mutants, mutant{"votes counted for another group size", []edit{
		{"protocol/collector/count.go", "vote.Replicas != layout.CountInitialOwners() || ", ""},
	}})
}
