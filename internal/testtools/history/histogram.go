package history

import (
	"fmt"
	"math"
	"math/bits"
	"time"
)

// A histogram has 2^bucketBits buckets per power of two, so a percentile is at most 1.6% too high.
const bucketBits = 6

var maxBucketCount = findBucket(math.MaxInt64) + 1

// Histogram counts durations. Merging histograms loses no further precision.
type Histogram struct {
	// Counts starts at bucket First.
	First  int           `json:",omitempty"`
	Counts []uint32      `json:",omitempty"`
	Max    time.Duration `json:",omitempty"`
}

func findBucket(value time.Duration) int {
	microseconds := uint64(max(value.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-bucketBits-1, 0)
	return shift<<bucketBits + int(microseconds>>shift)
}

// getBucketLimit returns the highest number of microseconds in bucket.
func getBucketLimit(bucket int) int64 {
	shift := max(bucket>>bucketBits-1, 0)
	return int64(bucket-shift<<bucketBits+1)<<shift - 1
}

func (h *Histogram) add(value time.Duration) {
	h.addToBucket(findBucket(value), 1)
	h.Max = max(h.Max, value)
}

func (h *Histogram) addToBucket(bucket int, count uint32) {
	switch {
	case len(h.Counts) == 0:
		h.First = bucket
	case bucket < h.First:
		h.First, h.Counts = bucket, append(make([]uint32, h.First-bucket), h.Counts...)
	}
	for len(h.Counts) <= bucket-h.First {
		h.Counts = append(h.Counts, 0)
	}
	h.Counts[bucket-h.First] += count
}

func (h *Histogram) merge(other *Histogram) {
	for index, count := range other.Counts {
		h.addToBucket(other.First+index, count)
	}
	h.Max = max(h.Max, other.Max)
}

// computeDistribution returns the upper limits of the percentiles' buckets. The maximum is exact.
func (h *Histogram) computeDistribution() Distribution {
	var total int
	for _, count := range h.Counts {
		total += int(count)
	}
	return newDistribution(total, func(rank int) int64 {
		index := 0
		for ; rank >= int(h.Counts[index]); index++ {
			rank -= int(h.Counts[index])
		}
		return min(getBucketLimit(h.First+index), h.Max.Microseconds())
	})
}

func (h *Histogram) validate() error {
	if h.First < 0 || h.First > maxBucketCount-len(h.Counts) {
		return fmt.Errorf("a histogram has %d buckets from %d, expected buckets 0 to %d", len(h.Counts), h.First, maxBucketCount-1)
	}
	return nil
}

// Tally is the mergeable form of Figures, without the rate and the timeline.
type Tally struct {
	Histogram
	AcceptedCount, RefusedCount, UndecidedCount int `json:",omitempty"`
	// Goodput is that of Second, in an element of a timeline.
	Goodput int `json:",omitempty"`
}

func (t *Tally) addOperation(operation *Operation) {
	t.add(operation.End - operation.Scheduled)
	switch {
	case operation.IsAccepted():
		t.AcceptedCount++
	case operation.IsRefused():
		t.RefusedCount++
	default:
		t.UndecidedCount++
	}
}

func (t *Tally) mergeTally(other *Tally) {
	t.merge(&other.Histogram)
	t.AcceptedCount += other.AcceptedCount
	t.RefusedCount += other.RefusedCount
	t.UndecidedCount += other.UndecidedCount
	t.Goodput += other.Goodput
}

func (t *Tally) computeFigures(elapsed time.Duration) Figures {
	return Figures{
		Distribution: t.computeDistribution(), AcceptedCount: t.AcceptedCount, RefusedCount: t.RefusedCount, UndecidedCount: t.UndecidedCount,
		AchievedRate: computeRatio(float64(t.AcceptedCount), elapsed.Seconds()),
	}
}

// Tallies is indexed by second, kind or group.
type Tallies []Tally

// getTally extends t to index, if needed.
func (t *Tallies) getTally(index int) *Tally {
	for len(*t) <= index {
		*t = append(*t, Tally{})
	}
	return &(*t)[index]
}

func (t *Tallies) addToTimeline(operation *Operation, timedStart time.Duration) {
	t.getTally(findSecond(operation.Scheduled - timedStart)).addOperation(operation)
	if operation.IsAccepted() {
		t.getTally(findSecond(operation.End-timedStart)).Goodput++
	}
}

func (t *Tallies) mergeTallies(other Tallies) {
	for index := range other {
		t.getTally(index).mergeTally(&other[index])
	}
}

// sumRange merges the tallies from index start up to end.
func (t *Tallies) sumRange(start, end int) *Tally {
	sum := new(Tally)
	for index := start; index < min(end, len(*t)); index++ {
		sum.mergeTally(&(*t)[index])
	}
	return sum
}

// computeTimeline returns the figures of all seconds together, and of each.
func (t *Tallies) computeTimeline(elapsed time.Duration) Figures {
	figures := t.sumRange(0, len(*t)).computeFigures(elapsed)
	for second, tally := range *t {
		figures.Timeline = append(figures.Timeline, Second{second, tally.computeDistribution(), tally.Goodput})
	}
	return figures
}
