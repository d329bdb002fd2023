package eventloop

import (
	"math"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestReadIntervalFollowsTheLoad(t *testing.T) {
	var b batcher
	now := time.Now()
	b.chooseInterval(now)
	for _, step := range []struct {
		name     string
		rate     int
		expected time.Duration
	}{
		{"a low rate", 333, 0},
		{"a medium rate", 1500, maxReadInterval},
		{"a high rate", 4000, 2 * time.Millisecond},
		{"a rate that keeps the loop busy", 40_000, 200 * time.Microsecond},
		{"no requests", 0, 0},
	} {
		b.putCount, now = step.rate, now.Add(time.Second)
		require.Equal(t, "interval after "+step.name, b.chooseInterval(now), step.expected)
		require.Equal(t, "interval during the next sample", b.chooseInterval(now.Add(batchSampleDuration/2)), step.expected)
	}
}

// A caller that waits for each answer sends only while no commit is in flight, however high its rate is.
func TestSequentialCallerMeetsNoReadInterval(t *testing.T) {
	ctx, loop, _ := startSingleNode(t, discardingArchive{})
	for isIdle := false; !isIdle; {
		intervals, err := Call(ctx, loop, func(v *protocol.Verifier, done func([]time.Duration, error)) {
			if v.GetDurableEnd() < loop.store.GetEnd() || len(loop.workers.pending) > 0 {
				done(nil, nil)
				return
			}
			loop.store.batcher = batcher{sampleStart: v.Now, interval: maxReadInterval}
			idleInterval := loop.chooseReadInterval()
			v.Put(storage.Key{Space: host.SpaceReplica, Round: math.MaxUint32}, 0, new(wire.Cursor))
			done([]time.Duration{idleInterval, loop.chooseReadInterval()}, nil)
		})
		meshtest.RequireNoError(t, err)
		if isIdle = intervals != nil; isIdle {
			require.Equal(t, "the intervals before and during a commit", intervals, []time.Duration{0, maxReadInterval})
		}
	}
}
