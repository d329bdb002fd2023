package eventloop

import (
	"testing"
	"time"
)

func TestSilentLinkTimesOutWithBackoff(t *testing.T) {
	var backoff pingBackoff
	now := time.Unix(1, 0)
	for _, timeout := range []time.Duration{pingTimeout, 2 * pingTimeout, 4 * pingTimeout} {
		state, start, pingCount := pingState{receivedAt: now}, now, 0
		for ; now.Sub(start) < time.Hour; now = now.Add(time.Second) {
			needsPing, hasTimedOut := state.pollPing(now, &backoff)
			if hasTimedOut {
				break
			}
			if needsPing {
				pingCount++
			}
		}
		if elapsed := now.Sub(start); elapsed != pingInterval+timeout || pingCount != 1 {
			t.Errorf("the link timed out after %v and %d pings, expected %v and 1", elapsed, pingCount, pingInterval+timeout)
		}
	}
}
