package storage

import (
	"math"
	"slices"
)

// oversamplingFactor is the number of sampled keys per part, if the entries are not in key order.
const oversamplingFactor = 16

// summarizeSpan returns the summary of span, narrowed to its first and last unpruned key.
func (r *indexReader) summarizeSpan(span Span) (summary SpanSummary) {
	addEntries := func(bounds Span, count, sum uint64) {
		if summary.Count == 0 || bounds.First.IsLess(summary.First) {
			summary.First = bounds.First
		}
		if summary.Last.IsLess(bounds.Last) {
			summary.Last = bounds.Last
		}
		summary.Count += count
		summary.Fingerprint += sum
	}
	found := make([]runSlice, 0, 4)
	for part := range r.selectParts(span) {
		if part.Span == part.row.getSpan() {
			addEntries(part.Span, part.row.entryCount, part.row.sum)
			continue
		}
		found = r.appendSlices(found[:0], part)
		for _, slice := range found {
			addEntries(slice.Span, uint64(slice.entryCount), slice.sum)
		}
	}
	return summary
}

func (r *indexReader) splitSpan(span Span, maxPartCount int) []SpanSummary {
	whole := r.summarizeSpan(span)
	if whole.Count == 0 || r.err != nil {
		return nil
	}
	partCount := min(uint64(maxPartCount), whole.Count)
	sampleCount := min(partCount*oversamplingFactor, whole.Count)
	// The random offsets keep the samples from having the same index in every row.
	getRandomRank := func(index uint64) uint64 {
		return index*whole.Count/sampleCount + mixBits(index)%(whole.Count/sampleCount)
	}
	if whole.First.Space != whole.Last.Space {
		samples := r.sampleKeys(whole.Span, getRandomRank, whole.Count)
		for i := range samples {
			samples[i].Round = 0
		}
		return r.splitAtQuantiles(whole.Span, samples, partCount)
	}
	// With rising rounds the runs are nearly in key order, and one sample per part suffices.
	samples := r.sampleKeys(whole.Span, func(index uint64) uint64 { return index * whole.Count / partCount }, whole.Count/partCount)
	parts := r.splitAtQuantiles(whole.Span, samples, partCount)
	if !slices.ContainsFunc(parts, func(part SpanSummary) bool { return part.Count > 2*whole.Count/partCount }) {
		return parts
	}
	return r.splitAtQuantiles(whole.Span, r.sampleKeys(whole.Span, getRandomRank, 0), partCount)
}

// sampleKeys returns the keys at the ascending ranks getRank(0), getRank(1)... among the entries of span,
// counted row by row. The lowest key of a row with at most maxRankError entries stands for all its keys.
func (r *indexReader) sampleKeys(span Span, getRank func(index uint64) uint64, maxRankError uint64) (samples []Key) {
	var rank uint64
	getOffset := func() uint64 { return getRank(uint64(len(samples))) - rank }
	for part := range r.selectParts(span) {
		if count := part.row.entryCount; part.Span == part.row.getSpan() && count <= max(maxRankError, getOffset()) {
			for getOffset() < count {
				samples = append(samples, part.First)
			}
			rank += count
			continue
		}
		for _, slice := range r.appendSlices(nil, part) {
			for getOffset() < uint64(slice.entryCount) {
				sampled := r.getEntry(slice, int(getOffset()))
				samples = append(samples, sampled.getKey())
			}
			rank += uint64(slice.entryCount)
		}
	}
	return samples
}

// splitAtQuantiles starts a new part of span at each quantile of samples. A quantile that would leave
// a part empty moves to the next space, or to the next round if span has one space.
func (r *indexReader) splitAtQuantiles(span Span, samples []Key, partCount uint64) []SpanSummary {
	slices.SortFunc(samples, Key.Compare)
	parts, first := make([]SpanSummary, 0, partCount), span.First
	for index := uint64(1); index < partCount && r.err == nil; index++ {
		last := first
		if span.First.Space != span.Last.Space {
			last.Round = math.MaxUint64
		}
		if quantile := samples[index*uint64(len(samples))/partCount]; last.IsLess(quantile) {
			last = getPreviousKey(quantile)
		}
		if !last.IsLess(span.Last) {
			break
		}
		parts = append(parts, r.summarizeSpan(Span{First: first, Last: last}))
		first = getNextKey(last)
	}
	parts = append(parts, r.summarizeSpan(Span{First: first, Last: span.Last}))
	return slices.DeleteFunc(parts, func(part SpanSummary) bool { return part.Count == 0 })
}

func getPreviousKey(key Key) Key {
	if key.Round == 0 {
		key.Space--
	}
	key.Round--
	return key
}

func getNextKey(key Key) Key {
	key.Round++
	if key.Round == 0 {
		key.Space++
	}
	return key
}
