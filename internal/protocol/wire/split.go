package wire

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

func codeSpan(span *locator.Span, c *codec.Coder) {
	codeKey(&span.First, c)
	codeKey(&span.Last, c)
}

// Split asks for the range fingerprints of up to PartCount parts of each span, from a state that
// includes End. A node answers only if End names its current start.
type Split struct {
	ID        RequestID
	End       Cursor
	Spans     []locator.Span
	PartCount uint32
}

func (*Split) Kind() Kind { return kindSplit }

func (m *Split) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.End.Code(c)
	codec.Slice(c, &m.Spans, codeSpan)
	codec.Uint(c, &m.PartCount)
}

// SplitReply answers a Split.
type SplitReply struct {
	CopyHeader
	// Parts has, for each of the first spans, ascending parts that cover all its unpruned keys.
	Parts [][]locator.SpanSummary
	// IsConverting means that the sender's store has no range fingerprints yet.
	IsConverting bool
}

func (*SplitReply) Kind() Kind { return kindSplitReply }

func (m *SplitReply) Code(c *codec.Coder) {
	m.CopyHeader.Code(c)
	codec.Slice(c, &m.Parts, func(parts *[]locator.SpanSummary, c *codec.Coder) {
		codec.Slice(c, parts, func(part *locator.SpanSummary, c *codec.Coder) {
			codeSpan(&part.Span, c)
			codec.Uint(c, &part.Count)
			codec.Uint64(c, &part.Fingerprint)
		})
	})
	c.Bool(&m.IsConverting)
}
