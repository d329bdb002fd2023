package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// runInterval adjusts the limit after an interval with the given measurements, and returns it.
func runInterval(p *Policy, latency time.Duration, openCount int) (limit int) {
	account := p.GetAccount("sampled")
	account.add(Certificates, int64(openCount))
	p.RecordLatency(latency)
	p.AdjustLimit(p.limit.adjustedAt.Add(adjustmentInterval))
	account.Release(Certificates, openCount)
	return p.GetCongestionLimit()
}

func TestLimitConvergesToItsTargetLatency(t *testing.T) {
	for _, rate := range []int{500, 5000} {
		p, latency := NewPolicy(Config{}), time.Millisecond
		for range 30 {
			openCount := p.GetCongestionLimit()
			runInterval(p, latency, openCount) // the latency lags by one interval
			latency = time.Duration(openCount) * time.Second / time.Duration(rate)
		}
		if (latency - targetLatency).Abs() > targetLatency/10 {
			t.Errorf("at %d/s the latency is %v with limit %d, expected %v", rate, latency, p.GetCongestionLimit(), targetLatency)
		}
	}
}

func TestOneStallAtMostHalvesTheLimit(t *testing.T) {
	p := NewPolicy(Config{})
	require.Equal(t, "the limit after a stall", runInterval(p, time.Minute, MaxCertificates), maxLimit/2)
	require.Equal(t, "the limit one interval later", runInterval(p, 30*time.Millisecond, 1), maxLimit)
}

func TestLatencyFromOneClientsFloodHoldsNoRequestOfAnother(t *testing.T) {
	p := NewPolicy(Config{})
	acquireAll(p.GetAccount("greedy"), Certificates)
	for runInterval(p, time.Second, 0) > minLimit {
	}
	require.Equal(t, "the certificates of another client", acquireAll(p.GetAccount("light"), Certificates), MaxCertificates/4)
}

func TestLimitWithoutSamplesGrowsOnlyWhenIdle(t *testing.T) {
	for openCount, expected := range map[int]int{0: maxAdjustment * minLimit, 10: minLimit} {
		p := NewPolicy(Config{})
		p.limit.value.Store(minLimit)
		p.GetAccount("client").Acquire(Certificates, openCount)
		p.AdjustLimit(start)
		require.Equal(t, fmt.Sprint("the limit with an openCount of ", openCount), p.GetCongestionLimit(), expected)
	}
}

func TestCongestionIsReportedToGreedyClientsFirst(t *testing.T) {
	p := NewPolicy(Config{})
	p.limit.value.Store(100)
	light, greedy := p.GetAccount("light"), p.GetAccount("greedy")
	light.Acquire(Certificates, 1)
	greedy.Acquire(Certificates, 60)
	require.Equal(t, "IsOverWindow of light and greedy", []bool{light.IsOverWindow(), greedy.IsOverWindow()}, []bool{false, true})
	for index := range 1000 {
		p.GetAccount(fmt.Sprint("client-", index)).Acquire(Certificates, 1)
	}
	require.Equal(t, "IsOverWindow among 1,000 clients", light.IsOverWindow(), true)
}

func TestClientThatIgnoresCongestionDoesNotShrinkAnothersWindow(t *testing.T) {
	p := NewPolicy(Config{})
	p.limit.value.Store(100)
	p.GetAccount("greedy").Acquire(Certificates, 1000)
	light := p.GetAccount("light")
	light.Acquire(Certificates, 30)
	require.Equal(t, "IsOverWindow below a third of the limit", light.IsOverWindow(), false)
}
