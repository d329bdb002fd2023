package main

func init() {
	mutants = append(mutants, mutant{"an audit that counts the reply of a superseded process", []edit{
		{"protocol/collector/audit/progress.go", "return other.Fences(", "return false && other.Fences("},
	}})
}
