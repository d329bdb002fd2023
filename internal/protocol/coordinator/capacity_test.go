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
		c, latency := newTestQueue().capacity, time.Millisecond
		for range 30 {
			openCount := c.softLimit
			runInterval(&c, latency, openCount) // the latency lags by one interval
			latency = time.Duration(openCount) * time.Second / time.Duration(rate)
		}
		if (latency - softTargetLatency).Abs() > softTargetLatency/10 {
			t.Errorf("at %d/s the latency is %v with limits %+v, expected %v", rate, latency, c, softTargetLatency)
		}
	}
}

func TestOneStallAtMostHalvesTheLimits(t *testing.T) {
	c := newTestQueue().capacity
	if runInterval(&c, time.Minute, admission.MaxCertificates); c.softLimit != maxSoftLimit/2 {
		t.Errorf("the limits after a stall are %+v, expected half of their maximum", c)
	}
	if runInterval(&c, 30*time.Millisecond, 1); c.softLimit != maxSoftLimit {
		t.Errorf("the limits one interval later are %+v, expected their maximum", c)
	}
}

func TestLimitsWithoutSamplesGrowOnlyWhenIdle(t *testing.T) {
	for openCount, expected := range map[int]int{0: maxAdjustment * minLimit, 10: minLimit} {
		c := capacity{softLimit: minLimit}
		if c.adjustLimits(time.Unix(1_800_000_000, 0), openCount); c.softLimit != expected {
			t.Errorf("the soft limit is %d with %d open requests, expected %d", c.softLimit, openCount, expected)
		}
	}
}

func TestCongestionIsReportedToGreedyClientsFirst(t *testing.T) {
	a := newTestQueue()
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
	// 1,001 clients hold one request each. The excess of the greedy one displaces none of them.
	if !light.permit.isCongested() || a.openCount != 1001+60 {
		t.Errorf("%d requests are open, expected 1061 and congestion for every client", a.openCount)
	}
}

func TestClientThatIgnoresCongestionDoesNotShrinkAnothersWindow(t *testing.T) {
	a := newTestQueue()
	for round := range 1000 {
		admitRequest(&a, 100+round, "greedy")
	}
	a.policy.SetCongestionLimit(100)
	for round := range 30 {
		if light := admitRequest(&a, round, "light"); light == nil || light.permit.isCongested() {
			t.Fatalf("request %d of a light client is held or congested, expected a third of the limit of 100 for it", round)
		}
	}
}

func TestLatencyThatAFloodCausedHoldsNoRequestOfAnotherClient(t *testing.T) {
	a := newTestQueue()
	for range 10 {
		runInterval(&a.capacity, time.Minute, admission.MaxCertificates)
	}
	for round := range 200 {
		if admitRequest(&a, round, "bystander") == nil {
			t.Fatalf("request %d is held, expected room for 200", round)
		}
	}
}

func TestClientsThatIgnoreCongestionAreHeldAtTheHardLimit(t *testing.T) {
	a := newTestQueue()
	a.policy.SetCongestionLimit(minLimit)
	for round := range admission.MaxCertificates {
		if isAdmitted := admitRequest(&a, round, "greedy") != nil; isAdmitted != (round < admission.MaxCertificates/2) {
			t.Fatalf("request %d has isAdmitted %t, expected room for exactly %d", round, isAdmitted, admission.MaxCertificates/2)
		}
	}
	for index := range admission.MaxCertificates {
		admitRequest(&a, admission.MaxCertificates+index, fmt.Sprint("client-", index))
	}
	if a.openCount != admission.MaxCertificates {
		t.Errorf("%d requests are open, expected %d", a.openCount, admission.MaxCertificates)
	}
}
