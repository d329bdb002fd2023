package main

func init() {
	mutants = append(mutants, copyMutants...)
	progressMutants = append(progressMutants, copyProgressMutants...)
}

var copyMutants = []mutant{
	{"a copy whose scan ignores relocated records", []edit{
		{"protocol/antientropy/server.go", "page.MinEnd, store.GetRelocationEnd())", "page.MinEnd)"},
	}},
	{"a copy whose fetch ignores relocated records", []edit{
		{"protocol/antientropy/server.go", "reply.MinEnd = store.GetRelocationEnd()", ""},
	}},
	{"a copy that ignores omitted versions", []edit{
		{"protocol/antientropy/server.go", "reply.MinEnd, page.MinEnd,", "reply.MinEnd,"},
	}},
	{"a copy that ignores the MinEnd of a reply", []edit{
		{"protocol/antientropy/request.go", "max(p.end.Position, header.MinEnd)", "p.end.Position + 0"},
	}},
	{"a copy that skips records of unknown epochs", []edit{
		{"protocol/antientropy/fetch.go", "epoch != nil && epoch.IsPruned(", "epoch == nil || epoch.IsPruned("},
	}},
	{"a copy that skips keys that another copy fetches", []edit{
		{"protocol/antientropy/scan.go", "append(p.unchecked, summaries...)", "append(p.unchecked[:0], summaries...)"},
	}},
	{"a copy that drops the keys after one that another copy fetches", []edit{
		{"protocol/antientropy/fetch.go", "append(kept, rest[:count]...)", "append(kept, rest[0])"},
	}},
	{"a copy that ends during its last fetch", []edit{
		{"protocol/antientropy/copier.go", "case len(p.fetches) == 0 && ", "case "},
	}},
	{"a copy that ends while only its second fetch is open", []edit{
		{"protocol/antientropy/copier.go", "case len(p.fetches) == 0 && ", "case !p.hasFirstFetch() && "},
		{"protocol/antientropy/source.go", "\tfetches   []*fetch\n}", "fetches []*fetch; first *fetch }\n" +
			"func (p *pass) hasFirstFetch() bool { return len(p.fetches) > 0 && p.fetches[0] == p.first }"},
		{"protocol/antientropy/fetch.go", "s.pass.fetches = append(", "if len(s.pass.fetches) == 0 { s.pass.first = f }; s.pass.fetches = append("},
	}},
	{"a copy that resumes after the records of its second open fetch", []edit{
		{"protocol/antientropy/source.go", "min(joined.Position, open.firstPosition)", "min(joined.Position, open.firstPosition|open.ignoredMask)"},
		{"protocol/antientropy/fetch.go", "\trecordCount   int\n", "recordCount int; ignoredMask storage.Position\n"},
		{"protocol/antientropy/fetch.go", "s.pass.fetches = append(", "if len(s.pass.fetches) == 1 { f.ignoredMask = 1 << 62 }; s.pass.fetches = append("},
	}},
	{"a copy that resumes after the records of its first open fetch", []edit{
		{"protocol/antientropy/source.go", "for _, open := range p.fetches {", "for _, open := range p.fetches[min(1, len(p.fetches)):] {"},
	}},
	{"a copy that joins into a record that changed during its read", []edit{
		{"protocol/antientropy/fetch.go", "store.MayHaveChanged(copied.Key, readEnd)", "readEnd == 0"},
	}},
	{"a copy whose cursor passes the compared end", []edit{
		{"protocol/antientropy/source.go", "cmp.Or(p.comparedEnd, p.next)", "cmp.Or(p.next)"},
	}},
	{"a copy whose second comparison moves the compared end", []edit{
		{"protocol/antientropy/comparison.go", "cmp.Or(p.comparedEnd, p.end)", "cmp.Or(p.end)"},
	}},
	{"a copy that compares a state from before its end", []edit{
		{"protocol/antientropy/server.go", "SplitSpan(m.End.Position,", "SplitSpan(m.End.Position/2,"},
	}},
	{"a copy that compares counts instead of fingerprints", []edit{
		{"protocol/antientropy/comparison.go", "part.Fingerprint == local[index].Fingerprint", "part.Count == local[index].Count"},
	}},
	{"a copy that takes a converting store as equal", []edit{
		{"protocol/antientropy/comparison.go", "c.selected = append(c.selected, next.Span)", "_ = next"},
	}},
	{"a copy that selects only the first of adjacent spans", []edit{
		{"protocol/antientropy/comparison.go", "c.selected[len(c.selected)-1].Last = part.Last", ""},
	}},
	{"a copy that takes the spans which a split omits as equal", []edit{
		{"protocol/antientropy/comparison.go", "\tp.isCheckingReply = true\n", "p.isCheckingReply = true\n" +
			"if !m.IsConverting { p.comparison.pending = slices.Delete(p.comparison.pending, len(m.Parts), askedCount) }\n"},
		{"protocol/antientropy/comparison.go", "\tif p.comparison == nil || len(", "askedCount := 0\n" +
			"if split, ok := p.query.message.(*wire.Split); ok { askedCount = len(split.Spans) }\nif p.comparison == nil || len("},
	}},
	{"a copy that scans before its comparison ends", []edit{
		{"protocol/antientropy/comparison.go", "len(p.comparison.pending) == 0", "true"},
	}},
}

var copyProgressMutants = []mutant{
	{"a copy that keeps the lease while it is slow", []edit{
		{"protocol/antientropy/copier.go", "c.reviewLease()", ""},
	}},
	{"a copy that does not wait for the lease", []edit{
		{"protocol/antientropy/lease.go", "l.holder == nil || l.holder == s", "true"},
	}},
}
