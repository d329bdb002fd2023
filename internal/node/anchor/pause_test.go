package anchor

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestLongIntervalIsAPause(t *testing.T) {
	var detector PauseDetector
	require.Equal(t, "first count", detector.CountPauses(), 0)
	detector.lastCall = detector.lastCall.Add(-2 * host.MaxPauseDuration)
	require.Equal(t, "count after a long interval", detector.CountPauses(), 1)
}
