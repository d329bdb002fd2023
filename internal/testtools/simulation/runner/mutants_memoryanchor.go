package main

func init() {
	const memoryAnchor, disk = "protocol/recovery/memoryanchor.go", "protocol/recovery/disk.go"
	mutants = append(mutants,
		mutant{"memory anchor: of an unvouched disk", []edit{{memoryAnchor, "!d.isVouched || ", ""}}},
		mutant{"memory anchor: outlasts a pause", []edit{{disk, " && disk.disruptionMarker == memory.disruptionMarker", ""}}},
		mutant{"memory anchor: a shorter log matches", []edit{{memoryAnchor, " && end >= a.durableEnd", ""}}},
		mutant{"memory anchor: another process's incarnation matches", []edit{{memoryAnchor, "slices.Contains(a.incarnations, latest)", "len(a.incarnations) > 0 && latest != 0"}}},
	)
	progressMutants = append(progressMutants,
		mutant{"memory anchor: a reopened store needs a statement", []edit{{memoryAnchor, "!d.isVouched || ", "true || "}}},
	)
}
