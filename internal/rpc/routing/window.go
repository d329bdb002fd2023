package routing

import "time"

const (
	initialWindow = 512
	maxWindow     = 2048
	// A window is stable when a fifth of the responses report congestion.
	windowDecrease, windowIncrease = 0.5, 0.125
)

// window bounds a connection's open requests by what the verifier reports, so
// that excess calls wait in the client, where they cost the mesh nothing.
//
// Among thousands of clients, even one open request each may be too many. A hold
// at that size therefore pauses the connection, with exponential backoff.
type window struct {
	size        float64
	pauseCount  int
	pausedUntil time.Time
}

func (w *window) isFull(openCount int, now time.Time) bool {
	return openCount >= int(w.size) || w.pauseCount > 0 && now.Before(w.pausedUntil)
}

// adjustSize applies the load of a response that arrived with openCount open requests.
func (w *window) adjustSize(load Load, openCount int, now time.Time) {
	if load == LoadShed && w.size == 1 && openCount == 1 {
		w.pausedUntil = now.Add(computeBackoff(retryDelay, w.pauseCount))
		w.pauseCount++
		return
	}
	if w.pauseCount = max(min(w.pauseCount, maxBackoffSteps)-1, 0); load != LoadNormal {
		w.size = max(min(w.size, float64(openCount+1))-windowDecrease, 1)
	} else if w.size < initialWindow || float64(openCount) > w.size/2 {
		w.size = min(w.size+windowIncrease, maxWindow)
	}
}
