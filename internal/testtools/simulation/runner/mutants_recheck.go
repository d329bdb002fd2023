package main

func init() {
	mutants = append(mutants, mutant{"an owner that records no re-check", []edit{
		{"protocol/replica/recheck.go", "return stored.JoinRecheck(uint64(interval.end.UnixMilli()))", "return false"},
	}})
	progressMutants = append(progressMutants, mutant{"a fingerprint that omits the time of a re-check", []edit{
		{"model/record/record.go", "if r.RecheckUnixMilli != 0 {", "if false {"},
	}})
}
