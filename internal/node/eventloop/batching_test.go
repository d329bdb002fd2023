package eventloop

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestReadIntervalFollowsTheLoad(t *testing.T) {
	const fastWrite, slowWrite = 200 * time.Microsecond, 5 * time.Millisecond
	var b batcher
	now := time.Now()
	for _, step := range []struct {
		name                    string
		rate                    int
		writeDuration, expected time.Duration
	}{
		{"a low rate", 333, slowWrite, 0},
		{"a high rate", 3000, slowWrite, maxReadInterval},
		{"one caller that waits for each answer", int(time.Second / fastWrite), fastWrite, 0},
		{"a high rate on a fast disk", 30000, fastWrite, fastWrite},
		{"no requests", 0, 0, 0},
	} {
		b.putCount = step.rate
		for range step.rate {
			b.recordWrite(step.writeDuration)
		}
		now = now.Add(time.Second)
		require.Equal(t, "interval after "+step.name, b.chooseInterval(now), step.expected)
		require.Equal(t, "interval during the next sample", b.chooseInterval(now.Add(batchSampleDuration/2)), step.expected)
	}
}
