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
		mutant{"statements: a list that is not compared with a new record", []edit{
			{"protocol/statements/sequence.go", "l.sequences.uncompared.ReplaceOrInsert(s.entry)", ""},
		}},
		mutant{"statements: a new entry that is not compared with the record", []edit{
			{"protocol/statements/sequence.go", "i.uncompared.ReplaceOrInsert(e)", ""},
		}},
		mutant{"statements: an answer that does not wait for an outsider's evidence", []edit{
			{"protocol/coordinator/decide.go", "o.signatures.MemberIndexes[position] < 0 &&", "false &&"},
		}},
		mutant{"statements: a merge reply without the proofs from the list", []edit{
			{"protocol/replica/merge.go", "r.addUnrecordedProofs(m, reply)", ""},
		}},
		mutant{"void: a dispute on a seal that an interrupted recovery has copied", []edit{
			{"protocol/replica/undolog.go", "StartTracking(seals...)", "StartTracking(seals[:0]...)"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"statements: no anti-entropy", []edit{
			{"protocol/replica/replica.go", "r.statementSyncer.announceIfDue()", ""},
		}},
		mutant{"statements: a cursor that outlasts the peer's restart", []edit{
			{"protocol/replica/statementsync.go", "wire.StatementPull{Boot: m.Boot,", "wire.StatementPull{Boot: m.Boot, After: p.request.After,"},
		}},
		mutant{"void: an interrupted recovery that forgets what it has overwritten", []edit{
			{"protocol/replica/undolog.go", "!isLogChanged && len(undo.unsaved) == 0", "true"},
		}},
	)
}
