package main

func init() {
	const count = "protocol/recovery/peerset/count.go"
	mutants = append(mutants,
		mutant{"a paused owner of five counts itself", []edit{{count, "return s.disk.MayBeSilent()", "return false"}}},
		mutant{"a paused owner of five counts for an empty peer", []edit{{count, "return s.replies[slot].MayBeSilent &&", "return false &&"}}},
		mutant{"a paused owner of five counts after a restart", []edit{{"protocol/recovery/disk.go", "c.Bool(&s.WasPaused)", ""}}},
		mutant{"a reopening of the store ends a pause", []edit{{"protocol/recovery/memoryanchor.go", "wasPaused: d.state.WasPaused", ""}}},
	)
}
