package main

func init() {
	progressMutants = append(progressMutants, mutant{"a client that asks only recent verifiers for moved owners", []edit{
		{"protocol/collector/lookup/resolver.go", "chooseLinksAfterFailure(failed)", "chooseRefreshLinks()"},
	}}, mutant{"a client that asks no recent verifier for retired owners", []edit{
		{"protocol/collector/lookup/choose.go", "min(1, len(recent)), len(recent))", "0, len(recent))"},
	}}, mutant{"a client that asks only the failed group for its owners", []edit{
		{"protocol/collector/lookup/choose.go", "len(others) > 0", "false"},
	}})
}
