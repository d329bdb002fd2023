package main

func init() {
	mutants = append(mutants,
		mutant{"a group size taken from the configuration", []edit{
			{"protocol/collector/directory/groupsize.go", "return int(s.confirmed.Load())", "return cmp.Or(s.configured, int(s.confirmed.Load()))"},
			{"protocol/collector/directory/groupsize.go", "case replicas != cmp.Or(s.configured, replicas):", "case false:"},
		}},
		mutant{"a reported group size that outranks the certified one", []edit{
			{"protocol/collector/directory/groupsize.go", "s.isCertified = true", "s.isCertified = false"},
		}},
		mutant{"unconfirmed votes for a client with an unchecked group size", []edit{
			{"protocol/voter/confirm.go", "if node <= assumed.Owner(", "if node < assumed.Owner("},
		}},
	)
}
