package compare

import (
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

// newModelSystem returns a system whose p99 exceeds the limit above capacity.
func newModelSystem(capacity int) func(int) (*harness.Result, error) {
	return func(rate int) (*harness.Result, error) {
		result := &harness.Result{Usage: harness.Usage{CPUMicrosecondsPerCertificate: 100}}
		result.AchievedRate = float64(min(rate, capacity))
		if rate > capacity {
			result.P99Ms, result.Usage.CPUMicrosecondsPerCertificate = maxSustainedP99Ms, 90
		}
		return result, nil
	}
}

func TestSearchFindsCapacityWithinResolution(t *testing.T) {
	for _, capacity := range []int{500, 29_999, 30_000, 34_000, 2_000_000} {
		found, err := findSaturation(30_000, initialStep, newModelSystem(capacity))
		if err != nil || found.offeredRate > capacity || found.achievedRate*rateResolution < float64(capacity) || found.cpuMicroseconds != 90 {
			t.Errorf("capacity %d: found %+v and error %v", capacity, found, err)
		}
	}
	if _, err := findSaturation(30_000, initialStep, newModelSystem(0)); err == nil {
		t.Error("expected an error for a system that sustains no rate")
	}
}

func TestUnansweredRequestsAreNotSustained(t *testing.T) {
	if isSustained(&harness.Result{UnresolvedCount: 1}) {
		t.Error("a run with an unresolved request counts as sustained")
	}
}

func TestTableUsesBestVariantAndWorstRound(t *testing.T) {
	var output strings.Builder
	err := samples{
		{systemQcmesh, measureRate}:     {600, 400, 500},
		{systemPeerPacked, measureRate}: {100, 100, 100},
		{systemPeerPlain, measureRate}:  {50, 50, 200},
		{systemQcmesh, measureCPU}:      {10, 30, 10},
		{systemPeerPacked, measureCPU}:  {200, 200, 200},
		{systemPeerPlain, measureCPU}:   {100, 100, 50},
	}.writeTables(&output)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"| qcmesh | 500 (400) |",
		"| qcmesh | peer-packed | 5.000 (4.000) | at least 5 | 2 of 3 rounds |",
		"| qcmesh | peer-plain | 0.200 (0.300) | at most 0.2 | 2 of 3 rounds |",
	} {
		if !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
			t.Errorf("expected %q in:\n%s", expected, &output)
		}
	}
}
