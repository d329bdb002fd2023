package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOnlyBusyLinksDeferTheirFrames(t *testing.T) {
	const frameCount = 160
	for openCount, expected := range map[int]int{1: frameCount, minDeferringOpenCount - 1: frameCount, 10 * deferralDivisor: frameCount / 10} {
		var q coalescer
		now, c, flushCount, isEmpty := time.Unix(1, 0), new(connection), 0, true
		for range frameCount {
			q.addFrame(now, c, isEmpty, openCount)
			if isEmpty = len(q.takeDue(now, nil)) > 0; isEmpty {
				flushCount++
			}
		}
		require.Equal(t, "the number of flushes", flushCount, expected)
	}
}

// Another goroutine may flush a connection at any time, and the router runs only for a frame or at getFlushTime.
func TestNoFrameWaitsLongerThanMaxDeferral(t *testing.T) {
	var q coalescer
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
	connections, queuedAt := []*connection{{}, {}, {}}, make(map[*connection]time.Time)
	flushDue := func() {
		for _, c := range q.takeDue(now, nil) {
			delete(queuedAt, c)
		}
	}
	for step := range 100_000 {
		next := now.Add(time.Duration(random.ExpFloat64() * float64(maxDeferral) / 8))
		if flushAt, isDeferring := q.getFlushTime(); isDeferring && !flushAt.After(next) {
			now = flushAt
			flushDue()
		}
		now = next
		for _, since := range queuedAt {
			if now.Sub(since) > maxDeferral {
				t.Fatalf("step %d: a frame has waited for %v, expected at most %v", step, now.Sub(since), maxDeferral)
			}
		}
		c := connections[random.IntN(len(connections))]
		if random.IntN(10) == 0 {
			delete(queuedAt, c)
		}
		_, hasFrame := queuedAt[c]
		if !hasFrame {
			queuedAt[c] = now
		}
		q.addFrame(now, c, !hasFrame, random.IntN(8*minDeferringOpenCount))
		flushDue()
	}
}
