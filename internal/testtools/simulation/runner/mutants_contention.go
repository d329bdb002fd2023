package main

func init() {
	progressMutants = append(progressMutants,
		mutant{"contention: a fixed takeover delay", []edit{
			{"protocol/paxos/contention.go", "min(step, maxTakeoverStep)", "takeoverStep"},
		}},
		mutant{"contention: a majority read that waits for every accepted value", []edit{
			{"protocol/registrylog/sync.go", "s.request != nil && s.tally", "s.request != nil && s.uncounted[0] == nil && s.tally"},
		}},
	)
}
