package main

func init() {
	const peerSet = "protocol/recovery/peerset.go"
	mutants = append(mutants,
		mutant{"cold start: new disks count without every owner", []edit{{peerSet, "!hasAll && r.isOwnerNew(slot)", "!hasAll && slot == r.host.Slot && r.isOwnerNew(slot)"}}},
		mutant{"cold start: an upgrade ignores the stored reports", []edit{{"protocol/recovery/recovery.go", "r.loadEarlierReports()", ""}}},
	)
}
