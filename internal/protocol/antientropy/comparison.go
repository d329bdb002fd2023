package antientropy

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// recordKeys excludes the metadata, which is each node's own.
var recordKeys = locator.SpanSpaces(0, host.FirstMetadataSpace-1)

// comparison narrows a peer's keys to the spans that differ, breadth first. If a span has the same
// fingerprint here, this node holds the peer's latest record of each key in it.
type comparison struct {
	limits *Limits
	// pending are the spans that the peer has yet to split. selected need no further split.
	pending  []storage.SpanSummary
	selected []storage.Span
	// selectedKeyCount is the peer's estimate for selected.
	selectedKeyCount uint64
}

func newComparison(limits *Limits) *comparison {
	return &comparison{limits: limits, pending: []storage.SpanSummary{{Span: recordKeys, Count: math.MaxUint64}}}
}

// listNextSpans returns the first pending spans, which have at most maxTotalCount parts together.
func (c *comparison) listNextSpans(maxTotalCount int) (spans []storage.Span) {
	for _, next := range c.pending[:min(len(c.pending), maxTotalCount/c.limits.PartCount)] {
		spans = append(spans, next.Span)
	}
	return spans
}

// addParts replaces the first pending span by its differing parts. local has this node's summary of each.
func (c *comparison) addParts(parts, local []storage.SpanSummary) {
	parent := c.pending[0].Span
	c.pending = c.pending[1:]
	isFull := len(c.pending)+len(c.selected)+len(parts) > c.limits.MaxSpanCount
	extendsLast := false
	for index, part := range parts {
		isMostlyMissing := local[index].Count <= part.Count/mostlyMissingRatio
		switch {
		case part.Fingerprint == local[index].Fingerprint:
			// Without room for more spans, one covers all the differing parts.
			extendsLast = extendsLast && isFull
		case !isFull && !isMostlyMissing && part.Count > c.limits.MaxLeafKeyCount && part.Span != parent:
			c.pending = append(c.pending, part)
			extendsLast = false
		case extendsLast:
			c.selected[len(c.selected)-1].Last = part.Last
			c.selectedKeyCount += part.Count
		default:
			c.selected = append(c.selected, part.Span)
			c.selectedKeyCount += part.Count
			extendsLast = true
		}
	}
}

// selectPending ends a comparison in which a store has no fingerprints. The difference counts as large.
func (c *comparison) selectPending() {
	for _, next := range c.pending {
		c.selected = append(c.selected, next.Span)
	}
	c.pending, c.selectedKeyCount = nil, math.MaxUint64
}

func (c *Copier) advanceComparison(s *source) {
	p := s.pass
	if p.comparison == nil {
		p.comparison = newComparison(&c.limits)
		p.comparedEnd = cmp.Or(p.comparedEnd, p.end)
	}
	spans := p.comparison.listNextSpans(s.window.getSummaryCount())
	split := &wire.Split{ID: c.host.NewRequestID(), End: p.comparedEnd, Spans: spans, PartCount: uint32(c.limits.PartCount)}
	p.query = c.openRequest(s, split.ID, split)
}

func (c *Copier) handleSplitReply(s *source, m *wire.SplitReply) {
	p := s.pass
	if p.comparison == nil || len(m.Parts) > len(p.comparison.pending) || !p.acceptReply(&p.query, &m.CopyHeader) {
		return
	}
	var spans []storage.Span
	for _, part := range slices.Concat(m.Parts...) {
		spans = append(spans, part.Span)
	}
	s.window.observeSummaries(c.host.Now().Sub(p.query.sentAt), len(spans))
	p.isCheckingReply = true
	var local []storage.SpanSummary
	isConverting, durableEnd := m.IsConverting, c.host.GetDurableEnd()
	c.readStore(s, func(job *pacing.Pacer) (err error) {
		if local, err = summarizeInSteps(c.host.GetStore(), job, durableEnd, spans); errors.Is(err, storage.ErrConverting) {
			isConverting, err = true, nil
		}
		return err
	}, func() {
		p.isCheckingReply = false
		if isConverting {
			p.comparison.selectPending()
		} else {
			for _, parts := range m.Parts {
				p.comparison.addParts(parts, local)
				local = local[len(parts):]
			}
		}
		if len(p.comparison.pending) == 0 {
			c.finishComparison(s)
		}
	})
}

// summarizeInSteps is Store.SummarizeSpans with pauses.
func summarizeInSteps(store host.Store, job *pacing.Pacer, end storage.Position, spans []storage.Span) ([]storage.SpanSummary, error) {
	summaries := make([]storage.SpanSummary, 0, len(spans))
	for step := range slices.Chunk(spans, summarizeStepCount) {
		found, err := store.SummarizeSpans(end, step)
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, found...)
		job.PauseIfDue()
	}
	return summaries, nil
}

func (c *Copier) finishComparison(s *source) {
	p, result := s.pass, s.pass.comparison
	slices.SortFunc(result.selected, func(a, b storage.Span) int { return a.First.Compare(b.First) })
	p.comparison, p.selection = nil, result.selected
	switch {
	case len(result.selected) == 0:
		p.next = p.end
	case result.selectedKeyCount < c.limits.MinLeasedKeyCount:
	case c.lease.isAvailableTo(s):
		c.lease.grant(s, c.host.Now())
	default:
		c.waitForLease(s)
	}
}
