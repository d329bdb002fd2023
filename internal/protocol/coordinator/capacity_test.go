package coordinator

import (
	"fmt"
	"testing"
	"time"
)

// runInterval adjusts the limits after an interval with the given measurements.
func runInterval(c *capacity, latency time.Duration, openCount int) {
	c.addSample(latency, openCount)
	c.adjustLimits(c.adjustedAt.Add(adjustmentInterval), openCount)
}

func TestLimitsConvergeToTheirTargetLatency(t *testing.T) {
	for _, rate := range []int{500, 5000} {
		for _, obeysSoftLimit := range []bool{true, false} {
			c := newAdmission().capacity
			limit, expected := &c.hardLimit, hardTargetLatency
			if obeysSoftLimit {
				limit, expected = &c.softLimit, softTargetLatency
			}
			latency := time.Millisecond
			for range 30 {
				openCount := *limit
				runInterval(&c, latency, openCount) // the latency lags by one interval
				latency = time.Duration(openCount) * time.Second / time.Duration(rate)
			}
			if (latency-expected).Abs() > expected/10 || obeysSoftLimit && c.hardLimit != maxOpenRequests {
				t.Errorf("at %d/s the latency is %v with limits %+v, expected %v", rate, latency, c, expected)
			}
		}
	}
}

func TestOneStallAtMostHalvesTheLimits(t *testing.T) {
	c := newAdmission().capacity
	if runInterval(&c, time.Minute, maxOpenRequests); c.softLimit != maxSoftLimit/2 || c.hardLimit != maxOpenRequests/2 {
		t.Errorf("the limits after a stall are %+v, expected half of their maximum", c)
	}
	if runInterval(&c, 30*time.Millisecond, 1); c.softLimit != maxSoftLimit || c.hardLimit != maxOpenRequests {
		t.Errorf("the limits one interval later are %+v, expected their maximum", c)
	}
}

func TestLimitsWithoutSamplesGrowOnlyWhenIdle(t *testing.T) {
	for openCount, expected := range map[int]int{0: maxAdjustment * minLimit, 10: minLimit} {
		c := capacity{softLimit: minLimit, hardLimit: minLimit}
		if c.adjustLimits(time.Unix(1_800_000_000, 0), openCount); c.hardLimit != expected {
			t.Errorf("the hard limit is %d with %d open requests, expected %d", c.hardLimit, openCount, expected)
		}
	}
}

func TestCongestionIsReportedToGreedyClientsFirst(t *testing.T) {
	a := newAdmission()
	a.capacity.softLimit, a.capacity.hardLimit = 100, 200
	light := admitRequest(&a, 0, "light")
	var greedy *operation
	for round := range 60 {
		greedy = admitRequest(&a, 1+round, "greedy")
	}
	if a.isCongested(light.permit) || !a.isCongested(greedy.permit) {
		t.Error("expected congestion for the client with 60 of 100 requests only")
	}
	for round := range 1000 {
		admitRequest(&a, 100+round, fmt.Sprint("client-", round))
	}
	if !a.isCongested(light.permit) || a.openCount != 200 {
		t.Errorf("%d requests are open, expected 200 and congestion for every client", a.openCount)
	}
}
