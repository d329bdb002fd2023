package main

func init() {
	mutants = append(mutants,
		mutant{"a submitted proof that applies only after its check", []edit{
			{"protocol/proofpool/query.go", " || len(p.unverified) > 0", ""},
		}},
		mutant{"a submitted proof that is not saved", []edit{
			{"protocol/proofpool/pool.go", "p.writeProof(proof)", ""},
		}},
		mutant{"a submitted proof dropped for an unverified one of its signer", []edit{
			{"protocol/proofpool/pool.go", " && last.evidence == *evidence", ""},
		}},
		mutant{"saved proofs trusted at a start", []edit{
			{"protocol/proofpool/pool.go", "\t\tif err == nil {", "\t\tif err == nil || index >= 0 {"},
		}},
		mutant{"a proof check whose failures are ignored", []edit{
			{"protocol/proofpool/check.go", "\t\t\tresults[chunk[index]] = err", "_, _ = index, err"},
		}},
	)
}
