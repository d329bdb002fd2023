package main

func init() {
	mutants = append(mutants,
		mutant{"proofs that are kept in memory only", []edit{
			{"protocol/registrylog/proofpool/saved.go", "s.host.Put(getProofKey(s.count), 0, (*storedProof)(evidence))", ""},
		}},
		mutant{"proofs after a lost one are ignored", []edit{
			{"protocol/registrylog/proofpool/saved.go", "return spaces[0].HighestRound", "return 0"},
		}},
		mutant{"proofs after a lost one are ignored at the second start", []edit{
			{"protocol/registrylog/proofpool/saved.go", "range s.gapFillers {", "range s.gapFillers[:0] {"},
		}},
		mutant{"a recovery that ignores unlogged proofs", []edit{
			{"protocol/replica/recovery/server.go", "s.log.ListUnloggedProofs()", "nil"},
		}},
		mutant{"an owner that ignores its own unlogged proofs", []edit{
			{"protocol/replica/records/merge.go", "s.Unlogged | m.log.GetUnlogged(epoch)", "s.Unlogged"},
			{"protocol/replica/records/server.go", "s.log.GetUnlogged(epoch)&m.Statements.Members&^m.Unlogged", "0"},
		}},
	)
}
