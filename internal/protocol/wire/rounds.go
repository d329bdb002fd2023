package wire

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// RoundQuery asks a fenced peer for the highest round of each key space from FirstSpace on.
type RoundQuery struct {
	ID RequestID
	// End is that of the peer's FenceReply. Only the same start of the peer answers.
	End        Cursor
	FirstSpace uint32
}

func (*RoundQuery) Kind() Kind { return kindRoundQuery }

func (m *RoundQuery) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.End.Code(c)
	codec.Uint(c, &m.FirstSpace)
}

// RoundReply is one page of the answer to a RoundQuery. It omits pruned spaces, so it depends
// on the peer's whole registry log.
type RoundReply struct {
	Dependency
	ID         RequestID
	FirstSpace uint32
	// HighestKeys has one key per space, in ascending order. It is empty on the last page.
	HighestKeys []locator.Key
}

func (*RoundReply) Kind() Kind { return kindRoundReply }

func (m *RoundReply) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	codec.Uint(c, &m.FirstSpace)
	codec.Slice(c, &m.HighestKeys, codeKey)
}
