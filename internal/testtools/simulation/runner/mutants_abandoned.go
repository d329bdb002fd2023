package main

func init() {
	mutants = append(mutants,
		mutant{"abandoned: an entry replayed after another predecessor", []edit{
			{"protocol/registrylog/entries.go", "(entry.isLinked() || previous.isLinked())", "!entry.isLinked() && previous.isLinked()"},
		}},
		mutant{"abandoned: an entry of format 1 replayed after one of format 2", []edit{
			{"protocol/registrylog/entries.go", " || previous.isLinked()", ""},
		}},
		mutant{"abandoned: entries behind a filled gap stay on the disk", []edit{
			{"protocol/registrylog/successor.go", "h.Put(key, 0, &erasedEntry)", ""},
		}},
		mutant{"abandoned: a log that was set aside is pulled again", []edit{
			{"protocol/registrylog/pull.go", " || l.lacksRequiredRestore(m)", ""},
		}},
		mutant{"abandoned: placements that outlive their entry", []edit{
			{"protocol/registrylog/placements.go", "\te.unsavedPlacements = append(", "\tif len(record.placements) == 0 { return }\ne.unsavedPlacements = append("},
		}},
		mutant{"abandoned: orphans that a restart forgets", []edit{
			{"protocol/registrylog/salvage.go", "e.host.Put(orphansKey, 0, s)", ""},
		}},
		mutant{"abandoned: orphans copied to peers", []edit{
			{"protocol/replica/copier.go", "if c.host.Err() == nil && !c.skipOrphan(slot, stored.Key)",
				"if c.host.FindEpoch(stored.Key) == nil { c.host.Put(stored.Key, copied.ComputeFingerprint(&c.records.fingerprintKey), &copied) } else"},
		}},
		mutant{"abandoned: orphans copied to a peer with a longer log", []edit{
			{"protocol/replica/copier.go", " || c.hasUncheckedRecords(m)", ""},
		}},
		mutant{"abandoned: cursors that stay beyond skipped orphans", []edit{
			{"protocol/replica/copier.go", "c.rewindForOrphans()", ""},
		}},
		mutant{"abandoned: a restart forgets skipped orphans", []edit{
			{"protocol/replica/replica.go", "h.Load(skippedOrphansKey, &r.copier.skippedOrphans)", ""},
		}},
		mutant{"abandoned: proofs behind damage are dropped", []edit{
			{"protocol/registrylog/salvage.go", "e.proofs.AdoptProofs(s.proofs)", ""},
		}},
		mutant{"abandoned: entries from any node during a restore", []edit{
			{"protocol/registrylog/restore.go", "case !l.host.IsRestorePending() ||", "case true ||"},
		}},
		mutant{"abandoned: a store that is set aside loses its proofs", []edit{
			{"protocol/registrylog/log.go", "l.Proofs.AdoptProofs(inherited)", ""},
		}},
	)
	progressMutants = append(progressMutants, mutant{"abandoned: an entry of format 1 replayed after a later restore", []edit{
		{"protocol/registrylog/successor.go", "return isOlder", "return isOlder && false"},
	}})
}
