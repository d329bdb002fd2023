package replica

import (
	"testing"
	"time"
)

func TestCopyWindowFitsRequestsToTheLink(t *testing.T) {
	for name, link := range map[string]struct {
		roundTrip, recordTime time.Duration
		expectsLargestFetch   bool
	}{
		"local":         {time.Millisecond, 10 * time.Microsecond, true},
		"high latency":  {300 * time.Millisecond, 10 * time.Microsecond, true},
		"low bandwidth": {time.Millisecond, 3 * time.Millisecond, false},
	} {
		var window copyWindow
		for index := range 100 {
			latency := link.roundTrip + time.Duration(window.getFetchCount())*link.recordTime
			if index > 0 && latency >= min(window.getResendInterval(), copyTimeout) {
				t.Fatalf("%s: reply %d takes %v, but the request is resent after %v", name, index, latency, window.getResendInterval())
			}
			window.observeReply(latency)
		}
		if isLargest := window.getFetchCount() == maxFetchCount; isLargest != link.expectsLargestFetch {
			t.Errorf("%s: a fetch has %d records, of at most %d", name, window.getFetchCount(), maxFetchCount)
		}
	}
}
