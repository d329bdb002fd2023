package main

func init() {
	const (
		refill   = "protocol/replica/refill.go"
		importer = "protocol/replica/importer.go"
		exporter = "protocol/replica/exporter.go"
		server   = "protocol/replica/server.go"
		copier   = "protocol/replica/copier.go"
	)
	mutants = append(mutants,
		mutant{"refill: skipped by a peer that does not cover its export", []edit{{server, "slices.Contains(skipped, wire.ExportID(summary.Key.Round))", "!slices.Contains(skipped, 0)"}}},
		mutant{"refill: a skipped batch hides the next records", []edit{{server, "min(end, to), batchGapStepCount", "min(max(from, end), to), batchGapStepCount"}}},
		mutant{"refill: an import replaces an early vote", []edit{{"protocol/replica/recordstore.go", "s.writtenKeys.addKey(key)", ""}}},
		mutant{"refill: a restart forgets the early votes", []edit{{importer, "i.ownKeys.addFilter(scanned)", ""}}},
		mutant{"refill: a range without its horizon", []edit{{exporter, " || !e.cursors.hasServed(slot, m.Horizon)", ""}}},
		mutant{"refill: a scan without its horizon", []edit{{server, "!s.cursors.hasServed(slot, m.Horizon)", "false"}}},
		mutant{"refill: a horizon without relocations", []edit{{exporter, "horizon.Position = max(horizon.Position, e.host.Store.GetRelocationEnd())", ""}}},
		mutant{"refill: only the source is copied", []edit{{refill, "scan.From, scan.Reader = s.export.Copied[slot], uint8(s.slot)", "scan.From = wire.Cursor{Boot: 1}\ns.copier.cursors.copied[slot] = scan.To\nscan.Limit = 0"}}},
		mutant{"refill: an import drops void marks", []edit{{"protocol/replica/joiner.go", "len(source.VoidMarks) == 0 ||", "true ||"}}},
		mutant{"refill: one reply covers an export", []edit{{copier, "s.covered = s.covered.intersect(header.Covered)", ""}}},
		mutant{"refill: coverage outlasts a salvage", []edit{{"protocol/replica/replica.go", "r.copier.forgetCoverage()", ""}}},
		mutant{"refill: an inherited cursor counts as the sender's", []edit{{server, "int(m.Reader)", "slot"}}},
	)
	progressMutants = append(progressMutants,
		mutant{"refill: no cursor is inherited", []edit{{refill, "case s.isCovered() && ", "case false && "}}},
		mutant{"refill: a copy passes on no coverage", []edit{{copier, "c.addCovered(s.covered...)", ""}}},
		mutant{"refill: an endless wait for the source", []edit{{refill, `s.abandonRefill("the source does not answer")`, ""}}},
	)
}
