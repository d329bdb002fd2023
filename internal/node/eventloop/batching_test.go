package eventloop

import (
	"testing"
	"time"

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
