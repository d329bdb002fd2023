package routing

import (
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// offlineRouter is a router without a network. The test holds its mutex, so no
// timer or failed dial changes it. An endpoint's first letter is its site.
type offlineRouter struct {
	*Router
	t   *testing.T
	now time.Time
}

func newOfflineRouter(t *testing.T, connected ...string) *offlineRouter {
	r := &offlineRouter{NewRouter(Config{MaxConnections: 100, GetSite: func(endpoint string) string { return endpoint[:1] }}), t, time.Now()}
	r.rotation = 0
	r.mutex.Lock()
	t.Cleanup(func() {
		r.Close()
		r.mutex.Unlock()
	})
	for _, endpoint := range connected {
		r.connections[endpoint] = &connection{
			router: r.Router, endpoint: endpoint, conn: transport.NewConn(Protocol), site: r.findSite(endpoint), isEstablished: true,
			open: make(map[uint64]attempt), window: window{size: initialWindow}, timer: time.NewTimer(time.Hour),
		}
	}
	return r
}

func (r *offlineRouter) startCall(endpoints []string, relays ...string) *Call {
	call := &Call{
		Certificate: new(certificate.Certificate), Route: Route{endpoints, relays}, Policy: PolicyRetry,
		Deadline: r.now.Add(time.Minute), Done: func(*certificate.Result, error) {},
	}
	r.advance(call, r.now)
	return call
}

func (r *offlineRouter) markSilent(endpoint string) {
	c := r.connections[endpoint]
	c.isSilent = true
	c.site.recordSilence(r.now)
}

// requireOpenCounts checks every connection's number of open requests.
func (r *offlineRouter) requireOpenCounts(expected map[string]int) {
	r.t.Helper()
	actual := make(map[string]int)
	for endpoint, c := range r.connections {
		actual[endpoint] = len(c.open)
	}
	if !maps.Equal(actual, expected) {
		r.t.Fatalf("the open requests by connection are %v, expected %v", actual, expected)
	}
}

func TestFullWindowDefersCallsAndSendsTheNewestFirst(t *testing.T) {
	r := newOfflineRouter(t, "a1", "b-relay")
	c := r.connections["a1"]
	c.window.size = 1
	var calls []*Call
	for range 3 {
		calls = append(calls, r.startCall([]string{"a1", "b1"}, "b-relay"))
	}
	r.requireOpenCounts(map[string]int{"a1": 1, "b-relay": 0})

	clear(c.open)
	c.drainBacklog(r.now)
	if calls[1].attemptCount != 0 || calls[2].attemptCount != 1 {
		t.Errorf("the older and the newer call have %d and %d attempts, expected 0 and 1", calls[1].attemptCount, calls[2].attemptCount)
	}
	c.drainBacklog(calls[1].Deadline)
	if err := calls[1].err; !errors.Is(err, ErrWindowFull) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the unsent call ended with error %v, expected a deadline and a full window", err)
	}
}

func TestBacklogMovesToAnotherOwnerWithRoom(t *testing.T) {
	r := newOfflineRouter(t, "a1", "b1")
	for _, c := range r.connections {
		c.window.size = 1
	}
	for range 4 {
		r.startCall([]string{"a1", "b1"})
	}
	clear(r.connections["b1"].open)
	r.connections["b1"].drainGroupBacklogs(r.now)
	r.requireOpenCounts(map[string]int{"a1": 1, "b1": 1})
}

func TestDeferredCallExpiresAboveOneWithALaterDeadline(t *testing.T) {
	r := newOfflineRouter(t, "a1")
	r.connections["a1"].window.size = 1
	r.startCall([]string{"a1"})
	later := r.startCall([]string{"a1"})
	r.mutex.Unlock()
	defer r.mutex.Lock()
	done := make(chan struct{})
	r.Start(&Call{Route: later.Route, Deadline: time.Now().Add(100 * time.Millisecond), Done: func(*certificate.Result, error) { close(done) }})
	select {
	case <-done:
	case <-time.After(10 * time.Second):
		t.Error("a call with a timeout of 100 ms is open after 10 s")
	}
}

func TestBriefSilenceOpensNoConnection(t *testing.T) {
	r, endpoints := newOfflineRouter(t, "a1", "b-relay"), []string{"a1", "a2", "b1"}
	r.startCall(endpoints, "b-relay")
	r.markSilent("a1")
	r.startCall(endpoints, "b-relay")
	r.requireOpenCounts(map[string]int{"a1": 1, "b-relay": 1})

	r.now = r.now.Add(maxHedgeDelay)
	r.startCall(endpoints, "b-relay")
	r.requireOpenCounts(map[string]int{"a1": 1, "b-relay": 2, "b1": 0})
}

func TestHedgeWaitsForTheDialBudget(t *testing.T) {
	r := newOfflineRouter(t, "a1")
	for range dialBurst {
		if !r.dialBudget.takeToken(0, r.now) {
			t.Fatalf("a new budget has fewer than %d tokens", dialBurst)
		}
	}
	call := r.startCall([]string{"a1", "a2", "b1"})
	r.markSilent("a1")
	r.advance(call, r.now)
	r.requireOpenCounts(map[string]int{"a1": 1})
	r.advance(call, r.now.Add(dialInterval))
	r.requireOpenCounts(map[string]int{"a1": 1, "b1": 1})
}

func TestFirstConnectionAndSpillNeedNoDialBudget(t *testing.T) {
	r := newOfflineRouter(t, "a1")
	r.dialBudget.fullAt = r.now.Add(dialBurst * dialInterval)
	r.startCall([]string{"c2"})
	for range spillThreshold + 1 {
		r.startCall([]string{"a1", "b1"})
	}
	r.requireOpenCounts(map[string]int{"a1": spillThreshold + 1, "b1": 0, "c2": 1})
}

func TestDownSiteIsHedgedEarlyUntilItAnswers(t *testing.T) {
	r := newOfflineRouter(t, "a1", "a2", "a3", "b1")
	unused := r.connections["a3"]
	requireDelay := func(expected time.Duration) {
		t.Helper()
		if delay := unused.getHedgeDelay(r.now); delay != expected {
			t.Fatalf("the hedge delay is %v, expected %v", delay, expected)
		}
	}
	r.markSilent("a1")
	r.markSilent("a2")
	for range downAnswerCount {
		requireDelay(initialHedgeDelay) // every site may be slow
		r.sites.recordAnswer(r.connections["b1"].site)
	}
	requireDelay(initialHedgeDelay / 8)
	r.sites.recordAnswer(unused.site)
	requireDelay(initialHedgeDelay)
}

func TestNeedlessHedgesLengthenTheDelay(t *testing.T) {
	// A fifth of the requests take 100 times the usual latency.
	var timer hedgeTimer
	const requestCount = 10_000
	hedgeCount := 0
	for index := range requestCount {
		if index%5 == 0 && timer.getDelay() < 50*time.Millisecond {
			timer.recordNeedlessHedge()
			hedgeCount++
		}
		timer.addSample(500 * time.Microsecond)
	}
	if limit := requestCount / 20; hedgeCount == 0 || hedgeCount > limit {
		t.Errorf("hedged %d of %d requests, expected 1 to %d", hedgeCount, requestCount, limit)
	}
}

func TestWindowShrinksPausesAndRecovers(t *testing.T) {
	w, now := window{size: initialWindow}, time.Now()
	w.adjustSize(LoadShed, 100, now)
	if w.isFull(99, now) || !w.isFull(100, now) {
		t.Fatalf("the window is %+v after a hold with 100 open requests, expected a size of 100", w)
	}
	for range 3 {
		w.adjustSize(LoadCongested, 1, now)
	}
	if w.isFull(0, now) || !w.isFull(1, now) {
		t.Fatalf("the window is %+v after congestion, expected a size of 1", w)
	}
	for range 100 {
		w.adjustSize(LoadShed, 1, now)
	}
	if !w.isFull(0, now.Add(maxRetryDelay/3)) || w.isFull(0, now.Add(2*maxRetryDelay)) {
		t.Fatalf("repeated holds pause the window for %v, expected about %v", w.pausedUntil.Sub(now), maxRetryDelay)
	}
	for range 1000 {
		w.adjustSize(LoadNormal, 1, now)
	}
	if w.isFull(100, now) {
		t.Errorf("the window is %+v after 1,000 normal responses, expected a size above 100", w)
	}
}

func TestDialDoesNotCloseTheChosenConnection(t *testing.T) {
	r := newOfflineRouter(t, "b-relay", "c1")
	r.config.MaxConnections = 2
	r.connections["c1"].activeAt = r.now // the relay has been idle for longer
	r.startCall([]string{"a1"}, "b-relay")
	r.requireOpenCounts(map[string]int{"a1": 0, "b-relay": 1})
}

// deliverSlowAnswer ends a silence of 400 ms with an acceptance.
func (r *offlineRouter) deliverSlowAnswer(endpoint string, isAnsweredElsewhere bool) {
	c, accepted := r.connections[endpoint], &certificate.Result{Verdict: certificate.VerdictAccept}
	r.now = time.Now().Add(-400 * time.Millisecond)
	if call := r.startCall([]string{endpoint}); isAnsweredElsewhere {
		r.handleResult(call, accepted, r.now)
	}
	r.markSilent(endpoint)
	c.responses = []Response{{ID: r.request.ID, Result: accepted}}
	r.mutex.Unlock()
	c.HandleIdle()
	r.mutex.Lock()
	r.now = time.Now()
}

func TestSlowOwnerIsAvoidedAndStillHedged(t *testing.T) {
	r, endpoints := newOfflineRouter(t, "a1", "b1"), []string{"a1", "b1"}
	for range maxSampleCount {
		r.deliverSlowAnswer("a1", true)
	}
	if delay := r.connections["a1"].getHedgeDelay(r.now); delay != initialHedgeDelay {
		t.Errorf("the hedge delay is %v, expected %v", delay, initialHedgeDelay)
	}
	r.startCall(endpoints)
	r.requireOpenCounts(map[string]int{"a1": 0, "b1": 1})

	r.now = r.now.Add(avoidanceInterval)
	r.startCall(endpoints)
	r.requireOpenCounts(map[string]int{"a1": 1, "b1": 1})
}

func TestSlowGroupIsNotHedged(t *testing.T) {
	r := newOfflineRouter(t, "a1")
	r.deliverSlowAnswer("a1", false)
	if c := r.connections["a1"]; c.lastLatency == 0 || c.getHedgeDelay(r.now) < min(c.lastLatency, maxHedgeDelay) {
		t.Errorf("the hedge delay is %v, expected at least the latency of %v", c.getHedgeDelay(r.now), c.lastLatency)
	}
}

func TestHedgeDelayIgnoresOutliersAndFollowsAShift(t *testing.T) {
	var timer hedgeTimer
	for _, step := range []struct {
		sampleCount       int
		silence, expected time.Duration
	}{
		{maxSampleCount, 5 * time.Millisecond, 5 * time.Millisecond},
		{3, time.Second, 5 * time.Millisecond},
		{1, 20 * time.Millisecond, 20 * time.Millisecond},
		{maxSampleCount, 3 * time.Millisecond, 3 * time.Millisecond},
	} {
		for range step.sampleCount {
			timer.addSample(step.silence)
		}
		if delay := timer.getDelay(); delay != step.expected {
			t.Errorf("the delay is %v after %d silences of %v, expected %v", delay, step.sampleCount, step.silence, step.expected)
		}
	}
}

func TestEarlierDeadlineAdvancesTheTimer(t *testing.T) {
	r := newOfflineRouter(t, "a1")
	c := r.connections["a1"]
	c.lastLatency, c.acceptedAt = maxHedgeDelay, r.now
	later := r.startCall([]string{"a1"})
	earlier := &Call{Certificate: later.Certificate, Route: later.Route, Deadline: r.now.Add(100 * time.Millisecond), Done: later.Done}
	if r.advance(earlier, r.now); !c.nextCheck.Equal(earlier.Deadline) {
		t.Errorf("the next check is in %v, expected 100ms", c.nextCheck.Sub(r.now))
	}
	if c.expireCalls(earlier.Deadline); !earlier.isFinished || later.isFinished {
		t.Errorf("isFinished is %t and %t for the earlier and the later deadline, expected true and false", earlier.isFinished, later.isFinished)
	}
}
