package main

func init() {
	const resume = "protocol/replica/rollback/detector.go"
	mutants = append(mutants,
		mutant{"disruption: no check of the marker", []edit{{resume, "marker != d.disruptionMarker", "false"}}},
		mutant{"disruption: a migration that marks the disk as stale", []edit{
			{resume, `h.Fail(fmt.Errorf("%w, or migrated`, `d.stopResumed(fmt.Sprintf("%v, or migrated`},
		}},
	)
}
