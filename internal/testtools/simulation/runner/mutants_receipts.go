package main

func init() {
	mutants = append(mutants,
		mutant{"a signed vote that does not wait for the disk", []edit{
			{"protocol/voter/attest.go", "unsignedVote{unsynced, attested,", "unsignedVote{unsyncedVote{o, o.GetGeneration(), 0}, attested,"},
		}},
		mutant{"a receipt with unverified signatures", []edit{
			{"protocol/collector/receipt.go", "if check.err == nil {", "if true {"},
		}},
		mutant{"a receipt whose votes sign different acceptances", []edit{
			{"protocol/collector/tally/tally.go", "attestation.IsSameAcceptance(&a.Acceptance, &b.Acceptance) && ", ""},
		}},
		mutant{"signed votes that name no request", []edit{
			{"protocol/voter/attest.go", "RequestID: uint64(o.id)", "RequestID: 0"},
		}},
		mutant{"an isolated owner that signs as a connected one", []edit{
			{"protocol/voter/contact.go", "recentCount < h.GetLayout().BlockingCount()", "recentCount < 1"},
		}},
	)
}
