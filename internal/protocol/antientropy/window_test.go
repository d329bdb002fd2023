package antientropy

import (
	"testing"
	"time"
)

// Each link delivers fetches in order, and the window is always full.
func TestWindowFitsRequestsToTheLink(t *testing.T) {
	for name, link := range map[string]struct {
		roundTrip, recordTime time.Duration
		expectsLargestWindow  bool
	}{
		"local":         {time.Millisecond, 10 * time.Microsecond, true},
		"high latency":  {300 * time.Millisecond, 10 * time.Microsecond, true},
		"20 Mbit/s":     {20 * time.Millisecond, 300 * time.Microsecond, false},
		"low bandwidth": {time.Millisecond, 3 * time.Millisecond, false},
	} {
		const fetchCount = minWindowCount / 2
		var w window
		var now time.Duration
		var sendTimes, resendTimes []time.Duration
		for index := range 30_000 {
			for (len(sendTimes)+1)*fetchCount <= w.getRecordCount() {
				sendTimes, resendTimes = append(sendTimes, now), append(resendTimes, now+w.getResendInterval())
			}
			now = max(now, sendTimes[0]+link.roundTrip) + fetchCount*link.recordTime
			if sendTimes[0] > 0 && now >= min(resendTimes[0], sendTimes[0]+requestTimeout) {
				t.Fatalf("%s: reply %d takes %v, but the request is resent after %v", name, index, now-sendTimes[0], resendTimes[0]-sendTimes[0])
			}
			w.observeReply(now-sendTimes[0], fetchCount, len(sendTimes)*fetchCount)
			sendTimes, resendTimes = sendTimes[1:], resendTimes[1:]
		}
		if isLargest := w.getRecordCount() == maxWindowCount; isLargest != link.expectsLargestWindow {
			t.Errorf("%s: the window has %d records, of at most %d", name, w.getRecordCount(), maxWindowCount)
		}
	}
}
