package main

func init() {
	mutants = append(mutants, mutant{"a request for a restore without a majority of stale disks", []edit{
		{"protocol/replica/recovery/status.go", " && stale.Count() >= h.GetLayout().Majority()", ""},
	}})
}
