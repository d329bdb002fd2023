package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// markPageLimits bound the size and the work of one page of ScanMarks.
type markPageLimits struct {
	// duration is the time after which a page ends, even if it is empty.
	duration time.Duration
	// byteCount may be exceeded by one step.
	byteCount int
	// scanLength bounds the records of one Store.Scan, and the epochs in a page of summaries.
	scanLength int
	// stepLength is the number of records or epochs that are read at once.
	stepLength int
}

// markStore is the part of storage.Store that a scan reads.
type markStore interface {
	ListSpaces(end storage.Position, firstSpace, lastSpace uint32, limit int) (spaces []storage.SpaceSummary, hasTimes bool, err error)
	ScanWithPacer(job *pacing.Pacer, buffer []storage.Summary, selection storage.Selection, from, to storage.Position, limit int) (storage.ScanPage, error)
	ReadRecords(positions []storage.Position, visit func(key storage.Key, value []byte)) error
	GetRelocationEnd() storage.Position
}

// markScan fills one page of ScanMarks. It runs off the event loop.
type markScan struct {
	store    markStore
	selector markSelector
	cursor   markCursor
	limits   markPageLimits
	job      *pacing.Pacer

	page      qcmeshv1.ScanMarksResponse
	byteCount int // an upper bound for page
}

func (s *server) ScanMarks(ctx context.Context, request *qcmeshv1.ScanMarksRequest) (*qcmeshv1.ScanMarksResponse, error) {
	newSelector, err := parseMarkSelection(request)
	if err != nil {
		return nil, newArgumentError(err)
	}
	cursor, err := parseMarkPageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	scan, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*markScan, error)) {
		if !v.Replica.IsServing() || v.GetRegistry().Size() < request.MinLogSize {
			done(nil, fmt.Errorf("%w: %s is not active, or lacks registry log entries", host.ErrUnavailable, v.GetID()))
			return
		}
		status := v.Replica.GetStatus()
		v.RunWhenDurable(func() { // Marks from before a seal may not be durable yet.
			first := markCursor{boot: status.Boot, incarnation: status.Incarnation, end: v.GetDurableEnd()}
			done(&markScan{store: s.loop.GetStore(), selector: newSelector(v.GetRegistry()), cursor: cursor.resumeOr(first), limits: defaultMarkPageLimits}, nil)
		})
	})
	if err != nil {
		return nil, err
	}
	scan.job = s.loop.GetPacing().StartJob()
	page, err := scan.readPage(ctx, request)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return page, nil
}

// readPage uses the times in the store's summaries, unless the store is being converted and has none.
func (m *markScan) readPage(ctx context.Context, request *qcmeshv1.ScanMarksRequest) (*qcmeshv1.ScanMarksResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, m.limits.duration)
	defer cancel()
	m.page.UnixTimeMs = time.Now().UnixMilli()
	selection := m.selector.getSelection()
	switch {
	case request.Summarize:
		if hasTimes, err := m.readSummaries(selection); hasTimes || err != nil {
			return &m.page, err
		}
	case len(request.EpochRanges) > 0 && request.MinUnixTimeMs > 0:
		var err error
		if selection, err = m.selectSpacesSince(selection, uint64(request.MinUnixTimeMs)); err != nil {
			return nil, err
		}
	}
	return &m.page, m.readLog(ctx, selection)
}

// visitSpaces calls visit for the spaces of selection from firstSpace on that have records, until it returns false.
// If the store has no times, it calls nothing.
func (m *markScan) visitSpaces(selection storage.Selection, firstSpace uint32, visit func(storage.SpaceSummary) bool) (hasTimes bool, err error) {
	for _, span := range selection {
		for next := max(span.First.Space, firstSpace); next <= span.Last.Space; {
			spaces, hasTimes, err := m.store.ListSpaces(m.cursor.end, next, span.Last.Space, m.limits.stepLength)
			if err != nil || !hasTimes {
				return false, err
			}
			m.job.PauseIfDue()
			for _, space := range spaces {
				if !visit(space) {
					return true, nil
				}
			}
			if len(spaces) < m.limits.stepLength {
				break
			}
			next = spaces[len(spaces)-1].Space + 1
		}
	}
	return true, nil
}

// readSummaries fills the page without reading a record, if the store has times.
func (m *markScan) readSummaries(selection storage.Selection) (hasTimes bool, err error) {
	return m.visitSpaces(selection, m.cursor.nextSpace, func(space storage.SpaceSummary) bool {
		if len(m.page.EpochSummaries) == m.limits.scanLength {
			m.cursor.nextSpace = space.Space
			m.page.NextPageToken = m.cursor.formatToken()
			return false
		}
		if space.Times != (storage.TimeRange{}) {
			m.page.EpochSummaries = append(m.page.EpochSummaries, &qcmeshv1.EpochSummary{
				EpochId: space.Space, EarliestUnixTimeMs: int64(space.Times.Earliest), LatestUnixTimeMs: int64(space.Times.Latest),
			})
		}
		return true
	})
}

// selectSpacesSince omits the spaces of selection whose summaries have no time from minUnixMilli on.
func (m *markScan) selectSpacesSince(selection storage.Selection, minUnixMilli uint64) (storage.Selection, error) {
	var recent storage.Selection
	hasTimes, err := m.visitSpaces(selection, 0, func(space storage.SpaceSummary) bool {
		if space.Times.Latest >= minUnixMilli {
			recent = appendSpaces(recent, space.Space, space.Space)
		}
		return true
	})
	if !hasTimes {
		return selection, err
	}
	return recent, nil
}

// readLog adds the records of selection to the page until it is large enough or ctx ends, and always makes progress.
func (m *markScan) readLog(ctx context.Context, selection storage.Selection) error {
	var buffer []storage.Summary
	for len(selection) > 0 {
		found, err := m.store.ScanWithPacer(m.job, buffer, selection, m.cursor.next, m.cursor.end, m.limits.scanLength)
		if err != nil {
			return err
		}
		unread, err := m.readRecords(ctx, found.Summaries)
		if err != nil {
			return err
		}
		buffer, m.cursor.next = found.Summaries, found.Next
		if len(unread) > 0 {
			m.cursor.next = unread[0].Position
		}
		// A prune may have moved records between the scan and their reads.
		m.cursor.end = max(m.cursor.end, found.MinEnd, m.store.GetRelocationEnd())
		if m.cursor.next == m.cursor.end {
			break
		}
		// A page with little room left would drop most of another scan's result.
		if m.byteCount >= m.limits.byteCount/4 || ctx.Err() != nil {
			m.page.NextPageToken = m.cursor.formatToken()
			break
		}
	}
	return nil
}

// readRecords adds the records of summaries to the page, and returns those for which it has no room or time.
func (m *markScan) readRecords(ctx context.Context, summaries []storage.Summary) (unread []storage.Summary, err error) {
	var (
		coder     codec.Coder
		stored    record.Record
		positions []storage.Position
		decodeErr error
	)
	for step := range slices.Chunk(summaries, m.limits.stepLength) {
		positions, summaries = positions[:0], summaries[len(step):]
		for _, summary := range step {
			positions = append(positions, summary.Position)
		}
		err := m.store.ReadRecords(positions, func(key storage.Key, value []byte) {
			if decodeErr == nil {
				decodeErr = coder.Decode(value, &stored)
			}
			if decodeErr == nil {
				m.byteCount += m.selector.addRecord(&m.page, key, &stored)
			}
			m.job.RecordStep()
		})
		if err = errors.Join(err, decodeErr); err != nil || m.byteCount >= m.limits.byteCount || ctx.Err() != nil {
			return summaries, err
		}
	}
	return nil, nil
}

// appendSpaces adds the spaces from first through last, which must follow those of selection.
func appendSpaces(selection storage.Selection, first, last uint32) storage.Selection {
	if count := len(selection); count > 0 && selection[count-1].Last.Space+1 == first {
		selection[count-1].Last.Space = last
		return selection
	}
	return append(selection, storage.Span{First: storage.Key{Space: first}, Last: storage.Key{Space: last, Round: math.MaxUint64}})
}
