package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// rangeWindow bounds the requested bytes by the latency of the replies. In each round trip it grows or shrinks by half,
// so that a slow link queues no more than the resend interval.
type rangeWindow struct {
	size, maxRangeSize storage.Position
	latency            time.Duration
}

func newRangeWindow(maxRangeSize storage.Position) rangeWindow {
	return rangeWindow{size: maxRangeSize, maxRangeSize: maxRangeSize}
}

func (w *rangeWindow) getRangeSize() storage.Position {
	return min(w.size/minOpenRangeReads, w.maxRangeSize)
}

func (w *rangeWindow) observeReply(size storage.Position, latency time.Duration) {
	if w.latency = latency; latency > maxRangeLatency {
		w.size = max(w.size-min(size/2, w.size), w.maxRangeSize/minOpenRangeReads)
	} else {
		w.size = min(w.size+size/2, maxOpenRangeReads*w.maxRangeSize)
	}
}

// logRange is a requested part of an export.
type logRange struct {
	from, to         storage.Position
	sentAt, resendAt time.Time
	// records is nil until the reply arrives. That may raise to.
	records *[]byte
}

// rangeReader reads an export with several open requests.
type rangeReader struct {
	host   *host.Host
	source host.Peer
	export *wire.Export
	window rangeWindow
	// ranges are ascending. They have every position before next that takeRanges has not returned.
	ranges  []logRange
	next    storage.Position
	horizon wire.Cursor
	buffers reuse.FreeList[[]byte]
}

// sendRequests repeats those that are due, and adds others while the ranges span less than maxSize.
func (r *rangeReader) sendRequests(maxSize storage.Position) {
	h, openCount := r.host, 0
	var openSize, size storage.Position
	for index := range r.ranges {
		if part := &r.ranges[index]; part.records != nil {
			size += storage.Position(len(*part.records)) + 1
		} else if openCount, openSize = openCount+1, openSize+part.to-part.from; h.IsDue(part.resendAt) {
			r.sendRequest(part)
		}
	}
	for ; openCount < maxOpenRangeReads && openSize < r.window.size && size+openSize < maxSize && r.next < r.export.End.Position; openCount++ {
		part := logRange{from: r.next, to: min(r.next+r.window.getRangeSize(), r.export.End.Position), sentAt: h.Now}
		r.sendRequest(&part)
		r.ranges, r.next, openSize = append(r.ranges, part), part.to, openSize+part.to-part.from
	}
}

func (r *rangeReader) sendRequest(part *logRange) {
	part.resendAt = r.host.Now.Add(min(minCopyResendInterval+2*r.window.latency, copyTimeout/2))
	r.host.Send(r.source, &wire.RangeRead{Export: r.export.ID, From: part.from, To: part.to, Horizon: r.horizon})
}

// findRange returns the open range that m answers, or nil.
func (r *rangeReader) findRange(m *wire.RangeReply) *logRange {
	index := slices.IndexFunc(r.ranges, func(part logRange) bool {
		return part.records == nil && part.from == m.Request.From && part.to == m.Request.To
	})
	if index < 0 || m.Request.Export != r.export.ID {
		return nil
	}
	return &r.ranges[index]
}

// acceptReply stores the records of part, unless the source has restarted and has not confirmed the latest horizon.
func (r *rangeReader) acceptReply(part *logRange, m *wire.RangeReply) {
	switch {
	case m.Horizon.Boot == r.horizon.Boot:
		r.horizon.Position = max(r.horizon.Position, m.Horizon.Position)
	case m.Request.Horizon == r.horizon:
		r.horizon = m.Horizon
	default:
		return
	}
	r.window.observeReply(storage.Position(len(m.Records)), r.host.Now.Sub(part.sentAt))
	part.records = r.buffers.Take()
	*part.records = append((*part.records)[:0], m.Records...)
	if next := min(m.Next, r.export.End.Position); next > r.next {
		r.next = next // Pruning or a salvage has left a gap.
	}
}

func (r *rangeReader) isWaitingForReply() bool {
	return slices.ContainsFunc(r.ranges, func(part logRange) bool { return part.records == nil })
}

// takeRanges returns the first ranges once they have arrived, if they have size bytes or are the last. The
// ranges and all earlier ones then have the export's records before next.
func (r *rangeReader) takeRanges(size storage.Position) (taken []logRange, next storage.Position) {
	count, takenSize := 0, storage.Position(0)
	for ; count < len(r.ranges) && r.ranges[count].records != nil && takenSize < size; count++ {
		takenSize += storage.Position(len(*r.ranges[count].records)) + 1
	}
	if next = r.next; count < len(r.ranges) {
		next = r.ranges[count].from
	}
	if takenSize < size && next < r.export.End.Position {
		return nil, 0
	}
	taken = slices.Clone(r.ranges[:count])
	r.ranges = slices.Delete(r.ranges, 0, count)
	return taken, next
}
