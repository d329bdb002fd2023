package eventloop

import "time"

// batcher spaces the loop's reads of its connections while a commit is in flight. A vote must wait for that commit
// anyway, so the requests that arrive meanwhile share the wake-up of its completion. The interval bounds the work that
// is left for then, so a busy loop still overlaps its work with the disk. See journal/decisions/read-interval.md.
type batcher struct {
	// putCount is that since sampleStart.
	putCount    int
	sampleStart time.Time
	interval    time.Duration
}

// chooseInterval returns the minimum time between two reads during a commit, or 0.
func (b *batcher) chooseInterval(now time.Time) time.Duration {
	if elapsed := now.Sub(b.sampleStart); elapsed >= batchSampleDuration {
		var interval time.Duration
		if float64(b.putCount) >= minBatchedPutRate*elapsed.Seconds() {
			interval = min(elapsed*putsPerRead/time.Duration(b.putCount), maxReadInterval)
		}
		*b = batcher{sampleStart: now, interval: interval}
	}
	return b.interval
}

// chooseReadInterval is 0 unless the loop has nothing to do but wait for a commit.
func (l *Loop) chooseReadInterval() time.Duration {
	v := l.verifier
	if !v.Active || v.Err() != nil || len(l.workers.pending) > 0 || v.GetDurableEnd() >= l.store.GetEnd() {
		return 0
	}
	return l.store.batcher.chooseInterval(v.Now)
}
