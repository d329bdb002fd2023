package storage

import (
	"iter"
	"slices"
)

// indexReader answers a series of queries on a runIndex, and keeps the last blocks of each run for
// the next one. It belongs to one goroutine. Its results are meaningless once err is set.
type indexReader struct {
	index   runIndex
	pruned  KeySet
	buffers map[*run]*blockBuffer
	err     error

	// The last arguments and result of selectGroups.
	selectedSpaces [2]uint32
	selected       []groupRows
}

// groupRows is some rows of a group's table.
type groupRows struct {
	group *runGroup
	rows  spaceTable
}

// rowPart is the unpruned keys that a span has within the bounds of a row.
type rowPart struct {
	Span
	group *runGroup
	row   *spaceRow
}

// runSlice is consecutive entries of a run.
type runSlice struct {
	Span                  // The first and the last key, unless entryCount is 0.
	run                   *run
	firstRank, entryCount int
	sum                   uint64
}

func newIndexReader(index runIndex, pruned KeySet) *indexReader {
	return &indexReader{index: index, pruned: pruned, buffers: map[*run]*blockBuffer{}}
}

func (r *indexReader) getBuffer(source *run) *blockBuffer {
	buffer := r.buffers[source]
	if buffer == nil {
		buffer = new(blockBuffer)
		r.buffers[source] = buffer
	}
	return buffer
}

func (r *indexReader) getSpaces(group *runGroup) (table spaceTable) {
	if r.err == nil {
		table, r.err = group.getSpaces(readBlocking)
	}
	return table
}

// selectGroups returns the rows of the spaces from first through last, oldest group first.
// The result is valid until a call with other spaces.
func (r *indexReader) selectGroups(first, last uint32) []groupRows {
	if r.selected != nil && r.selectedSpaces == [2]uint32{first, last} {
		return r.selected
	}
	r.selectedSpaces, r.selected = [2]uint32{first, last}, slices.Grow(r.selected[:0], 1)
	for _, group := range r.index.groups {
		if rows := r.getSpaces(group).selectRows(first, last); len(rows) > 0 {
			r.selected = append(r.selected, groupRows{group, rows})
		}
	}
	return r.selected
}

// selectParts returns the parts of span, oldest group first. It reads no entry.
func (r *indexReader) selectParts(span Span) iter.Seq[rowPart] {
	return func(yield func(rowPart) bool) {
		for _, selected := range r.selectGroups(span.First.Space, span.Last.Space) {
			for i := range selected.rows {
				row := &selected.rows[i]
				if clipped, hasKeys := row.clipSpan(span, r.pruned); hasKeys && !yield(rowPart{clipped, selected.group, row}) {
					return
				}
			}
		}
	}
}

// sliceRun returns the entries of source in span, pruned or not.
func (r *indexReader) sliceRun(source *run, span Span) runSlice {
	slice, buffer := runSlice{run: source}, r.getBuffer(source)
	var before, through runPrefix
	if r.err == nil && span.First != (Key{}) {
		before, r.err = source.findPrefix(getPreviousKey(span.First), readBlocking, buffer)
	}
	if before.entryCount == source.entryCount {
		return slice
	}
	slice.firstRank = before.entryCount
	first := r.getEntry(slice, 0)
	if r.err == nil {
		through, r.err = source.findPrefix(span.Last, readBlocking, buffer)
	}
	if r.err == nil {
		slice.Span = Span{First: first.getKey(), Last: through.last.getKey()}
		slice.entryCount = through.entryCount - before.entryCount
		slice.sum = through.sum - before.sum
	}
	return slice
}

// appendSlices appends the entries of part in each run that has any, oldest run first.
func (r *indexReader) appendSlices(found []runSlice, part rowPart) []runSlice {
	first := len(found)
	for source := range part.group.selectRuns(part.row) {
		if slice := r.sliceRun(source, part.Span); slice.entryCount > 0 {
			found = append(found, slice)
		}
	}
	slices.Reverse(found[first:])
	return found
}

// getEntry returns the entry of slice with the given index.
func (r *indexReader) getEntry(slice runSlice, index int) (result entry) {
	if r.err == nil {
		result, r.err = slice.run.readEntry(r.getBuffer(slice.run), slice.firstRank+index)
	}
	return result
}

// findEntryBefore is runIndex.findEntry for the runs that end at or before position, and for
// about keyCount ascending keys.
func (r *indexReader) findEntryBefore(key Key, position Position, keyCount int) (result entry, found bool) {
	if !r.index.frontiers.mayContain(key) {
		return entry{}, false
	}
	for _, selected := range slices.Backward(r.selectGroups(key.Space, key.Space)) {
		if !selected.rows[0].coversRound(key.Round) || selected.group.runs[0].end > position {
			continue
		}
		if mayContain, _ := selected.group.mayContain(key, readBlocking, r.getBuffer(selected.group.runs[0])); !mayContain {
			continue
		}
		for source := range selected.group.selectRuns(&selected.rows[0]) {
			switch {
			case source.end > position || r.err != nil:
			case keyCount*leafEntryCount >= source.entryCount*minLookupsPerLeaf:
				result, found, r.err = source.searchLeaves(key, readBlocking, r.getBuffer(source))
			default:
				result, found, r.err = source.findEntry(key, readBlocking, r.getBuffer(source))
			}
			if found {
				return result, true
			}
		}
		selected.group.recordMiss(&selected.rows[0])
	}
	return entry{}, false
}
