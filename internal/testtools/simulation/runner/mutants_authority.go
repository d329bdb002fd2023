package main

func init() {
	mutants = append(mutants,
		mutant{"a rotation that restore orders ignore", []edit{
			{"protocol/recovery/restore.go", "r.log.Members.GetAuthorityChain()", "nil"},
		}},
		mutant{"a rotation that only the log enforces", []edit{
			{"protocol/membership/authority.go", "len(logged) > len(v.addressBook.chain)", "true"},
		}},
		mutant{"a rotation that only the address book enforces", []edit{
			{"protocol/membership/authority.go", "len(logged) > len(v.addressBook.chain)", "len(logged) < 0"},
		}},
		mutant{"a rotation that a waiting update ignores", []edit{
			{"protocol/registrylog/requests.go", "chain.CheckExtends(l.Members.GetAuthorityChain())", "chain.CheckExtends(nil)"},
		}},
		mutant{"a rotation that an address book version outranks", []edit{
			{"model/topology/generation.go", "book.Version >= end", "false"},
		}},
	)
}
