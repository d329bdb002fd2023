package main

func init() {
	mutants = append(mutants,
		mutant{"witnesses: a restart loses the reports", []edit{{"protocol/recovery/reports.go", "r.reports.AddInherited(m.Observations)", ""}}},
	)
}
