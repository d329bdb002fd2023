package main

func init() {
	mutants = append(mutants,
		mutant{"proofs that are kept in memory only", []edit{
			{"protocol/registrylog/proofs.go", "l.host.Put(l.getNextProofKey(), 0, proof)", ""},
		}},
		mutant{"a vote that precedes the archive", []edit{
			{"protocol/registrylog/acceptor.go", "isPhase2 && state.Promised == m.Ballot", "false"},
		}},
		mutant{"a recovery that ignores unlogged proofs", []edit{
			{"protocol/recovery/proofpages.go", "r.log.ListUnloggedProofs()", "nil"},
		}},
		mutant{"an owner that ignores its own unlogged proofs", []edit{
			{"protocol/replica/merge.go", "unlogged := r.log.GetUnlogged(epoch)", "unlogged := m.Unlogged"},
		}},
	)
}
