package coordinator

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestCopyOfSingleSignaturesGrowsBelowTheTargetLatency(t *testing.T) {
	for latency, expected := range map[time.Duration]int{statementCopyLatency * 3 / 4: 2, 2 * statementCopyLatency: 1} {
		copied := statementCopy{firstSend: time.Unix(1, 0), signatureCount: 1}
		copied.recordReply(copied.firstSend.Add(latency))
		require.Equal(t, "signatureLimit after "+latency.String(), max(copied.signatureLimit, 1), expected)
	}
}
