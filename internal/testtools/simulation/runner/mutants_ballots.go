package main

func init() {
	mutants = append(mutants,
		mutant{"ballots: an acceptor that acknowledges a second value", []edit{
			{"protocol/paxos/acceptor.go", "sha256.Sum256(state.Value)", "sha256.Sum256(m.Value)"},
		}},
		mutant{"ballots: a proposer that takes either of two values", []edit{
			{"protocol/paxos/promises.go", "return s.selectAmongConflicting(layout, valid, highest.Accepted)", "return highest.Value, true"},
		}},
		mutant{"ballots: a recovery that copies either of two values", []edit{
			{"protocol/recovery/acceptor.go", "register.Value = nil", ""},
		}},
		mutant{"silent revert: request IDs that repeat", []edit{
			{"protocol/host/requestid.go", "s.input)), 1)", "s.input[:8])), 1)"},
		}},
	)
}
