package history

import (
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/parallel"
)

// maxTimelineSeconds bounds what a corrupt time can make a timeline allocate.
const maxTimelineSeconds = 24 * 60 * 60

// Distribution holds nearest-rank percentiles.
type Distribution struct {
	Count  int     `json:"count"`
	P50Ms  float64 `json:"p50Ms"`
	P99Ms  float64 `json:"p99Ms"`
	P999Ms float64 `json:"p999Ms"`
	MaxMs  float64 `json:"maxMs"`
}

// ComputeDistribution sorts samples in place.
func ComputeDistribution(samples []time.Duration) Distribution {
	slices.Sort(samples)
	return newDistribution(len(samples), func(rank int) int64 { return samples[rank].Microseconds() })
}

// newDistribution describes count samples, whose ranks start at 0.
func newDistribution(count int, getMicroseconds func(rank int) int64) Distribution {
	if count == 0 {
		return Distribution{}
	}
	getQuantile := func(permille int) float64 { return float64(getMicroseconds((count*permille+999)/1000-1)) / 1000 }
	return Distribution{count, getQuantile(500), getQuantile(990), getQuantile(999), getQuantile(1000)}
}

func findSecond(offset time.Duration) int {
	return min(max(int(offset/time.Second), 0), maxTimelineSeconds)
}

// Figures describes a set of requests. Latency runs from the scheduled send time
// to the verdict. A request without a verdict counts with the time at which its
// client stopped waiting.
type Figures struct {
	Distribution
	AcceptedCount int `json:"acceptedCount"`
	RefusedCount  int `json:"refusedCount"`
	// UndecidedCount counts the requests that ended with a hold or an error.
	UndecidedCount int `json:"undecidedCount"`
	// AchievedRate is the number of acceptances per second, until the end of the
	// schedule or the last acceptance, whichever is later.
	AchievedRate float64  `json:"achievedRate"`
	Timeline     []Second `json:"timeline,omitempty"`
}

// Second describes the requests that were scheduled in one second of the run.
type Second struct {
	Second int `json:"second"`
	Distribution
	// Goodput counts the acceptances that arrived in this second.
	Goodput int `json:"goodput"`
}

func computeFigures(histories []*History, isSelected func(*Operation) bool) Figures {
	var figures Figures
	var samples [][]time.Duration // by second
	addSecond := func(offset time.Duration) int {
		second := findSecond(offset)
		for len(samples) <= second {
			figures.Timeline = append(figures.Timeline, Second{Second: len(samples)})
			samples = append(samples, nil)
		}
		return second
	}
	elapsed := histories[0].Duration
	for _, history := range histories {
		for index := range history.Operations {
			operation := &history.Operations[index]
			if !isSelected(operation) {
				continue
			}
			second := addSecond(operation.Scheduled - history.TimedStart)
			samples[second] = append(samples[second], operation.End-operation.Scheduled)
			switch {
			case operation.IsAccepted():
				figures.AcceptedCount++
				elapsed = max(elapsed, operation.End-history.TimedStart)
				second = addSecond(operation.End - history.TimedStart)
				figures.Timeline[second].Goodput++
			case operation.IsRefused():
				figures.RefusedCount++
			default:
				figures.UndecidedCount++
			}
		}
	}
	parallel.ProcessEach(len(samples), func(second int) {
		figures.Timeline[second].Distribution = ComputeDistribution(samples[second])
	})
	figures.Distribution = ComputeDistribution(slices.Concat(samples...))
	figures.AchievedRate = computeRatio(float64(figures.AcceptedCount), elapsed.Seconds())
	return figures
}

// computeRatio rounds to three decimals, and returns 0 for a divisor of 0.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1000) / 1000
}
