package main

func init() {
	const earlyReports = "protocol/recovery/earlyreports.go"
	mutants = append(mutants,
		mutant{"early reports: none", []edit{{"protocol/recovery/reports.go", "isEarly := r.IsVotingEarly() &&", "isEarly := false &&"}}},
		mutant{"early reports: any position of a started incarnation is covered", []edit{{earlyReports, "p.Position = end", "p.Position = 1 << 62"}}},
	)
	progressMutants = append(progressMutants,
		mutant{"early reports: a restart loses them", []edit{{earlyReports, "p.Incarnation > lastActive && p.Position == 0", "false"}}},
		mutant{"early reports: an activation forgets them", []edit{{"protocol/recovery/incarnation.go", "history.Base.Join(history.EarlyEnd)", "history.Base"}}},
	)
}
