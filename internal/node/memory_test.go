package node

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOnlyALargeHeapThatAllocatesSlowlyIsCollectedEarly(t *testing.T) {
	require.Equal(t, "percentage of a small heap", chooseGCPercent(20<<20, 1<<20), defaultGCPercent)
	require.Equal(t, "percentage of a large heap", chooseGCPercent(120<<20, 4<<20), largeHeapGCPercent)
	require.Equal(t, "percentage during a burst of handshakes", chooseGCPercent(120<<20, 100<<20), burstGCPercent)
}
