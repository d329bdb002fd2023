package main

func init() {
	progressMutants = append(progressMutants, mutant{"a client that asks only recent verifiers for moved owners", []edit{
		{"protocol/collector/lookup/lookup.go", "r.startRefresh(true, true, r.chooseOtherLink)", "r.startRefresh(true, true, r.chooseRefreshLinks)"},
	}})
}
