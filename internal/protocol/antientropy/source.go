package antientropy

import (
	"cmp"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// source is the state of the copies from one start of a peer.
type source struct {
	slot      int
	isCopying bool
	startTime time.Time
	target    wire.Cursor
	// pass is nil between copies.
	pass   *pass
	window window
	rate   measuredRate
	// spare is the buffer of the last scan reply.
	spare []storage.Summary
}

// pass is one scan of a peer's log, from the cursor to end. The cursor is saved only when it has
// finished: the scan may have missed a record that pruning moved ahead or that a later version
// replaced, and a rollback of the peer would bring that record back.
type pass struct {
	// next is where the scan continues. end rises with the MinEnd of each reply.
	next, end wire.Cursor

	// comparison is not nil while one runs. Its result is selection, where nil means all keys.
	comparison *comparison
	selection  storage.Selection
	// comparedEnd is end as of the first comparison.
	comparedEnd wire.Cursor
	// needsLease means that the pass waits while another peer serves a large difference.
	needsLease bool

	// query is a wire.Split or a wire.Scan. It runs while earlier records are fetched.
	query request
	// isCheckingReply means that the reply to query is being compared with the store, off the loop.
	isCheckingReply bool

	// unchecked are the summaries before next that have been neither matched nor requested, in log order.
	unchecked []storage.Summary
	// isBlocked means that unchecked waits for another fetch of its first key.
	isBlocked bool
	pipeline  pipeline
	fetches   []*fetch
}

func (p *pass) isScanned() bool {
	return p.next.Boot == p.end.Boot && p.next.Position >= p.end.Position
}

// getDistance returns the bytes of log left to scan. For a cursor into an earlier start, which only
// the peer can resolve, it returns 0 until the first scan reply.
func (p *pass) getDistance() storage.Position {
	if p.next.Boot != p.end.Boot && p.next.Position > 0 {
		return 0
	}
	return p.end.Position - min(p.next.Position, p.end.Position)
}

// getJoinedEnd returns the first record that may not be joined yet.
func (p *pass) getJoinedEnd() wire.Cursor {
	joined := p.next
	if len(p.unchecked) > 0 {
		joined.Position = p.unchecked[0].Position
	}
	for _, open := range p.fetches {
		joined.Position = min(joined.Position, open.firstPosition)
	}
	return joined
}

// getFinalCursor returns the cursor of a finished pass. After comparedEnd, the peer may have
// written keys outside the selection.
func (p *pass) getFinalCursor() wire.Cursor { return cmp.Or(p.comparedEnd, p.next) }

// interruptPass abandons the open requests and the selection, which other copies will outdate.
// The scan need not start over with a new selection: a key that any comparison has left out is
// joined up to comparedEnd, and any other was selected throughout.
func (c *Copier) interruptPass(s *source) {
	p := s.pass
	if p == nil {
		return
	}
	for _, abandoned := range p.fetches {
		c.releaseKeys(abandoned)
	}
	s.pass = &pass{next: p.getJoinedEnd(), end: p.end, comparedEnd: p.comparedEnd}
}
