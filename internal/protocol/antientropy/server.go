package antientropy

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Server answers the requests of its peers' copies, from the store of one start of a node.
type Server struct {
	host *host.Host
	// boots has the log position at each start, oldest first. The last is the current one.
	boots   []wire.Cursor
	clients [topology.MaxReplicas]client
}

// client counts the requests of one peer that are being read. Their limits cap the memory and
// the share of the disk that copies take.
type client struct {
	queryCount, fetchCount int
	// isQueryOverdue tells the goroutine that reads a split or a scan that queryDeadline has passed.
	queryDeadline  time.Time
	isQueryOverdue atomic.Bool
	// summaries is a buffer that belongs to the scan being served.
	summaries []storage.Summary
}

// NewServer takes the log position at each known start of this node, with the current one last.
func NewServer(h *host.Host, boots []wire.Cursor) *Server {
	return &Server{host: h, boots: slices.Clone(boots)}
}

// Handle processes a request from the peer at slot, and ignores any other message.
func (s *Server) Handle(from host.Peer, slot int, message wire.Message) {
	switch m := message.(type) {
	case *wire.Split:
		s.handleSplit(from, &s.clients[slot], m)
	case *wire.Scan:
		s.handleScan(from, &s.clients[slot], m)
	case *wire.Fetch:
		s.handleFetch(from, &s.clients[slot], m)
	}
}

// Tick ends the splits and scans that have run for maxQueryDuration. The cost of a span varies by
// orders of magnitude, so a peer cannot size a request to fit its timeout.
func (s *Server) Tick() {
	for slot := range s.clients {
		if c := &s.clients[slot]; c.queryCount > 0 && s.host.IsDue(c.queryDeadline) {
			c.isQueryOverdue.Store(true)
		}
	}
}

func (c *client) startQuery(now time.Time) {
	c.queryDeadline = now.Add(maxQueryDuration)
	c.isQueryOverdue.Store(false)
}

func (s *Server) isCurrent(boot wire.BootID) bool { return boot == s.boots[len(s.boots)-1].Boot }

func (s *Server) isDurable(end wire.Cursor) bool {
	return s.isCurrent(end.Boot) && end.Position <= s.host.GetDurableEnd()
}

// resolveCursor returns the position up to which this log equals the log that a
// peer read to obtain cursor.
func (s *Server) resolveCursor(cursor wire.Cursor) storage.Position {
	boots := s.boots
	switch index := slices.IndexFunc(boots, func(boot wire.Cursor) bool { return boot.Boot == cursor.Boot }); index {
	case -1:
		return 0
	case len(boots) - 1:
		return cursor.Position
	default:
		// An old disk ends before the cursor, and later starts reuse the positions.
		return min(cursor.Position, boots[index+1].Position)
	}
}

func (s *Server) handleSplit(from host.Peer, c *client, m *wire.Split) {
	if c.queryCount > 0 || !s.isDurable(m.End) || m.PartCount == 0 || len(m.Spans)*int(m.PartCount) > maxSummaryCount {
		return
	}
	c.startQuery(s.host.Now())
	reply := &wire.SplitReply{CopyHeader: wire.CopyHeader{ID: m.ID}}
	s.serveRequest(from, &c.queryCount, reply, &reply.CopyHeader, func(job *pacing.Pacer) error {
		for _, span := range m.Spans {
			parts, err := s.host.GetStore().SplitSpan(m.End.Position, span, int(m.PartCount))
			if errors.Is(err, storage.ErrConverting) {
				reply.Parts, reply.IsConverting = nil, true
				return nil
			}
			if err != nil {
				return err
			}
			if reply.Parts = append(reply.Parts, parts); c.isQueryOverdue.Load() {
				break
			}
			job.PauseIfDue()
		}
		return nil
	}, func() {})
}

func (s *Server) handleScan(from host.Peer, c *client, m *wire.Scan) {
	if c.queryCount > 0 || !s.isDurable(m.To) || m.Limit == 0 || m.Limit > maxSummaryCount || len(m.Selection) > maxSpanCount {
		return
	}
	c.startQuery(s.host.Now())
	reply := &wire.ScanReply{
		CopyHeader: wire.CopyHeader{ID: m.ID, MinEnd: m.To.Position},
		Summaries:  reuse.Reset(c.summaries),
		Next:       min(s.resolveCursor(m.From), m.To.Position),
	}
	s.serveRequest(from, &c.queryCount, reply, &reply.CopyHeader, func(job *pacing.Pacer) error {
		return scanInSteps(s.host.GetStore(), job, &c.isQueryOverdue, m, reply)
	}, func() { c.summaries = reply.Summaries })
}

// scanInSteps advances reply.Next towards reply.MinEnd, with pauses. It follows a rising MinEnd
// itself: pruning can relocate more records in every round trip, so the peer might never reach it.
func scanInSteps(store host.Store, job *pacing.Pacer, isOverdue *atomic.Bool, m *wire.Scan, reply *wire.ScanReply) (err error) {
	// A step with a selection may read a whole index, so it takes all that the reply can hold.
	selection, stepCount := m.Selection, int(m.Limit)
	if len(selection) == 0 {
		selection, stepCount = storage.Selection{recordKeys}, scanStepCount
	}
	var page storage.ScanPage
	for sparseCount := 0; sparseCount < maxSparseStepCount && reply.Next < reply.MinEnd && len(reply.Summaries) < int(m.Limit); {
		limit := min(stepCount, int(m.Limit)-len(reply.Summaries))
		if page, err = store.Scan(page.Summaries, selection, reply.Next, reply.MinEnd, limit); err != nil {
			return err
		}
		reply.Summaries, reply.Next = append(reply.Summaries, page.Summaries...), page.Next
		reply.MinEnd = max(reply.MinEnd, page.MinEnd, store.GetRelocationEnd())
		if len(page.Summaries) < limit {
			sparseCount++
		}
		if isOverdue.Load() {
			break
		}
		job.PauseIfDue()
	}
	return nil
}

var valueBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (s *Server) handleFetch(from host.Peer, c *client, m *wire.Fetch) {
	if c.fetchCount >= maxOpenFetches || !s.isCurrent(m.Boot) || len(m.Positions) > maxWindowCount/2 {
		return
	}
	store, values := s.host.GetStore(), valueBufferPool.Get().(*[]byte)
	reply := &wire.FetchReply{CopyHeader: wire.CopyHeader{ID: m.ID}, Records: make([]wire.StoredRecord, 0, len(m.Positions))}
	s.serveRequest(from, &c.fetchCount, reply, &reply.CopyHeader, func(job *pacing.Pacer) error {
		*values = (*values)[:0]
		err := store.ReadRecords(m.Positions, func(key storage.Key, value []byte) {
			*values = append(*values, value...)
			reply.Records = append(reply.Records, wire.StoredRecord{Key: key, Value: (*values)[len(*values)-len(value):]})
			job.RecordStep()
		})
		if len(reply.Records) < len(m.Positions) {
			reply.MinEnd = store.GetRelocationEnd()
		}
		return err
	}, func() { valueBufferPool.Put(values) })
}

// serveRequest lets read fill reply off the event loop, sends it, and calls releaseBuffer.
func (s *Server) serveRequest(from host.Peer, openCount *int, reply wire.Message, header *wire.CopyHeader, read func(*pacing.Pacer) error, releaseBuffer func()) {
	h := s.host
	var policy pacing.Policy
	if h.IsActive() {
		policy = h.GetPacing()
	}
	*openCount++
	offloadRead(h, policy, read, func() {
		*openCount--
		header.Dependency = h.DependOn(h.GetRegistry().Size())
		h.Send(from, reply)
		releaseBuffer()
	})
}
