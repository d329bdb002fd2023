package main

func init() {
	mutants = append(mutants, mutant{"unconfirmed votes for a client with an unchecked group size", []edit{
		{"protocol/voter/confirm.go", "node <= assumed.Owner(", "node < assumed.Owner("},
	}})
}
