package eventloop

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestUtilizationFollowsThePassesOfTheLastInterval(t *testing.T) {
	now := time.Now()
	w := workers{intervalStart: now}
	for _, step := range []struct {
		passDuration time.Duration
		expected     bool
	}{{loadInterval / 2, false}, {loadInterval * 3 / 4, true}, {loadInterval / 2, false}} {
		w.passDuration += step.passDuration
		now = now.Add(loadInterval)
		w.updateLoad(now)
		require.Equal(t, "high utilization after passes of "+step.passDuration.String(), w.isUtilizationHigh, step.expected)
	}
}
