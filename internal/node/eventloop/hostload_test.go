package eventloop

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestCPUTimesCoverOnlyTheAllowedCPUsAndCountStolenTimeAsBusy(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	allowed.Set(2)
	cpus := map[int64]procfs.CPUStat{0: {User: 100, Idle: 100}, 1: {User: 1, System: 2, Idle: 10}, 2: {SoftIRQ: 4, Steal: 8, Iowait: 20}}
	require.Equal(t, "the times", sumCPUTimes(cpus, &allowed), cpuTimes{busy: 15, idle: 30})
}

func TestHostUtilizationCoversTheTimeBetweenTwoValidSamples(t *testing.T) {
	var sampler hostLoadSampler
	for _, step := range []struct {
		name     string
		times    cpuTimes
		expected float64
	}{
		{"the first sample", cpuTimes{100, 1}, 0},
		{"a busy period", cpuTimes{103, 2}, 0.75},
		{"no change", cpuTimes{103, 2}, 0},
		{"a failed read", cpuTimes{}, 0},
		{"the read after it", cpuTimes{104, 3}, 0},
		{"a change of the affinity mask", cpuTimes{200, 1}, 0},
		{"a quiet period", cpuTimes{201, 4}, 0.25},
	} {
		require.Equal(t, "the utilization after "+step.name, sampler.recordSample(step.times), step.expected)
	}
}

func TestReadIntervalAppliesBetweenCommitsOnlyOnABusyHost(t *testing.T) {
	ctx, loop, _ := startSingleNode(t, discardingArchive{})
	for isIdle := false; !isIdle; {
		intervals, err := Call(ctx, loop, func(v *protocol.Verifier, done func([]time.Duration, error)) {
			if v.GetDurableEnd() < loop.store.GetEnd() || len(loop.workers.pending) > 0 {
				done(nil, nil)
				return
			}
			var intervals []time.Duration
			for _, utilization := range []float64{0, minBusyHostUtilization, (minBusyHostUtilization + maxBusyHostUtilization) / 2, 0.7, 1} {
				loop.store.batcher = batcher{sampleStart: v.Now, interval: maxReadInterval, hostUtilization: utilization}
				intervals = append(intervals, loop.chooseReadInterval().Round(time.Microsecond))
			}
			done(intervals, nil)
		})
		meshtest.RequireNoError(t, err)
		if isIdle = intervals != nil; isIdle {
			require.Equal(t, "the intervals", intervals, []time.Duration{0, 0, maxReadInterval, maxReadInterval * 9 / 4, maxBusyHostInterval})
		}
	}
	for hasSample := false; !hasSample; {
		var err error
		hasSample, err = Call(ctx, loop, func(_ *protocol.Verifier, done func(bool, error)) { done(loop.hostLoad.previous.busy > 0, nil) })
		meshtest.RequireNoError(t, err)
	}
}
