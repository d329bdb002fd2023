package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/replica"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// markScan is what a search of the log needs; it runs off the event loop.
type markScan struct {
	node  topology.NodeID
	store *storage.Store
	end   wire.Cursor
	now   time.Time
	// skippedUnixMilli follows the pruned marks that the store has never had.
	skippedUnixMilli uint64
	// endorsedEpochs and clockGaps qualify the summaries.
	endorsedEpochs *replica.EndorsedEpochs
	clockGaps      replica.ClockGaps
	markSelector
	// unverifiedSelector is nil unless the caller checks the unverified records. Otherwise authenticator does.
	unverifiedSelector markSelector
	authenticator      *scanAuthenticator
	job                pacing.Pacer
	// These are the memory of readRecordsOfPeriod.
	values  []byte
	scanned []scannedRecord
}

func (s *server) ScanMarks(ctx context.Context, request *qcmeshv1.ScanMarksRequest) (*qcmeshv1.ScanMarksResponse, error) {
	newSelector, err := parseMarkSelection(request)
	if err != nil {
		return nil, newArgumentError(err)
	}
	start, err := parseMarkPageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	if err := s.syncLogIfShorter(ctx, request.MinLogSize); err != nil {
		return nil, err
	}
	scan, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*markScan, error)) {
		if !v.Replica.IsServing() || v.Registry.Size() < request.MinLogSize {
			done(nil, fmt.Errorf("%w: %s is not active, or lacks registry log entries", host.ErrUnavailable, v.ID))
			return
		}
		v.RunWhenDurable(func() { // Marks from before a seal may not be durable yet.
			end := wire.Cursor{Boot: v.Recovery.GetStatus().Boot, Position: v.GetDurableEnd()}
			done(&markScan{
				node: v.ID, store: s.loop.GetStore(), end: end, now: v.Replica.GetAgeReferenceTime(),
				skippedUnixMilli: v.Replica.GetSkippedUnixMilli(), markSelector: newSelector(v.Registry),
				endorsedEpochs: v.Replica.CopyEndorsedEpochs(), clockGaps: v.Replica.CopyClockGaps(),
			}, nil)
		})
	})
	if err != nil {
		return nil, err
	}
	scan.job = *s.loop.GetPacing().StartJob()
	if selector, isRange := scan.markSelector.(rangeSelector); isRange && request.IncludeUnverified {
		scan.unverifiedSelector = unverifiedSelector{selector}
	}
	scan.authenticator = s.newScanAuthenticator(ctx, &scan.job)
	page, err := scan.readSteps(ctx, start)
	if err == nil && page.NextPageToken == "" && request.IncludePrunedTime {
		// It follows the reads, so it covers every mark that a prune has hidden from them.
		var prunedTime uint64
		prunedTime, err = scan.store.GetPrunedTime()
		page.PrunedUnixTimeMs = int64(max(prunedTime, scan.skippedUnixMilli))
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	for _, summary := range page.EpochSummaries {
		summary.HasNoEndorsement = scan.endorsedEpochs.HasNoEndorsement(summary.EpochId)
		// A later LatestMarkUnixTimeMs could let an earlier epoch expire.
		summary.EarliestUnixTimeMs, summary.LatestUnixTimeMs = scan.clockGaps.CorrectTime(summary.EarliestUnixTimeMs), scan.clockGaps.CorrectTime(summary.LatestUnixTimeMs)
	}
	return page, nil
}

// syncLogIfShorter tries to fetch the registry log up to minSize. A later event of the loop
// follows the flush in which the prunes of those entries are passed to the store.
func (s *server) syncLogIfShorter(ctx context.Context, minSize uint64) error {
	if minSize == 0 {
		return nil
	}
	_, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*struct{}, error)) {
		if v.Registry.Size() >= minSize || !v.Replica.IsServing() {
			done(nil, nil)
			return
		}
		v.Log.Syncer.Sync(func(error) { done(nil, nil) }) // The caller checks the size again.
	})
	return err
}

// readSteps joins the results of readPage to one response.
func (m *markScan) readSteps(ctx context.Context, start markCursor) (*qcmeshv1.ScanMarksResponse, error) {
	page := &qcmeshv1.ScanMarksResponse{NodeId: m.node.String(), UnixTimeMs: m.now.UnixMilli()}
	for deadline := time.Now().Add(markPageDuration); ; {
		step, err := m.readPage(start, markStepLength)
		if err != nil {
			return nil, err
		}
		page.Marks, page.EpochMarks = append(page.Marks, step.Marks...), append(page.EpochMarks, step.EpochMarks...)
		page.EpochSummaries, page.UnverifiedMarks = append(page.EpochSummaries, step.EpochSummaries...), append(page.UnverifiedMarks, step.UnverifiedMarks...)
		page.NextPageToken, page.ResumeToken = step.NextPageToken, step.ResumeToken
		m.job.PauseIfDue()
		// A step that makes no progress has reached m.end, which only the next page renews.
		if step.NextPageToken == "" || step.NextPageToken == formatMarkPageToken(start) ||
			len(page.Marks)+len(page.EpochMarks)+len(page.UnverifiedMarks)+len(page.EpochSummaries) >= maxPageMarks || time.Now().After(deadline) || ctx.Err() != nil {
			return page, ctx.Err()
		}
		if start, err = parseMarkPageToken(step.NextPageToken); err != nil {
			return nil, err
		}
	}
}

// readPage returns the marks in up to limit records from start, or the summaries of the next epochs.
// A cursor from another boot restarts the scan.
func (m *markScan) readPage(start markCursor, limit int) (*qcmeshv1.ScanMarksResponse, error) {
	summarizer, isSummary := m.markSelector.(summarySelector)
	if start.boot != m.end.Boot {
		// Until the conversion ends, nearly all epochs are undated, and one pass over the log reads them all.
		start = markCursor{boot: m.end.Boot, listing: epochListing{isActive: isSummary && !m.store.IsConverting(), start: m.end.Position}}
	}
	if start.Position > m.end.Position {
		start.ScanCursor = storage.ScanCursor{Position: m.end.Position}
	}
	selection, isListing := storage.Selection{HasSpace: m.selectsEpoch, Period: m.getPeriod()}, isSummary && start.listing.isActive
	if undatedIDs := start.listing.undatedIDs; isListing && len(undatedIDs) == 0 {
		return m.listEpochs(summarizer, start)
	} else if isListing {
		selection.HasSpace = func(id uint32) bool { return slices.Contains(undatedIDs, id) && m.selectsEpoch(id) }
	}
	summaries, next, err := m.store.ScanSelected(selection, start.ScanCursor, m.end.Position, limit)
	if err != nil {
		return nil, err
	}
	page, err := m.readMarks(summaries)
	if err == nil && isSummary {
		err = m.raiseLatestUses(page.EpochSummaries)
	}
	if err != nil {
		return nil, err
	}
	// A prune may have moved records beyond m.end before the reads above reached them.
	isFinished := next.Position >= max(m.end.Position, m.store.GetRelocationEnd())
	if start.ScanCursor = next; isFinished && isListing {
		start.ScanCursor, start.listing.undatedIDs, isFinished = storage.ScanCursor{}, nil, false
	}
	if page.ResumeToken = formatMarkPageToken(start); !isFinished {
		page.NextPageToken = page.ResumeToken
	}
	return page, nil
}

// listEpochs returns the summaries of the next epochs from the index, and leaves those that it cannot date to the next steps.
func (m *markScan) listEpochs(selector summarySelector, cursor markCursor) (*qcmeshv1.ScanMarksResponse, error) {
	page, listing := new(qcmeshv1.ScanMarksResponse), &cursor.listing
	if listing.nextID >= selector.epochCount {
		page.ResumeToken = formatMarkPageToken(markCursor{boot: cursor.boot, ScanCursor: storage.ScanCursor{Position: listing.start}})
		return page, nil
	}
	lastID := min(listing.nextID+maxPageMarks, selector.epochCount) - 1
	var spaces []storage.SpaceSummary
	for firstID := listing.nextID; firstID <= lastID; firstID += markStepLength {
		added, err := m.store.ListSpaces(firstID, min(firstID+markStepLength-1, lastID))
		if err != nil {
			return nil, err
		}
		spaces = append(spaces, added...)
		m.job.PauseIfDue()
	}
	listing.nextID = lastID + 1
	for _, space := range spaces {
		switch times := space.Times; {
		case !selector.selectsEpoch(space.Space) || times == storage.Times{}:
		case times.IsUnknown(), times.Earliest == 0: // The latter has only unverified records.
			listing.undatedIDs = append(listing.undatedIDs, space.Space)
		default:
			page.EpochSummaries = append(page.EpochSummaries, &qcmeshv1.EpochSummary{
				EpochId: space.Space, EarliestUnixTimeMs: int64(times.Earliest), LatestMarkUnixTimeMs: int64(times.Latest), LatestUnixTimeMs: int64(times.LatestUse),
			})
		}
		if len(listing.undatedIDs) == maxUndatedEpochCount {
			listing.nextID = space.Space + 1
			break
		}
	}
	page.ResumeToken = formatMarkPageToken(cursor)
	page.NextPageToken = page.ResumeToken
	return page, nil
}

// raiseLatestUses adds the uses that the index knows of. A scan may skip a superseded record, whose successor
// can have the earlier time of another owner's clock.
func (m *markScan) raiseLatestUses(summaries []*qcmeshv1.EpochSummary) error {
	for _, summary := range summaries {
		spaces, err := m.store.ListSpaces(summary.EpochId, summary.EpochId)
		if err != nil {
			return err
		}
		for _, space := range spaces {
			summary.LatestUnixTimeMs = max(summary.LatestUnixTimeMs, int64(space.Times.LatestUse))
		}
	}
	return nil
}

// readMarks returns what the selector takes from the records of summaries, without the marks that have since become void.
func (m *markScan) readMarks(summaries []storage.Summary) (*qcmeshv1.ScanMarksResponse, error) {
	scanned, err := m.readRecordsOfPeriod(summaries)
	if err != nil {
		return nil, err
	}
	voidMarks := make(map[storage.Key][]record.Mark, len(scanned))
	for index := range scanned {
		voidMarks[scanned[index].key] = nil
	}
	for _, summary := range summaries {
		if marks, isScanned := voidMarks[summary.Key]; isScanned && marks == nil {
			if voidMarks[summary.Key], err = m.readLaterVoidMarks(summary); err != nil {
				return nil, err
			}
			m.job.RecordStep()
		}
	}
	page := new(qcmeshv1.ScanMarksResponse)
	unverifiedCount := 0
	for index := range scanned {
		next := &scanned[index]
		next.stored.Record.Marks = slices.DeleteFunc(next.stored.Record.Marks, func(mark record.Mark) bool {
			return slices.ContainsFunc(voidMarks[next.key], func(void record.Mark) bool { return void.Digest == mark.Digest })
		})
		switch {
		case !next.stored.IsUnverified:
			m.addRecord(page, next.key, &next.stored.Record)
		case m.unverifiedSelector != nil:
			m.unverifiedSelector.addRecord(page, next.key, &next.stored.Record)
		default:
			*next, scanned[unverifiedCount] = scanned[unverifiedCount], *next
			unverifiedCount++
		}
	}
	return page, m.authenticator.visitAuthentic(scanned[:unverifiedCount], func(key storage.Key, stored *record.Record) { m.addRecord(page, key, stored) })
}

// readRecordsOfPeriod returns those records of summaries that have a mark in the selector's period. They are valid until the next call.
func (m *markScan) readRecordsOfPeriod(summaries []storage.Summary) ([]scannedRecord, error) {
	positions := make([]storage.Position, len(summaries))
	for index, summary := range summaries {
		positions[index] = summary.Position
	}
	var decodeErr error
	var coder codec.Coder
	count := 0
	m.values, m.scanned = m.values[:0], slices.Grow(m.scanned[:0], len(summaries))[:len(summaries)]
	err := m.store.ReadRecords(positions, func(key storage.Key, value []byte) {
		next, start := &m.scanned[count], len(m.values)
		next.key, m.values = key, append(m.values, value...)
		if decodeErr = cmp.Or(decodeErr, coder.Decode(m.values[start:], &next.stored)); m.getPeriod().Overlaps(host.GetMarkPeriod(&next.stored.Record)) {
			count++
		} else {
			m.values = m.values[:start]
		}
		m.job.RecordStep()
	})
	return m.scanned[:count], errors.Join(err, decodeErr)
}

// readLaterVoidMarks returns the void marks in the latest version of a record, unless that is the scanned one.
func (m *markScan) readLaterVoidMarks(scanned storage.Summary) ([]record.Mark, error) {
	fingerprint, isFound, err := m.store.GetFingerprint(scanned.Key)
	if err != nil || !isFound || fingerprint == scanned.Fingerprint {
		return nil, err
	}
	var latest record.Stored
	value, err := m.store.GetCopy(scanned.Key)
	if err == nil && value != nil {
		err = codec.Decode(value, &latest)
	}
	return latest.Record.VoidMarks, err
}
