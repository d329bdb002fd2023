package timing

import (
	"math/rand/v2"
	"time"
)

const (
	// AttemptTimeout lets an owner use its full 1.5 s, within the promised 2 s.
	AttemptTimeout = 1700 * time.Millisecond
	// The delay before a retry starts at FirstRetryDelay, so a short outage costs little.
	// It doubles up to MaxRetryDelay, so a long one gets few requests.
	FirstRetryDelay = 100 * time.Millisecond
	MaxRetryDelay   = time.Second
)

// DrawBackoff returns a jittered delay for the retry that follows retryCount others.
func DrawBackoff(random *rand.Rand, firstDelay time.Duration, retryCount int) time.Duration {
	const maxDoublings = 4
	return AddJitter(random, min(min(firstDelay, MaxRetryDelay)<<min(retryCount, maxDoublings), MaxRetryDelay))
}

// AddJitter returns between half and one and a half of delay.
func AddJitter(random *rand.Rand, delay time.Duration) time.Duration {
	return delay/2 + time.Duration(random.Int64N(int64(delay)+1))
}
