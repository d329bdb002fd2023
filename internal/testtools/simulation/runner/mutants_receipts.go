package main

func init() {
	mutants = append(mutants,
		mutant{"a signed vote that does not wait for the disk", []edit{
			{"protocol/coordinator/attest.go", "unsignedVote{unsynced, attested,", "unsignedVote{unsyncedVote{o, o.attempt.id, 0}, attested,"},
		}},
		mutant{"a receipt with unverified signatures", []edit{
			{"protocol/collector/receipt.go", "if check.err == nil {", "if true {"},
		}},
		mutant{"a receipt whose votes sign different acceptances", []edit{
			{"protocol/collector/receipt.go", "attestation.IsSameAcceptance(&a.Acceptance, &b.Acceptance) && ", ""},
		}},
	)
}
