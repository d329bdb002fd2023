package simulation

import (
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// listLatestRecords returns the latest record of each unpruned key of span, in key order.
// Its state is either the oldest that includes end, or all that is durable.
func (s *store) listLatestRecords(end storage.Position, span storage.Span) []logRecord {
	durableEnd := s.process.disk.end
	if end > durableEnd {
		reportViolation("the store's contract", "summary to %d, but the log is durable to %d", end, durableEnd)
	}
	end = drawElement(s.process.mesh.random, max(end, s.relocationEnd), durableEnd)
	latest := map[storage.Key]logRecord{}
	for _, stored := range s.records {
		if stored.Position < end && span.Contains(stored.Key) && !s.pruned.Contains(stored.Key) {
			latest[stored.Key] = stored
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b logRecord) int { return a.Key.Compare(b.Key) })
}

func summarizeRecords(span storage.Span, records []logRecord) storage.SpanSummary {
	summary := storage.SpanSummary{Span: span, Count: uint64(len(records))}
	for _, stored := range records {
		if !stored.isTombstone() {
			summary.Fingerprint += locator.HashRecord(stored.Key, stored.Fingerprint)
		}
	}
	return summary
}

func (s *store) ListSpaces(end storage.Position, firstSpace, lastSpace uint32, limit int) (spaces []storage.SpaceSummary, hasTimes bool, err error) {
	for _, stored := range s.listLatestRecords(end, locator.SpanSpaces(firstSpace, lastSpace)) {
		if len(spaces) == 0 || spaces[len(spaces)-1].Space != stored.Key.Space {
			spaces = append(spaces, storage.SpaceSummary{Space: stored.Key.Space})
		}
		last := &spaces[len(spaces)-1]
		last.HighestRound = stored.Key.Round
		last.Times = last.Times.Join(host.GetRecordTimes(stored.Key, stored.value))
	}
	return spaces[:min(len(spaces), limit)], true, nil
}

// checkFingerprints returns the error of a read of range fingerprints.
func (s *store) checkFingerprints() error {
	switch m := s.process.mesh; {
	case s.isReadFailing:
		return errInjected
	case m.now < s.conversionEnd:
		m.mark(comparisonDuringConversion)
		return storage.ErrConverting
	}
	return nil
}

func (s *store) SummarizeSpans(end storage.Position, spans []storage.Span) (summaries []storage.SpanSummary, err error) {
	if err := s.checkFingerprints(); err != nil {
		return nil, err
	}
	for _, span := range spans {
		summaries = append(summaries, summarizeRecords(span, s.listLatestRecords(end, span)))
	}
	return summaries, nil
}

func (s *store) SplitSpan(end storage.Position, span storage.Span, maxPartCount int) (parts []storage.SpanSummary, err error) {
	if err := s.checkFingerprints(); err != nil {
		return nil, err
	}
	records := s.listLatestRecords(end, span)
	for part := range slices.Chunk(records, max(1, (len(records)+maxPartCount-1)/maxPartCount)) {
		parts = append(parts, summarizeRecords(storage.Span{First: part[0].Key, Last: part[len(part)-1].Key}, part))
	}
	return parts, nil
}

// Scan omits, from some pages, the records that a durable version has replaced.
func (s *store) Scan(buffer []storage.Summary, selection storage.Selection, from, to storage.Position, limit int) (page storage.ScanPage, err error) {
	m, durable := s.process.mesh, &s.process.disk.image
	omitsSuperseded := !selection.IsAllKeys() && m.drawBool(m.copies.omissionRate)
	page.Summaries, page.Next, err = s.scanLog(buffer, from, to, limit)
	page.Summaries = slices.DeleteFunc(page.Summaries, func(found storage.Summary) bool {
		if !selection.Contains(found.Key) {
			return true
		}
		if !omitsSuperseded {
			return false
		}
		latest := durable.findRecord(found.Key)
		if latest != nil && latest.Position > found.Position {
			m.markIf(omittedVersion, latest.Position >= to)
			page.MinEnd = max(page.MinEnd, latest.Position+storage.Position(recordHeaderSize+len(latest.value)))
		}
		return latest == nil || latest.Position > found.Position
	})
	return page, err
}
