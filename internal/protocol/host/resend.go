package host

import "time"

// maxResendInterval bounds what a backoff adds to an outage.
const maxResendInterval = time.Second

// GetResendTime returns when to repeat a request that is sent now, and that has been
// unanswered since firstSend. The interval grows geometrically from minInterval.
func (h *Host) GetResendTime(firstSend time.Time, minInterval time.Duration) time.Time {
	return h.Now.Add(min(minInterval+h.Now.Sub(firstSend)/4, maxResendInterval))
}
