package eventloop

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// writeSample is the end of a store's log at some time.
type writeSample struct {
	end     storage.Position
	takenAt time.Time
}

// sampleWrites takes a new sample once the previous one is acknowledged. Call it only on the loop.
func (l *Loop) sampleWrites() {
	if v := l.verifier; v.Err() == nil && v.GetDurableEnd() >= l.store.sample.end {
		l.store.sample = writeSample{end: l.store.GetEnd(), takenAt: v.Now()}
	}
}

// IsDiskStalled reports whether a write has waited for the store or the anchor for longer
// than maxWriteDuration. Call it only on the loop.
func (l *Loop) IsDiskStalled() bool {
	v, sample := l.verifier, l.store.sample
	return v.Err() == nil && v.GetDurableEnd() < sample.end && v.Now().Sub(sample.takenAt) > maxWriteDuration
}
