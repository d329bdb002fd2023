package storage

import (
	"slices"
	"sort"
)

const (
	legacySpaceRowSize = keySize + 16
	spaceRowSize       = legacySpaceRowSize + 36
)

// spaceRow summarizes the entries of one space in a run, or in a runGroup.
// Legacy runs have only the space and its rounds.
type spaceRow struct {
	space   uint32
	runMask uint32 // Bit i is set if run i of the group has the space.
	lowest  uint64
	frontier
	entryCount uint64
	sum        uint64 // Of the entries' deltas.
	times      TimeRange
}

func (r *spaceRow) getSpan() Span {
	return Span{First: Key{Space: r.space, Round: r.lowest}, Last: Key{Space: r.space, Round: r.highest}}
}

// clipSpan returns the row's unpruned keys in span, which must include a key of the row's space.
func (r *spaceRow) clipSpan(span Span, pruned KeySet) (clipped Span, hasKeys bool) {
	clipped = r.getSpan()
	index := sort.Search(len(pruned), func(i int) bool { return pruned[i].LastSpace >= r.space })
	if index < len(pruned) && pruned[index].FirstSpace <= r.space {
		if pruned[index].ThroughRound >= r.highest {
			return Span{}, false
		}
		clipped.First.Round = max(r.lowest, pruned[index].ThroughRound+1)
	}
	if clipped.First.IsLess(span.First) {
		clipped.First = span.First
	}
	if span.Last.IsLess(clipped.Last) {
		clipped.Last = span.Last
	}
	return clipped, !clipped.Last.IsLess(clipped.First)
}

// spaceTable is an immutable list of rows, ascending by space.
type spaceTable []spaceRow

// selectRows returns the rows of the spaces from first through last.
func (t spaceTable) selectRows(first, last uint32) spaceTable {
	t = t[sort.Search(len(t), func(i int) bool { return t[i].space >= first }):]
	t = t[:min(len(t), int(last-first)+1)]
	return t[:sort.Search(len(t), func(i int) bool { return t[i].space > last })]
}

// joinTables returns the table of a group whose runs have the given tables.
func joinTables(tables []spaceTable) spaceTable {
	var joined, previous spaceTable
	for runIndex, table := range tables {
		joined, previous = previous[:0], joined
		rest := previous
		for _, row := range table {
			for ; len(rest) > 0 && rest[0].space < row.space; rest = rest[1:] {
				joined = append(joined, rest[0])
			}
			row.runMask = 1 << runIndex
			if len(rest) > 0 && rest[0].space == row.space {
				row.joinRow(&rest[0])
				rest = rest[1:]
			}
			joined = append(joined, row)
		}
		joined = append(joined, rest...)
	}
	return slices.Clone(joined)
}

func (r *spaceRow) joinRow(other *spaceRow) {
	r.runMask |= other.runMask
	r.lowest = min(r.lowest, other.lowest)
	r.frontier = r.join(other.frontier)
	r.entryCount += other.entryCount
	r.sum += other.sum
	r.times = r.times.Join(other.times)
}

func appendSpaceTable(buffer []byte, table spaceTable) []byte {
	for _, row := range table {
		buffer = littleEndian.AppendUint32(buffer, row.space)
		for _, field := range [...]uint64{row.lowest, row.highest, row.present, row.entryCount, row.sum, row.times.Earliest, row.times.Latest} {
			buffer = littleEndian.AppendUint64(buffer, field)
		}
		buffer = littleEndian.AppendUint32(buffer, row.runMask)
	}
	return buffer
}

// decodeSpaceTable decodes rows of spaceRowSize or legacySpaceRowSize bytes.
func decodeSpaceTable(data []byte, rowSize int) spaceTable {
	table := make(spaceTable, len(data)/rowSize)
	for i := range table {
		row, encoded := &table[i], data[i*rowSize:][:rowSize]
		getField := func(index int) uint64 { return littleEndian.Uint64(encoded[4+8*index:]) }
		*row = spaceRow{space: littleEndian.Uint32(encoded), runMask: 1, lowest: getField(0), frontier: frontier{getField(1), getField(2)}}
		if rowSize == spaceRowSize {
			row.entryCount = getField(3)
			row.sum = getField(4)
			row.times = TimeRange{Earliest: getField(5), Latest: getField(6)}
			row.runMask = littleEndian.Uint32(encoded[spaceRowSize-4:])
		}
	}
	return table
}

func (r *spaceRow) coversRound(round uint64) bool { return r.lowest <= round && r.mayContain(round) }
