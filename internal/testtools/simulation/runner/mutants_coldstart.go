package main

func init() {
	const acceptor = "protocol/recovery/acceptor.go"
	mutants = append(mutants,
		mutant{"cold start: new disks count without every owner", []edit{
			{"protocol/recovery/peerset/firststart.go", "peers&agreeing != h.GetOtherOwners()", "peers&^agreeing != 0"},
		}},
		mutant{"cold start: an upgrade ignores the stored reports", []edit{{"protocol/recovery/recovery.go", "r.disk.loadEarlierReports(r.reports)", ""}}},
		mutant{"cold start: an unvouched disk keeps its accepted value", []edit{{acceptor, "== quorum.Trusted || isConfirmed", "== quorum.Trusted || isConfirmed || true"}}},
		mutant{"cold start: the accepted value of an unvouched peer counts", []edit{
			{"protocol/recovery/acceptor.go", "trust == quorum.Trusted", "!trust.IsKnownStale()"},
		}},
		mutant{"cold start: an owner counts without its accepted value", []edit{{"protocol/recovery/peerset/count.go", "&& s.hasAcceptedValue(slot):", "&& false:"}}},
	)
}
