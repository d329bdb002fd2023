package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// runInterval adjusts the limits after an interval with the given measurements.
func runInterval(c *capacity, latency time.Duration, openCount int) {
	c.addSample(latency, openCount)
	c.adjustLimits(c.adjustedAt.Add(adjustmentInterval), openCount)
}

func TestLimitsConvergeToTheirTargetLatency(t *testing.T) {
	for _, rate := range []int{500, 5000} {
		for _, obeysSoftLimit := range []bool{true, false} {
			c := newTestQueue().capacity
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
			if (latency-expected).Abs() > expected/10 || obeysSoftLimit && c.hardLimit != admission.MaxCertificates {
				t.Errorf("at %d/s the latency is %v with limits %+v, expected %v", rate, latency, c, expected)
			}
		}
	}
}

func TestOneStallAtMostHalvesTheLimits(t *testing.T) {
	c := newTestQueue().capacity
	if runInterval(&c, time.Minute, admission.MaxCertificates); c.softLimit != maxSoftLimit/2 || c.hardLimit != admission.MaxCertificates/2 {
		t.Errorf("the limits after a stall are %+v, expected half of their maximum", c)
	}
	if runInterval(&c, 30*time.Millisecond, 1); c.softLimit != maxSoftLimit || c.hardLimit != admission.MaxCertificates {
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
	a := newTestQueue()
	a.capacity.hardLimit = 200
	a.policy.SetCongestionLimit(100)
	light := admitRequest(&a, 0, "light")
	var greedy *operation
	for round := range 60 {
		greedy = admitRequest(&a, 1+round, "greedy")
	}
	if light.permit.isCongested() || !greedy.permit.isCongested() {
		t.Error("expected congestion for the client with 60 of 100 requests only")
	}
	for round := range 1000 {
		admitRequest(&a, 100+round, fmt.Sprint("client-", round))
	}
	// 200 clients hold one request each. The excess of the greedy one displaces none of them.
	if !light.permit.isCongested() || a.openCount != 200+59 {
		t.Errorf("%d requests are open, expected 259 and congestion for every client", a.openCount)
	}
}

func TestClientThatIgnoresCongestionDoesNotShrinkAnothersWindow(t *testing.T) {
	a := newTestQueue()
	for round := range 1000 {
		admitRequest(&a, 100+round, "greedy")
	}
	a.capacity.hardLimit = 200
	a.policy.SetCongestionLimit(100)
	for round := range 30 {
		if light := admitRequest(&a, round, "light"); light == nil || light.permit.isCongested() {
			t.Fatalf("request %d of a light client is held or congested, expected a third of the limit of 100 for it", round)
		}
	}
}
