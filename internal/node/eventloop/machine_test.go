package eventloop

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestAnchorStateIsThatOfTheMostSevereFinding(t *testing.T) {
	for _, test := range []struct {
		findings  storage.Findings
		isRetired bool
		expected  host.AnchorState
	}{
		{0, true, host.AnchorMatched},
		{storage.JournalCopied, false, host.AnchorCopied},
		{storage.JournalUpgraded | storage.JournalCopied, false, host.AnchorEarlierRelease},
		{storage.JournalUpgraded, true, host.AnchorMissing},
		{storage.JournalMismatched | storage.JournalUpgraded | storage.JournalCopied, false, host.AnchorMismatched},
		{storage.JournalMissing | storage.JournalMismatched, false, host.AnchorMissing},
	} {
		require.Equal(t, fmt.Sprintf("state for %+v", test), getAnchorState(test.findings, test.isRetired), test.expected)
	}
}
