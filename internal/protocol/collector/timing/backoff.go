package timing

import (
	"math/rand/v2"
	"time"
)

const (
	// AttemptTimeout lets an owner use its full 1.5 s, within the promised 2 s.
	AttemptTimeout = 1700 * time.Millisecond
	// FirstRetryDelay is the delay before the first retry, so a short outage costs little.
	FirstRetryDelay = 100 * time.Millisecond
	// MaxRetryDelay ends the doubling of that delay, so a long outage gets few requests.
	MaxRetryDelay = time.Second
)

// DrawBackoff returns a jittered delay for the retry that follows retryCount others.
func DrawBackoff(random *rand.Rand, firstDelay time.Duration, retryCount int) time.Duration {
	const maxDoublings = 4
	delay := min(min(firstDelay, MaxRetryDelay)<<min(retryCount, maxDoublings), MaxRetryDelay)
	return delay/2 + time.Duration(random.Int64N(int64(delay)+1))
}

// GetEarlier returns the earlier of two times.
func GetEarlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
