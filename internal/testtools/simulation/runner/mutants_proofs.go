package main

func init() {
	mutants = append(mutants,
		mutant{"proofs that are kept in memory only", []edit{
			{"protocol/proofpool/pool.go", "p.host.Put(p.getNextProofKey(), 0, proof)", ""},
		}},
		mutant{"a vote that precedes the archive", []edit{
			{"protocol/paxos/acceptor.go", "isPhase2 && state.Promised == m.Ballot", "false"},
		}},
		mutant{"a recovery that ignores unlogged proofs", []edit{
			{"protocol/recovery/proofpages.go", "p.proofs.ListUnloggedProofs()", "nil"},
		}},
		mutant{"an owner that ignores its own unlogged proofs", []edit{
			{"protocol/replica/merge.go", "unlogged := r.log.Proofs.GetUnlogged(epoch)", "unlogged := m.Unlogged"},
		}},
	)
}
