package replica

import (
	"testing"
	"time"
)

func TestPacerFitsRequestsToTheLink(t *testing.T) {
	for name, link := range map[string]struct {
		roundTrip, recordTime time.Duration
		expectsLargestFetch   bool
	}{
		"local":         {time.Millisecond, 10 * time.Microsecond, true},
		"high latency":  {300 * time.Millisecond, 10 * time.Microsecond, true},
		"low bandwidth": {time.Millisecond, 3 * time.Millisecond, false},
	} {
		var p pacer
		for index := range 100 {
			latency := link.roundTrip + time.Duration(p.getFetchCount())*link.recordTime
			if index > 0 && latency >= min(p.getResendInterval(), copyTimeout) {
				t.Fatalf("%s: reply %d takes %v, but the request is resent after %v", name, index, latency, p.getResendInterval())
			}
			p.observeReply(latency)
		}
		if isLargest := p.getFetchCount() == maxFetchCount; isLargest != link.expectsLargestFetch {
			t.Errorf("%s: a fetch has %d records, of at most %d", name, p.getFetchCount(), maxFetchCount)
		}
	}
}
