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
		mutant{"void: a dispute on a seal that an interrupted recovery has copied", []edit{
			{"protocol/replica/undolog.go", "StartTracking(seals...)", "StartTracking(seals[:0]...)"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"void: an interrupted recovery that forgets what it has overwritten", []edit{
			{"protocol/replica/undolog.go", "!isLogChanged && len(undo.unsaved) == 0", "true"},
		}},
	)
}
