package main

func init() {
	mutants = append(mutants,
		mutant{"precheck: a record that is never authenticated", []edit{
			{"model/record/stored.go", "if s.IsUnverified && !isAuthentic(", "if false && !isAuthentic("},
		}},
		mutant{"precheck: an unverified record that counts as absent", []edit{
			{"model/record/stored.go", "if s.IsUnverified && !isAuthentic(&s.Record.Sets[0])", "if s.IsUnverified"},
		}},
		mutant{"precheck: statements compared without their signatures", []edit{
			{"model/record/stored.go", "if bytes.Equal(s.GetSignature(index), ", "if true || bytes.Equal(s.GetSignature(index), "},
		}},
		mutant{"precheck: a fingerprint without the signatures", []edit{
			{"model/record/stored.go", "s.Record.Sets[0].Signatures...", "0"},
		}},
		mutant{"precheck: a skipped check of a request for a receipt", []edit{
			{"protocol/coordinator/precheck.go", " || o.IncludeReceipt", ""},
		}},
		mutant{"precheck: a skipped check of a refused certificate", []edit{
			{"protocol/coordinator/vote.go", "!o.isVerifiedBy(stored) {", "!o.isVerifiedBy(stored) && !stored.IsEmpty() {"},
		}},
		mutant{"precheck: a second check that keeps the skipped signatures", []edit{
			{"protocol/coordinator/check.go", "o.signatures.Present, o.signatures.Valid = 0, 0", ""},
		}},
		mutant{"precheck: unchecked statements in a verified record", []edit{
			{"protocol/coordinator/vote.go", "!o.isVerifiedBy(stored) {", "false {"},
		}},
		mutant{"precheck: a verified record that vouches for further statements", []edit{
			{"protocol/coordinator/precheck.go", "(&set) == o.statements.Members", "(&set) != 0"},
		}},
		mutant{"precheck: an unverified record that vouches for its statements", []edit{
			{"protocol/coordinator/precheck.go", "return !stored.IsUnverified && ", "return "},
		}},
		mutant{"precheck: a vote on an unauthenticated record", []edit{
			{"protocol/coordinator/vote.go", "c.auditor.Authenticate(o.key, stored, o.statements, o.authenticSet)", "&stored.Record"},
		}},
		mutant{"precheck: a forged record that a worker takes as authentic", []edit{
			{"protocol/coordinator/precheck.go", "if claims[index].IsAuthentic {", "if index >= 0 {"},
		}},
		mutant{"precheck: a merge into an unauthenticated record", []edit{
			{"protocol/replica/merge.go", "r.auditor.Authenticate(m.Key, stored, m.Statements)", "&stored.Record"},
		}},
		mutant{"precheck: a read of an unauthenticated record", []edit{
			{"protocol/replica/recordstore.go", "done(s.auditor.Authenticate(key, stored))", "done(&stored.Record)"},
		}},
		mutant{"precheck: copies joined without authentication", []edit{
			{"protocol/replica/joiner.go", "j.records.authenticateBoth(key, own, copied)", ""},
		}},
		mutant{"precheck: unverified signers as grounds for a dispute", []edit{
			{"protocol/replica/joiner.go", "own.Record.Join(&copied.Record)", "j.disputes.joinAndSaveDisputes(epoch, key, &own.Record, &copied.Record)"},
		}},
		mutant{"precheck: a check for another mesh", []edit{
			{"protocol/voter/voter.go", "m.PrecheckedMesh == v.host.Genesis.Anchor.Mesh", `m.PrecheckedMesh != ""`},
		}},
		mutant{"precheck: no sample", []edit{
			{"protocol/precheck/precheck.go", "IntN(SampleDivisor) == 0", "IntN(SampleDivisor) < 0"},
		}},
		mutant{"precheck: a forger that is trusted again", []edit{
			{"protocol/precheck/precheck.go", "case a.IsForger(client), ", "case "},
			{"protocol/coordinator/precheck.go", " || c.auditor.IsForger(o.Client)", ""},
		}},
		mutant{"precheck: a forger that a restart forgets", []edit{
			{"protocol/precheck/forgers.go", "l.byClient[loaded.client] = loaded", ""},
		}},
		mutant{"precheck: an unverified record that does not count as the highest round", []edit{
			{"protocol/precheck/precheck.go", "return !claims[0].IsAuthentic", "return true"},
		}},
		mutant{"precheck: a forgery that hides the rounds below it", []edit{
			{"protocol/replica/roundbounds.go", "return err == nil", "return false"},
		}},
		mutant{"precheck: an epoch that is dated only once", []edit{
			{"protocol/precheck/precheck.go", "clear(a.datedEpochs)", ""},
		}},
		mutant{"precheck: a verified copy that replaces no unverified record", []edit{
			{"protocol/replica/joiner.go", "isChanged || wasUnverified && ", "isChanged || false && wasUnverified && "},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"precheck: a forged orphan as a sample of its epoch", []edit{
			{"protocol/registrylog/salvage.go", " && !orphan.IsUnverified && ", " && "},
		}},
		mutant{"precheck: a forgery that counts as the highest round", []edit{
			{"protocol/precheck/precheck.go", "return !claims[0].IsAuthentic", "return false"},
		}},
		mutant{"precheck: a sample that is stored as verified", []edit{
			{"protocol/precheck/precheck.go", "== 0:\n\t\treturn Sample", "== 0:\n\t\treturn Verify"},
		}},
	)
}
