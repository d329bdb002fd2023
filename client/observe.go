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

// attachObserver makes call report its Outcome before its Done.
func (c *Client) attachObserver(call *collector.Call) {
	if c.observeCall == nil {
		return
	}
	done, key, startTime := call.Done, call.Certificate.Key, time.Now()
	call.Done = func(result *certificate.Result, err error) {
		c.observeCall(Outcome{Key: key, Result: result, Err: err, Duration: time.Since(startTime)})
		done(result, err)
	}
}
