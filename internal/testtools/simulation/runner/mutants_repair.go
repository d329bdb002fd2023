package main

func init() {
	const repair = "protocol/replica/repair.go"
	mutants = append(mutants,
		mutant{"repair: any version of a lost record counts", []edit{{repair, " || copied.ComputeFingerprint(&r.copier.records.fingerprintKey) != lost.Fingerprint", ""}}},
		mutant{"repair: a disk with lost records is not stale", []edit{{"protocol/replica/recovered.go", "return len(r.copier.repair.lost) > 0", "return false"}}},
		mutant{"repair: an abandoned repair keeps the cursors", []edit{{repair, "clear(r.copier.cursors.copied[:])", ""}}},
	)
}
