package main

func init() {
	mutants = append(mutants, mutant{"a recovery from peers that were resumed too", []edit{
		{"protocol/replica/peerset.go", "resumed := r.getResumedPeers()", "resumed := r.getResumedPeers() & 0"},
	}})
}
