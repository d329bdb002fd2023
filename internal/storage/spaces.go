package storage

import (
	"math"
	"sort"
)

const (
	legacySpaceRowSize = keySize + 16
	spaceRowSize       = legacySpaceRowSize + 72
)

// Period is the Unix milliseconds from First through Last. The zero value has none.
type Period struct{ First, Last uint64 }

// AllTime is the Period that has every other.
var AllTime = Period{1, math.MaxUint64}

// Join returns the shortest Period that has both.
func (p Period) Join(other Period) Period {
	// The subtraction makes 0 the highest value.
	return Period{min(p.First-1, other.First-1) + 1, max(p.Last, other.Last)}
}

// Overlaps reports whether a time is in both.
func (p Period) Overlaps(other Period) bool { return p.First <= other.Last && other.First <= p.Last }

// Times bounds the times in some records, in Unix milliseconds, of which none is 0. The zero value stands for no times.
type Times struct {
	// Earliest and Latest are those of the events that the records state.
	Earliest, Latest uint64
	// LatestUse also covers their later uses.
	LatestUse uint64
	// Period is what a Selection and GetPrunedTime use. It may have events that Earliest and Latest ignore.
	Period Period
}

// UnknownTimes stands for records that the caller must read for Earliest and Latest. Joined with any Times, it stays unknown.
var UnknownTimes = Times{Latest: math.MaxUint64, Period: AllTime}

// IsUnknown reports whether t includes UnknownTimes.
func (t Times) IsUnknown() bool { return t.Latest == math.MaxUint64 }

// Join returns the bounds of the records of both.
func (t Times) Join(other Times) Times {
	events := Period{t.Earliest, t.Latest}.Join(Period{other.Earliest, other.Latest})
	return Times{events.First, events.Last, max(t.LatestUse, other.LatestUse), t.Period.Join(other.Period)}
}

// spaceTimes has the Times of some records, by space.
type spaceTimes map[uint32]Times

func (t spaceTimes) add(space uint32, added Times) { t[space] = t[space].Join(added) }

// spaceRow summarizes the entries of one space in a run.
type spaceRow struct {
	space  uint32
	lowest uint64
	frontier
	outliers outliers
	// endRank is the number of the run's entries through this space. It is 0 in a legacy run.
	endRank int
	// times include those of the records that the run has superseded or dropped.
	times Times
}

func (r *spaceRow) coversRound(round uint64) bool {
	return r.lowest <= round && r.mayContain(round) && !r.outliers.excludes(round)
}

func (r *spaceRow) isPruned(pruned KeySet) bool {
	return pruned.Contains(Key{Space: r.space, Round: r.highest})
}

// spaceTable is an immutable list of rows, ascending by space.
type spaceTable []spaceRow

// findRow returns the index of the first row whose space is at least space, or else the length.
func (t spaceTable) findRow(space uint32) int {
	return sort.Search(len(t), func(i int) bool { return t[i].space >= space })
}

// getRanks returns the number of entries before the row with index, and through it.
func (t spaceTable) getRanks(index int) (first, end int) {
	if index > 0 {
		first = t[index-1].endRank
	}
	return first, t[index].endRank
}

func getSpaceRowSize(isLegacy bool) int {
	if isLegacy {
		return legacySpaceRowSize
	}
	return spaceRowSize
}

func appendSpaceTable(buffer []byte, table spaceTable) []byte {
	for _, row := range table {
		buffer = appendFields(littleEndian.AppendUint32(buffer, row.space),
			row.lowest, row.highest, row.present, uint64(row.endRank), row.times.Earliest, row.times.Latest, row.times.LatestUse,
			row.times.Period.First, row.times.Period.Last, uint64(row.outliers.count), row.outliers.through, row.outliers.filter)
	}
	return buffer
}

func decodeSpaceTable(data []byte, isLegacy bool) spaceTable {
	rowSize := getSpaceRowSize(isLegacy)
	table := make(spaceTable, len(data)/rowSize)
	for i := range table {
		encoded := data[i*rowSize:][:rowSize]
		getField := func(index int) uint64 { return littleEndian.Uint64(encoded[4+8*index:]) }
		table[i] = spaceRow{space: littleEndian.Uint32(encoded), lowest: getField(0), frontier: frontier{getField(1), getField(2)}, times: UnknownTimes}
		if !isLegacy {
			table[i].endRank, table[i].times = int(getField(3)), Times{getField(4), getField(5), getField(6), Period{getField(7), getField(8)}}
			table[i].outliers = outliers{uint32(getField(9)), getField(10), getField(11)}
		}
	}
	return table
}
