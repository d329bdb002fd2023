package interfaces

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// highConcurrency is the number of outstanding requests that stands for "many".
const highConcurrency = 128

// load is a series of requests. send sends one of them and checks the answer.
type load struct {
	requestCount int
	send         func(workerIndex, requestIndex int) error
}

// runWorkers keeps concurrency requests outstanding until none is left or, if
// duration is not 0, it has passed. It returns the latency of each request.
func (l load) runWorkers(concurrency int, duration time.Duration) ([]time.Duration, error) {
	latencies := make([][]time.Duration, concurrency)
	var startedCount atomic.Int64
	var workers errgroup.Group
	start := time.Now()
	for workerIndex := range concurrency {
		workers.Go(func() error {
			for {
				requestIndex, sentAt := int(startedCount.Add(1))-1, time.Now()
				if requestIndex >= l.requestCount {
					return nil
				}
				if err := l.send(workerIndex, requestIndex); err != nil {
					return err
				}
				latencies[workerIndex] = append(latencies[workerIndex], time.Since(sentAt))
				if duration != 0 && time.Since(start) >= duration {
					return nil
				}
			}
		})
	}
	err := workers.Wait()
	return slices.Concat(latencies...), err
}

type measurement struct {
	history.Distribution
	seconds float64
	cpu     cpuTimes
}

func (m measurement) getRate() float64 { return float64(m.Count) / m.seconds }

func (m measurement) getMicrosecondsPerRequest(total time.Duration) float64 {
	return total.Seconds() * 1e6 / float64(m.Count)
}

func (b *benchmark) measureLoad(requests load, concurrency int, duration time.Duration) (measurement, error) {
	cpuBefore, err := b.readCPUTimes()
	if err != nil {
		return measurement{}, err
	}
	start := time.Now()
	latencies, err := requests.runWorkers(concurrency, duration)
	if err != nil {
		return measurement{}, err
	}
	elapsed := time.Since(start)
	cpuAfter, err := b.readCPUTimes()
	return measurement{history.ComputeDistribution(latencies), elapsed.Seconds(), cpuAfter.subtract(cpuBefore)}, err
}

var concurrencyColumns = []string{
	"1: p50 ms", "1: p99 ms", "1: CPU µs", "128: per second", "128: p99 ms", "128: CPU µs", "Busiest process", "Caller's CPU µs",
}

// prepareFunc does the untimed work for requestCount requests.
type prepareFunc func(ctx context.Context, requestCount int) (load, error)

// measureConcurrencies prints a row of concurrencyColumns. relativeCost, the cost
// of preparing one request in 7-signature certificates, scales --requests down.
func (b *benchmark) measureConcurrencies(ctx context.Context, name string, relativeCost int, prepare prepareFunc) error {
	const sequentialDivisor = 20
	return b.measureRow(ctx, name, func(ctx context.Context) ([]float64, error) {
		measure := func(concurrency, requestCount int) (measurement, error) {
			requests, err := prepare(ctx, max(requestCount/relativeCost, 1))
			if err != nil {
				return measurement{}, err
			}
			return b.measureLoad(requests, concurrency, b.Duration)
		}
		one, err := measure(1, b.RequestCount/sequentialDivisor)
		if err != nil {
			return nil, err
		}
		many, err := measure(highConcurrency, b.RequestCount)
		if err != nil {
			return nil, err
		}
		return []float64{
			one.P50Ms, one.P99Ms, one.getMicrosecondsPerRequest(one.cpu.getServerTotal()),
			many.getRate(), many.P99Ms, many.getMicrosecondsPerRequest(many.cpu.getServerTotal()),
			many.getMicrosecondsPerRequest(many.cpu.getBusiestServer()), many.getMicrosecondsPerRequest(many.cpu.caller),
		}, nil
	})
}
