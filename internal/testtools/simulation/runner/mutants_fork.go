package main

func init() {
	progressMutants = append(progressMutants, mutant{"fork: owners that set an abandoned log aside one at a time", []edit{
		{"protocol/registrylog/fork/fork.go", "if fork.RestoreID > 0 {", "if false {"},
	}})
}
