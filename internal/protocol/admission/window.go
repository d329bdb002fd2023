package admission

import "github.com/wilhaven/qcmesh/internal/protocol/clientwire"

// Window limits the open requests of one identity, so that the excess waits where it costs the mesh nothing, and
// each request that is sent gets the votes of all its owners. It keeps their queue time near targetQueueTime.
// Among thousands of identities even one open request each is too many, and a Pacer takes over.
type Window struct{ size float64 }

// NewWindow returns a window of size requests.
func NewWindow(size int) Window { return Window{size: float64(size)} }

// GetSize returns the number of requests that may be open.
func (w *Window) GetSize() int { return int(w.size) }

// StopGrowth applies the load of declines, which arrive long before the votes of a backlog.
func (w *Window) StopGrowth(load clientwire.Load, openCount int) {
	if load.QueueTime > maxOptionalQueueTime {
		w.size = min(w.size, float64(openCount))
	}
}

// Adjust applies the load of an answer. openCount includes its request.
func (w *Window) Adjust(load clientwire.Load, openCount int) {
	switch excess := load.QueueTime - targetQueueTime; {
	case excess > 0 && openCount <= LightBurst:
		w.size = LightBurst
	case excess > 0:
		w.size = max(min(w.size, float64(openCount+1))-min(float64(excess)/float64(load.QueueTime), maxWindowDecrease), 1)
	case !load.IsHeavy && w.size < InitialWindow:
		w.size++
	case w.size < InitialWindow || float64(openCount) > w.size/2:
		w.size = min(w.size+windowIncrease, maxWindow)
	}
}
