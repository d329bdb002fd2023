package main

func init() {
	mutants = append(mutants,
		mutant{"statements: a recovery that does not wait for them", []edit{
			{"protocol/replica/statements.go", "isRunning: true}", "isComplete: true}"},
		}},
		mutant{"statements: those of unknown keys are dropped", []edit{
			{"protocol/coordinator/unrecorded.go", "unknown |= 1 << position", ""},
		}},
		mutant{"statements: a forged signature replaces an authentic one", []edit{
			{"protocol/statements/table.go", "saved.HeadDigest[:], signature.Signature[:]", "saved.HeadDigest[:]"},
		}},
	)
}
