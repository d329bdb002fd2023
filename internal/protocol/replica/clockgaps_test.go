package replica

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestTimeThatAnOwnerHasNotSeenPassAddsToNoAge(t *testing.T) {
	const start, day = 1000 * 24 * time.Hour, 24 * time.Hour
	type step struct {
		// jump precedes a run for duration, and follows a restart if isRestart is set.
		jump, duration time.Duration
		isRestart      bool
	}
	for name, test := range map[string]struct {
		// The mark is written at the end of the first step.
		steps       []step
		expectedAge time.Duration
	}{
		"correct clocks":             {[]step{{duration: day}, {duration: 3 * day}}, 3 * day},
		"short restart":              {[]step{{duration: day}, {jump: 30 * time.Minute, duration: day, isRestart: true}}, day + 30*time.Minute},
		"corrected while running":    {[]step{{jump: -100 * day}, {duration: day}, {jump: 100 * day, duration: day}}, 2 * day},
		"corrected during a restart": {[]step{{jump: -100 * day}, {jump: 100 * day, duration: day, isRestart: true}}, day},
		"behind twice":               {[]step{{jump: -100 * day}, {jump: 100 * day}, {jump: -10 * day}, {jump: 10 * day, duration: day}}, day},
		"ahead":                      {[]step{{duration: day}, {jump: 100 * day, duration: day}}, day},
		"ahead and corrected":        {[]step{{duration: day}, {jump: 100 * day}, {jump: -100 * day, duration: 3 * day}}, 3 * day},
	} {
		history, now := clockHistory{}, start
		var saved []byte
		observeTime := func() {
			if history.observeTime(now.Milliseconds()) {
				saved = codec.Append(nil, &history)
			}
		}
		observeTime()
		var markTime time.Duration
		for index, step := range test.steps {
			if step.isRestart {
				history = clockHistory{}
				require.NoError(t, codec.Decode(saved, &history))
			}
			now += step.jump
			observeTime()
			for end := now + step.duration; now < end; observeTime() {
				now += 30 * time.Second
			}
			if index == 0 {
				markTime = now
			}
		}
		require.Equal(t, name, now-time.Duration(history.gaps.CorrectTime(markTime.Milliseconds()))*time.Millisecond, test.expectedAge)
	}
}

func TestMergedClockGapsKeepTheirSum(t *testing.T) {
	history, now := clockHistory{}, int64(1)
	for range 3 * maxClockGapCount {
		now += minClockGapMillis
		history.observeTime(now)
	}
	require.Equal(t, "gap count", len(history.gaps), maxClockGapCount)
	require.Equal(t, "corrected time", history.gaps.CorrectTime(1+minClockGapMillis), now)
}
