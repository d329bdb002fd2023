package flow

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const burstStart, burstEnd, loadEnd = 1, 8, 10 // seconds

// overload offers three times the capacity from burstStart to burstEnd, and otherwise 20% of it.
type overload struct {
	capacity, clientCount int
	timeout               time.Duration
	// retryCount is how often a call without a verdict is repeated at once, through any client.
	retryCount int
}

// measurements are indexed by second: that of the verdict for verdictCounts, and otherwise that of the call.
type measurements struct {
	verdictCounts []int
	latencies     [loadEnd][]time.Duration
}

func (m *model) getSecond() int { return int(m.Now().Sub(modelStart) / time.Second) }

// offerLoad sends Poisson arrivals from random clients.
func (m *model) offerLoad(name string, load overload, getRate func() float64) *measurements {
	result, clients := &measurements{verdictCounts: make([]int, 2*loadEnd)}, make([]*modelClient, load.clientCount)
	for index := range clients {
		clients[index] = m.newClient(fmt.Sprint(name, index))
	}
	var sendNext func()
	sendNext = func() {
		start, second := m.Now(), m.getSecond()
		if second >= loadEnd {
			return
		}
		m.lastRound++
		round, retryCount := m.lastRound, 0
		var done func(bool)
		done = func(isDecided bool) {
			if isDecided {
				result.verdictCounts[m.getSecond()]++
			} else if retryCount++; retryCount <= load.retryCount {
				clients[m.random.IntN(len(clients))].startCall(round, load.timeout, done)
				return
			}
			result.latencies[second] = append(result.latencies[second], m.Now().Sub(start))
		}
		clients[m.random.IntN(len(clients))].startCall(round, load.timeout, done)
		m.runAfter(time.Duration(m.random.ExpFloat64()/getRate()*float64(time.Second)), sendNext)
	}
	sendNext()
	return result
}

func (r *measurements) computeP99(firstSecond, endSecond int) time.Duration {
	latencies := slices.Concat(r.latencies[firstSecond:endSecond]...)
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func (load overload) run(seed uint64) (heavy, light *measurements) {
	m := newModel(seed, load.capacity)
	heavy = m.offerLoad("heavy-", load, func() float64 {
		if second := m.getSecond(); second >= burstStart && second < burstEnd {
			return 3 * float64(load.capacity)
		}
		return 0.2 * float64(load.capacity)
	})
	light = m.offerLoad("light-", overload{clientCount: 50, timeout: 4 * time.Second}, func() float64 { return 50 })
	for _, owner := range m.owners {
		owner.tickUntil(modelStart.Add(2 * loadEnd * time.Second))
	}
	m.runUntilIdle()
	return heavy, light
}

// The group has a quarter of the clients and of the capacity of six verifiers on two CPUs.
func TestOverloadKeepsGoodputAndLightClients(t *testing.T) {
	const capacity, minGoodput, maxLightP99 = 3000, 0.85, 100 * time.Millisecond
	for name, load := range map[string]overload{
		"many clients": {capacity: capacity, clientCount: 500, timeout: 4 * time.Second},
		"retry storm":  {capacity: capacity, clientCount: 500, timeout: 250 * time.Millisecond, retryCount: 3},
		"few clients":  {capacity: capacity, clientCount: 4, timeout: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			heavy, light := load.run(1)
			// In the first second, no client has had an answer that tells it to send less.
			verdictCount := 0
			for second := burstStart + 1; second < burstEnd; second++ {
				verdictCount += heavy.verdictCounts[second] + light.verdictCounts[second]
			}
			goodput, lightP99 := float64(verdictCount)/(burstEnd-burstStart-1)/capacity, light.computeP99(burstStart+2, loadEnd)
			t.Logf("goodput is %.2f of the capacity, and the light clients' p99 is %v", goodput, lightP99)
			if goodput < minGoodput || lightP99 > maxLightP99 {
				t.Errorf("expected a goodput of at least %v, and a p99 of at most %v", minGoodput, maxLightP99)
			}
		})
	}
}

// The owners' speed varies by 30%, so backlogs form, and rarely empty.
func TestEveryCallIsDecidedSoonJustBelowTheCapacity(t *testing.T) {
	const capacity, maxLatency = 3000, 250 * time.Millisecond
	m := newModel(1, capacity)
	result := m.offerLoad("client-", overload{clientCount: 4, timeout: 2 * time.Second}, func() float64 { return 0.95 * capacity })
	m.runUntilIdle()
	if latency := slices.Max(slices.Concat(result.latencies[:]...)); latency > maxLatency {
		t.Errorf("the slowest call took %v, expected at most %v", latency, maxLatency)
	}
}
