package main

func init() {
	mutants = append(mutants, mutant{"an unverified link's address book that displaces a running node", []edit{
		{"protocol/verifier.go", "v.Log.Members.ObserveSender(from.Node)", ""},
	}})
}
