package main

func init() {
	const repair = "protocol/replica/repair.go"
	mutants = append(mutants,
		mutant{"repair: any version of a lost record counts", []edit{{repair, " || copied.ComputeFingerprint(&r.fingerprintKey) != lost.Fingerprint", ""}}},
		mutant{"repair: a disk with lost records is not stale", []edit{{repair, "r.state.KnownStale || len(r.repair.lost) > 0", "r.state.KnownStale"}}},
		mutant{"repair: an abandoned repair keeps the cursors", []edit{{repair, "clear(r.state.Cursors[:])", ""}}},
	)
}
