package main

func init() {
	const peerSet, acceptor = "protocol/recovery/peerset.go", "protocol/recovery/acceptor.go"
	mutants = append(mutants,
		mutant{"cold start: new disks count without every owner", []edit{{peerSet, "!hasAll && r.isOwnerNew(slot)", "!hasAll && slot == r.host.Slot && r.isOwnerNew(slot)"}}},
		mutant{"cold start: an upgrade ignores the stored reports", []edit{{"protocol/recovery/recovery.go", "r.loadEarlierReports()", ""}}},
		mutant{"cold start: an unvouched disk keeps its accepted value", []edit{{acceptor, "== quorum.Trusted || isConfirmed", "== quorum.Trusted || isConfirmed || true"}}},
		mutant{"cold start: the accepted value of an unvouched peer counts", []edit{
			{acceptor, "r.judgeOwner(slot) == quorum.Trusted", "!r.judgeOwner(slot).IsKnownStale()"},
		}},
		mutant{"cold start: an owner counts without its accepted value", []edit{{peerSet, "&& r.hasAcceptedValue(slot):", "&& false:"}}},
	)
}
