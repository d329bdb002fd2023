package storage

import (
	"cmp"
	"slices"
	"sort"
)

// findRun returns the oldest run that ends after position, and its group, or else nil.
func (x runIndex) findRun(position Position) (*runGroup, *run) {
	endsAfter := func(candidate *run) bool { return candidate.end > position }
	index := sort.Search(len(x.groups), func(i int) bool { return endsAfter(x.groups[i].runs[len(x.groups[i].runs)-1]) })
	if index == len(x.groups) {
		return nil, nil
	}
	group := x.groups[index]
	return group, group.runs[slices.IndexFunc(group.runs, endsAfter)]
}

// selectSlices returns the unpruned entries of selection in source, a run of group, and the cost of
// reading them, in entries. It stops as soon as the cost exceeds maxCost.
func (r *indexReader) selectSlices(group *runGroup, source *run, selection Selection, maxCost int) (found []runSlice, cost int) {
	table, runMask := r.getSpaces(group), uint32(1)<<slices.Index(group.runs, source)
	for len(table) > 0 {
		selection = selection[sort.Search(len(selection), func(i int) bool { return selection[i].Last.Space >= table[0].space }):]
		if len(selection) == 0 {
			break
		}
		span := selection[0]
		table = table[sort.Search(len(table), func(i int) bool { return table[i].space >= span.First.Space }):]
		for i := 0; i < len(table) && table[i].space <= span.Last.Space; i++ {
			clipped, hasKeys := table[i].clipSpan(span, r.pruned)
			if !hasKeys || table[i].runMask&runMask == 0 {
				continue
			}
			slice := r.sliceRun(source, clipped)
			found = append(found, slice)
			if cost += 1 + slice.entryCount; cost > maxCost {
				return nil, cost
			}
		}
		selection = selection[1:]
	}
	return found, cost
}

// scanRun advances the scan through source by its index. It reports false if the log is cheaper to read.
func (c *scanner) scanRun(current *manifest, group *runGroup, source *run) (isScanned bool, err error) {
	// A run is sorted by key, so each page reads all of its selected entries. The cost of
	// the whole run therefore grows with the square of their number.
	maxCost := source.entryCount / minScanSelectivity
	for maxCost/c.limit*maxCost > source.entryCount*entriesPerRecordCost {
		maxCost /= 2
	}
	reader := newIndexReader(current.index, c.store.getPruned())
	found, cost := reader.selectSlices(group, source, c.selection, maxCost)
	if reader.err != nil || cost > maxCost {
		return false, reader.err
	}
	summaries, minEnd := c.Summaries, c.MinEnd
	for _, slice := range found {
		for index := range slice.entryCount {
			c.job.RecordStep()
			switch next := reader.getEntry(slice, index); {
			case next.position >= c.to:
				// The entry may have replaced a version before c.to.
				minEnd = max(minEnd, next.getEnd())
			case next.position >= c.Next && !next.isTombstone() && current.hasRecord(next.position):
				summaries = append(summaries, next.getSummary())
			}
		}
	}
	if reader.err != nil {
		return false, reader.err
	}
	slices.SortFunc(summaries[len(c.Summaries):], func(a, b Summary) int {
		c.job.RecordStep()
		return cmp.Compare(a.Position, b.Position)
	})
	c.ScanPage = ScanPage{Summaries: summaries, Next: min(source.end, c.to), MinEnd: minEnd}
	if len(summaries) > c.limit {
		c.Summaries, c.Next = summaries[:c.limit], summaries[c.limit].Position
	}
	c.budget -= 1 + (cost+len(found)*leafEntryCount)/entriesPerRecordCost
	return true, nil
}
