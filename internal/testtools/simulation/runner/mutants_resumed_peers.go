package main

func init() {
	mutants = append(mutants, mutant{"a recovery from peers that were resumed too", []edit{
		{"protocol/replica/recovery/replies.go", "resumed := a.reservations.GetResumed()", "resumed := a.reservations.GetResumed() & 0"},
	}})
}
