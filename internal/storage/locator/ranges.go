package locator

import (
	"math"
	"sort"
)

// Span is the keys from First through Last.
type Span struct{ First, Last Key }

// SpanSpaces returns all keys of the spaces from first through last.
func SpanSpaces(first, last uint32) Span {
	return Span{Key{Space: first}, Key{Space: last, Round: math.MaxUint64}}
}

// Contains reports whether key is in the span.
func (s Span) Contains(key Key) bool { return !key.IsLess(s.First) && !s.Last.IsLess(key) }

// Selection is a list of disjoint spans, in ascending order.
type Selection []Span

// SelectAllKeys returns the selection of every key.
func SelectAllKeys() Selection { return Selection{SpanSpaces(0, math.MaxUint32)} }

// IsAllKeys reports whether s is the result of SelectAllKeys.
func (s Selection) IsAllKeys() bool { return len(s) == 1 && s[0] == SpanSpaces(0, math.MaxUint32) }

// Contains reports whether key is in one of the spans.
func (s Selection) Contains(key Key) bool {
	index := sort.Search(len(s), func(index int) bool { return !s[index].Last.IsLess(key) })
	return index < len(s) && s[index].Contains(key)
}

// SpanSummary describes the unpruned records of a span.
type SpanSummary struct {
	Span
	// Count estimates the number of keys from above. If it is 0, the span has none.
	Count uint64
	// Fingerprint depends only on the keys and the fingerprints of their latest records,
	// so it is equal in two stores that hold the same records in any layout.
	Fingerprint uint64
}

// SpaceSummary describes the records of a key space. It may include superseded records,
// and those of a pruned prefix of the rounds.
type SpaceSummary struct {
	Space        uint32
	HighestRound uint64
	Times        TimeRange
}

// TimeRange has the earliest and the latest of some Unix times, in milliseconds.
// The zero value stands for no times.
type TimeRange struct{ Earliest, Latest uint64 }

// Join returns the range of the times of both ranges.
func (r TimeRange) Join(other TimeRange) TimeRange {
	switch (TimeRange{}) {
	case r:
		return other
	case other:
		return r
	}
	return TimeRange{min(r.Earliest, other.Earliest), max(r.Latest, other.Latest)}
}

// ScanPage is a part of the result of a scan.
type ScanPage struct {
	// Summaries are in log order.
	Summaries []Summary
	// Next is the position from which the scan continues.
	Next Position
	// MinEnd is a durable position up to which the scan must continue, if that is beyond its
	// end. The page may omit a record that was superseded or relocated before MinEnd.
	MinEnd Position
}
