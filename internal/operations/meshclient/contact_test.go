package meshclient

import (
	"io"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestFollowerGivesUpOnlyIfItLostContactDuringAPause(t *testing.T) {
	// Each character takes one second: a successful attempt (+), a failed one (-), or a pause (p).
	for events, isErrorExpected := range map[string]bool{
		"+ppp---------":    true,
		"+ppp--------":     false,
		"+ppp---+--------": false,
		"+ppp++----------": false,
		"+---------------": false,
		"+-ppp-----------": false,
		"-ppp------------": false,
	} {
		var monitor contactMonitor
		var err error
		for index, event := range events {
			if now := time.Unix(1_800_000_000+int64(index), 0); event != 'p' && err == nil {
				err = monitor.recordAttempt(now, now, map[rune]error{'-': io.EOF}[event])
			}
		}
		require.Equal(t, "an error after "+events, err != nil, isErrorExpected)
	}
}
