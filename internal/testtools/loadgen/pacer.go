package loadgen

import (
	"context"
	"time"
)

const (
	// minSleep bounds the wake-ups of one pacer at 10,000 a second.
	minSleep = 100 * time.Microsecond
	// maxSleep bounds how long a pacer takes to notice cancellation.
	maxSleep = 100 * time.Millisecond
)

// Pace calls send for each index below count, in order, at start plus the index's
// offset. It is open-loop: after a late call it catches up, and skips nothing.
func Pace(ctx context.Context, start time.Time, count int, getOffset func(index int) time.Duration, send func(index int)) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	for index := 0; index < count && ctx.Err() == nil; {
		elapsed := time.Since(start)
		if remaining := getOffset(index) - elapsed; remaining > 0 {
			if err := timer.sleep(min(max(remaining, minSleep), maxSleep)); err != nil {
				return err
			}
		}
		for ; index < count && getOffset(index) <= elapsed; index++ {
			send(index)
		}
	}
	return ctx.Err()
}
