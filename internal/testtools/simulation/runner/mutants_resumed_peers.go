package main

func init() {
	mutants = append(mutants, mutant{"a recovery from peers that were resumed too", []edit{
		{"protocol/recovery/peerset/set.go", "}) &^ s.GetResumedPeers()", "})"},
	}})
}
