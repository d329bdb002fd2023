package replica

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// The link sends the replies in order, at its rate.
func TestRangeWindowFillsALinkWithoutCausingResends(t *testing.T) {
	const duration = 20 * time.Second
	for _, link := range []struct {
		bytesPerSecond storage.Position
		roundTrip      time.Duration
	}{{250e3, 20 * time.Millisecond}, {2.5e6, 100 * time.Millisecond}, {125e6, 30 * time.Millisecond}, {600e6, 10 * time.Millisecond}} {
		type request struct {
			size              storage.Position
			sentAt, arrivesAt time.Duration
		}
		var open []request
		var now, idleAt time.Duration
		var openSize, receivedSize storage.Position
		for window := newRangeWindow(maxRangeSize); now < duration; open = open[1:] {
			for openSize < window.size && len(open) < maxOpenRangeReads {
				size := window.getRangeSize()
				idleAt = max(idleAt, now+link.roundTrip) + time.Duration(size)*time.Second/time.Duration(link.bytesPerSecond)
				open, openSize = append(open, request{size, now, idleAt}), openSize+size
			}
			first := open[0]
			now, openSize, receivedSize = first.arrivesAt, openSize-first.size, receivedSize+first.size
			if window.observeReply(first.size, now-first.sentAt); window.latency > 3*maxRangeLatency {
				t.Fatalf("%+v: a reply took %v, expected at most %v", link, window.latency, 3*maxRangeLatency)
			}
		}
		if expected := link.bytesPerSecond * storage.Position(duration/time.Second) * 9 / 10; receivedSize < expected {
			t.Errorf("%+v: received %d bytes, expected at least %d", link, receivedSize, expected)
		}
	}
}
