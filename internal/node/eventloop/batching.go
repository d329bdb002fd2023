package eventloop

import "time"

// batcher spaces the loop's reads of its connections, so that requests share the wake-ups and the commit of a
// pass. The interval is at most the time that a write takes anyway. So a caller that waits for each
// answer is not delayed, and neither is anyone at a low rate. See journal/decisions/read-interval.md.
type batcher struct {
	// putCount and the sum of writeCount durations are those since sampleStart.
	putCount, writeCount int
	writeDuration        time.Duration
	sampleStart          time.Time
	interval             time.Duration
}

// recordWrite notes the time from a pass to the acknowledgement of its writes.
func (b *batcher) recordWrite(duration time.Duration) {
	b.writeCount++
	b.writeDuration += duration
}

// chooseInterval returns the minimum time between two reads, or 0.
func (b *batcher) chooseInterval(now time.Time) time.Duration {
	if elapsed := now.Sub(b.sampleStart); elapsed >= batchSampleDuration {
		interval := min(b.writeDuration/time.Duration(max(b.writeCount, 1)), maxReadInterval)
		if float64(b.putCount)*float64(interval) < minPutsPerRead*float64(elapsed) {
			interval = 0
		}
		*b = batcher{sampleStart: now, interval: interval}
	}
	return b.interval
}

// chooseReadInterval is 0 while the loop has work, or a recovery.
func (l *Loop) chooseReadInterval() time.Duration {
	if !l.verifier.Active || len(l.workers.pending) > 0 {
		return 0
	}
	return l.store.batcher.chooseInterval(l.verifier.Now)
}
