package compare

import (
	"fmt"
	"math"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

const (
	maxSustainedP99Ms = 250
	// rateResolution is the largest ratio between a rate that failed and the
	// sustained rate that a search reports.
	rateResolution = 1.1
	minRate        = 100
)

// isSustained defines a sustained rate for every system.
func isSustained(result *harness.Result) bool {
	return isComplete(result) && result.P99Ms < maxSustainedP99Ms
}

func isComplete(result *harness.Result) bool {
	return result.UnresolvedCount == 0 && result.AcceptedCount == result.Count
}

// saturation is the outcome of a search for the highest sustained rate.
type saturation struct {
	offeredRate  int
	achievedRate float64
	// cpuMicroseconds is the lowest cost of any complete run, sustained or not.
	// Batches are fullest, and so cheapest, just beyond the sustained rate.
	cpuMicroseconds float64
}

// findSaturation multiplies or divides the rate by a growing step until one rate
// is sustained and another is not, and then bisects.
func findSaturation(rate int, step float64, measureRate func(rate int) (*harness.Result, error)) (saturation, error) {
	found, failedRate := saturation{cpuMicroseconds: math.Inf(1)}, 0
	for rate >= minRate {
		result, err := measureRate(rate)
		if err != nil {
			return saturation{}, err
		}
		if cpu := result.Usage.CPUMicrosecondsPerCertificate; isComplete(result) && cpu > 0 {
			found.cpuMicroseconds = min(found.cpuMicroseconds, cpu)
		}
		if isSustained(result) {
			found.offeredRate, found.achievedRate = rate, result.AchievedRate
		} else {
			failedRate = rate
		}
		switch lower, upper := float64(found.offeredRate), float64(failedRate); {
		case upper == 0:
			rate = int(lower * step)
		case lower == 0:
			rate = int(math.Ceil(upper / step))
		case upper > lower*rateResolution:
			rate = int(math.Sqrt(lower * upper))
		default:
			return found, nil
		}
		step = min(step*rateResolution, 2)
	}
	return saturation{}, fmt.Errorf("no rate down to %d/s was sustained", failedRate)
}
