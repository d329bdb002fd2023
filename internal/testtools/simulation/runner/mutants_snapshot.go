package main

func init() {
	progressMutants = append(progressMutants,
		mutant{"snapshot: a scan beyond the log's end is ignored", []edit{{"protocol/replica/server.go", "m.To.Boot == s.cursors.boot && m.To.Position > end", "false"}}},
	)
	mutants = append(mutants,
		mutant{"registry snapshot: used after a salvage", []edit{
			{"protocol/registrylog/snapshot.go", "h.Store.GetOrigin() == storage.OriginSalvaged", "false"},
		}},
		mutant{"registry snapshot: used at the second start after a salvage", []edit{
			{"protocol/registrylog/entries.go", "e.host.PutUnreported(snapshotHeaderKey, 0, new(SnapshotHeader))", ""},
		}},
		mutant{"registry snapshot: used without its digest", []edit{
			{"protocol/registrylog/snapshot.go", "digest != header.Digest", "len(data) == 0"},
		}},
		mutant{"registry snapshot: used without its last entry", []edit{
			{"protocol/registrylog/snapshot.go", "if !e.host.Load(getEntryKey(lastIndex), &entry) || state", "if e.host.Load(getEntryKey(lastIndex), &entry) && state"},
		}},
		mutant{"registry snapshot: without evidence", []edit{
			{"model/registry/snapshot.go", "setMapEntry(&t.evidenceBySigner, logged.PublicKey, logged)", ""},
		}},
		mutant{"registry snapshot: without pending barriers", []edit{
			{"model/registry/snapshot.go", "codePointers(c, &s.Barriers.pending, func(barrier *pendingBarrier) { s.Barriers.codeBarrier(barrier, &s.Signers, c) })", ""},
		}},
		mutant{"registry snapshot: without the signers' committees", []edit{
			{"model/registry/snapshot.go", "s.Epochs.memberships.rebuild(&s.Epochs)", ""},
		}},
		mutant{"registry snapshot: without compacted epochs", []edit{
			{"model/registry/snapshot_table.go", "committee.compacted.Code(c)", ""},
		}},
		mutant{"compaction: the epoch is not sealed", []edit{
			{"model/registry/view.go", "current := compactedClosure", "current := closure{}"},
		}},
		mutant{"compaction: an owner's reply does not depend on the prune", []edit{
			{"protocol/replica/merge.go", "reply.Dependency = h.DependOn(epoch.Version)", "reply.Dependency = h.DependOn(epoch.Version * uint64(min(len(epoch.Members), 1)))"},
		}},
		mutant{"compaction: a cached epoch does not follow the log", []edit{
			{"model/registry/state.go", "s.refreshStaleViews()", ""},
		}},
	)
	progressMutants = append(progressMutants, mutant{"compaction: the epoch is forgotten", []edit{
		{"model/registry/table.go", "committee.compacted.add(row.number, row.definition)", ""},
	}})
}
