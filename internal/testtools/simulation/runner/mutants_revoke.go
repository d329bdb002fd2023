package main

func init() {
	mutants = append(mutants,
		mutant{"revoked signer: no barrier", []edit{
			{"model/registry/revoke.go", "s.addAffectedSigners(barrier, &selection)",
				"ignored := new(pendingBarrier)\ns.addAffectedSigners(ignored, &selection)"},
		}},
		mutant{"revoked signer: counted until the marker arrives", []edit{
			{"model/verdict/verdict.go", " &^ facts.Epoch.RevocationPending", ""},
			{"model/registry/epoch.go", "return e.Revoked | e.RevocationPending", "return e.Revoked"},
		}},
		mutant{"revoked signer: a refusal while the revocation is pending", []edit{
			{"model/verdict/verdict.go", "&^ facts.Epoch.Revoked &^", "&^ facts.Epoch.GetRevokedMembers() &^"},
		}},
		mutant{"revoked signer: reported before the revocation is stored", []edit{
			{"model/verdict/verdict.go", "f.Epoch.Revoked.Has(index)", "f.Epoch.GetRevokedMembers().Has(index)"},
		}},
		mutant{"revoked signer: missing from a snapshot", []edit{
			{"model/registry/snapshot.go", "len(s.revokedSigners) > 0 || ", ""},
		}},
		mutant{"revoked signer: statements that are not recorded", []edit{
			{"protocol/intake/check.go", "= o.Epoch.Accused, true", "= o.Epoch.Accused|o.Epoch.Revoked, true"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"revoked signer: a marker that does not reach cached epochs", []edit{
			{"model/registry/barrier.go", "s.markSignerStale(publicKey)\n", ""},
		}},
	)
}
