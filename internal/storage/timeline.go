package storage

import "sort"

const (
	spanSize = 16
	// A run has at most about maxSpanCount spans, and an unmerged span has spanRecordCount records.
	maxSpanCount, spanRecordCount = 256, 64
)

// span is the log from the end of the previous span up to end. last is the highest Period.Last of its records.
type span struct {
	end  Position
	last uint64
}

// timeline divides the log of a run into ascending spans, so that a search for late records can skip the early ones.
type timeline []span

// findIndex returns the index of the first span that ends after position, or else the length.
func (t timeline) findIndex(position Position) int {
	return sort.Search(len(t), func(i int) bool { return t[i].end > position })
}

// skipEarlySpans returns the first position from from on whose record may have a time of first or later.
func (t timeline) skipEarlySpans(from Position, first uint64) Position {
	for index := t.findIndex(from); index < len(t) && t[index].last < first; index++ {
		from = t[index].end
	}
	return from
}

// mergeSpans returns a timeline for the run of info that has about maxSpanCount spans or fewer.
func (t timeline) mergeSpans(info runInfo, log segmentList) (merged timeline) {
	start, last := info.start, uint64(0)
	for index, next := range t {
		if last = max(last, next.last); index == len(t)-1 || log.measureRange(start, next.end) > info.logSize/maxSpanCount {
			merged, start, last = append(merged, span{next.end, last}), next.end, 0
		}
	}
	return merged
}

func appendTimeline(buffer []byte, spans timeline) []byte {
	for _, next := range spans {
		buffer = appendFields(buffer, uint64(next.end), next.last)
	}
	return buffer
}

func decodeTimeline(data []byte) timeline {
	spans := make(timeline, len(data)/spanSize)
	for i := range spans {
		spans[i] = span{Position(littleEndian.Uint64(data[i*spanSize:])), littleEndian.Uint64(data[i*spanSize+8:])}
	}
	return spans
}
