package client

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
)

// Outcome is the end of one call, as its caller sees it.
type Outcome struct {
	Key certificate.Key
	// Result is nil if Err is not. It belongs to the caller, so an observer must neither change nor keep it.
	Result *certificate.Result
	Err    error
	// Duration includes the call's lookups, retries and time in the backlog.
	Duration time.Duration
}

// attachObserver makes call report its Outcome before its Done. A zero startTime means now.
func (c *Client) attachObserver(call *collector.Call, startTime time.Time) {
	if c.observeCall == nil {
		return
	}
	if startTime.IsZero() {
		startTime = time.Now()
	}
	call.Done = c.wrapDone(call.Done, call.Certificate.Key, startTime)
}

func (c *Client) wrapDone(done func(*certificate.Result, error), key certificate.Key, startTime time.Time) func(*certificate.Result, error) {
	return func(result *certificate.Result, err error) {
		c.observeCall(Outcome{Key: key, Result: result, Err: err, Duration: time.Since(startTime)})
		done(result, err)
	}
}
