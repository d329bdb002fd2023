package eventloop

import "time"

// batcher spaces the loop's reads of its connections while a commit is in flight. A vote must wait for that commit
// anyway, so the requests that arrive meanwhile share the wake-up of its completion. The interval bounds the work that
// is left for then, so a busy loop still overlaps its work with the disk. See journal/decisions/read-interval.md.
//
// Each commit costs three wake-ups, whatever it carries. On a busy host those delay all nodes by more than the interval
// does, so there it is longer, and also applies between commits.
type batcher struct {
	// putCount is that since sampleStart.
	putCount    int
	sampleStart time.Time
	interval    time.Duration
	// hostUtilization is the last result of the loop's hostLoadSampler.
	hostUtilization float64
}

// chooseInterval returns the minimum time between two reads during a commit, or 0.
func (b *batcher) chooseInterval(now time.Time) time.Duration {
	if elapsed := now.Sub(b.sampleStart); elapsed >= batchSampleDuration {
		var interval time.Duration
		if float64(b.putCount) >= minBatchedPutRate*elapsed.Seconds() {
			interval = min(elapsed*putsPerRead/time.Duration(b.putCount), maxReadInterval)
		}
		b.putCount, b.sampleStart, b.interval = 0, now, interval
	}
	return b.interval
}

// getBusyHostInterval returns the minimum time between any two reads, or 0.
func (b *batcher) getBusyHostInterval() time.Duration {
	share := (b.hostUtilization - minBusyHostUtilization) / (maxBusyHostUtilization - minBusyHostUtilization)
	share = min(max(share, 0), 1)
	return min(time.Duration(share*share*maxBusyHostFactor*float64(b.interval)), maxBusyHostInterval)
}

// chooseReadInterval is 0 unless the loop has nothing to do but wait.
func (l *Loop) chooseReadInterval() time.Duration {
	v, b := l.verifier, &l.store.batcher
	if !v.Active || v.Err() != nil || len(l.workers.pending) > 0 || b.chooseInterval(v.Now) == 0 {
		return 0
	}
	l.sampleHostLoadIfDue()
	if v.GetDurableEnd() >= l.store.GetEnd() {
		return b.getBusyHostInterval()
	}
	return max(b.interval, b.getBusyHostInterval())
}
