package main

func init() {
	progressMutants = append(progressMutants, mutant{"a client that asks only recent verifiers for moved owners", []edit{
		{"protocol/collector/lookup.go", "c.startRefresh(true, true, c.chooseOtherLink)", "c.startRefresh(true, true, c.chooseRefreshLinks)"},
	}})
}
