package eventloop

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestRedialsSlowDownAndAreLoggedOnce(t *testing.T) {
	var log strings.Builder
	schedule, start, dialCount := newRedialSchedule(slog.New(slog.NewJSONHandler(&log, nil))), time.Now(), 0
	now := start
	for ; now.Sub(start) < time.Minute; now = now.Add(time.Millisecond) {
		if schedule.isDialDue(1, now) {
			dialCount++
			schedule.recordFailure(1, now, syscall.ECONNREFUSED)
			if delay := schedule.outages[1].redialAt.Sub(now); delay > max(now.Sub(start)/5, 2*minRedialDelay) {
				t.Fatalf("the delay is %v after an outage of %v, expected at most a fifth of it", delay, now.Sub(start))
			}
		}
	}
	if dialCount > 60 {
		t.Errorf("dialed %d times in a minute, expected at most 60", dialCount)
	}
	meshtest.RequireEqual(t, "logged failure count", strings.Count(log.String(), "connection refused"), 1)

	schedule.recordFailure(1, now, syscall.ECONNREFUSED)
	schedule.allowDial(1)
	meshtest.RequireEqual(t, "a dial is due after the peer connected", schedule.isDialDue(1, now), true)
	schedule.recordSuccess(1)
	meshtest.RequireEqual(t, "logged return count", strings.Count(log.String(), "connected to a peer again"), 1)
	schedule.recordFailure(1, now, syscall.ECONNRESET)
	meshtest.RequireEqual(t, "a new outage starts with the least delay", schedule.isDialDue(1, now.Add(2*minRedialDelay)), true)
}
