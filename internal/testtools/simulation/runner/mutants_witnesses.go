package main

func init() {
	const unverified = "protocol/recovery/unverified.go"
	mutants = append(mutants,
		mutant{"witnesses: a restart loses the reports", []edit{{"protocol/recovery/reports.go", "r.reports.AddInherited(m.Observations)", ""}}},
		mutant{"witnesses: an unlisted one refutes no declaration", []edit{{unverified, "trust == quorum.Trusted && !r.disk.IsNew()", "false"}}},
		mutant{"witnesses: a refuted owner recovers from its peers", []edit{{unverified, "return a.wasTrusted &&", "return false &&"}}},
	)
}
