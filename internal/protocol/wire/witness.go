package wire

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// WitnessQuery asks a witness or a peer what it has observed of the sender's group.
type WitnessQuery struct {
	ID RequestID
	// Active is false if a recovery waits for the answer.
	Active bool
}

func (*WitnessQuery) Kind() Kind { return kindWitnessQuery }

func (m *WitnessQuery) Code(c *codec.Coder) {
	m.ID.Code(c)
	c.Bool(&m.Active)
}

// WitnessReply has the highest reports that its sender knows from the receiver's
// group. It answers a WitnessQuery. With a zero ID, it opens a connection or answers
// a Report that is lower than an earlier one.
type WitnessReply struct {
	ID           RequestID
	Observations []Observation
	// GroupCount is from the sender's registry log. It tells a node with an old log
	// that its witnesses have changed.
	GroupCount uint32
	// Fenced is the receiver's element of the sender's vector, if both are in one group.
	Fenced quorum.Incarnation
}

func (*WitnessReply) Kind() Kind { return kindWitnessReply }

func (m *WitnessReply) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Slice(c, &m.Observations, (*Observation).Code)
	codec.Uint(c, &m.GroupCount)
	codec.Uint64(c, &m.Fenced)
}
