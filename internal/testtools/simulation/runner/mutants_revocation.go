package main

func init() {
	mutants = append(mutants,
		mutant{"messages from a revoked key", []edit{
			{"protocol/revocation.go", "case keys.IsRevoked(key.Generation):", "case false:"},
		}},
		mutant{"messages from an unlisted key", []edit{
			{"protocol/verifier.go", "if v.isUnlisted(from) ||", "if"},
		}},
		mutant{"a revoked node that keeps running", []edit{
			{"protocol/revocation.go", "!keys.IsRevoked(v.key.Generation)", "true"},
		}},
		mutant{"a recovery that ignores revoked keys", []edit{
			{"protocol/recovery/reserve.go", "r.log.Members.GetSignedAddressBook()", "wire.AddressBook{}"},
		}},
		mutant{"a vote that announces no revocation", []edit{
			{"protocol/voter/voter.go", "open.voter.announceRevocations(open.session)", ""},
		}},
		mutant{"a revocation that is confirmed after a rotation's fence", []edit{
			{"protocol/membership/fence.go", "errors.Is(err, authority.ErrSuperseded)", "errors.Is(err, errDivergentBook)"},
		}},
		mutant{"a confirmed revocation that a later book lacks", []edit{
			{"protocol/membership/addressbook.go", "err == nil && len(missing) > 0", "false"},
		}},
		mutant{"a rotation that keeps the superseded key's revocations", []edit{
			{"protocol/membership/keys.go", "version < own.Version && !topology.IsSameGeneration(version, own.Version)", "false"},
		}},
	)
}
