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

// WitnessReply has the highest reports that the running sender has received from the receiver's group. It answers a
// WitnessQuery. With a zero ID, it opens a connection, or has a report that its receiver has forgotten.
type WitnessReply struct {
	ID           RequestID
	Observations []Observation
	// Fenced is the receiver's element of the sender's vector, if both are in one group.
	Fenced quorum.Incarnation
	// HasHistory is as in ReserveReply, for the receiver's group.
	HasHistory bool
	// MayLackHistory means that the sender's disk was never active, or that the sender is neither active nor trusted.
	MayLackHistory bool
	// IsNew means that the sender's disk was never active, and is not known to be stale.
	IsNew bool
	// ReportAgeMillis is the time since the receiver's observation arrived from that node, or 0 if that is unknown.
	ReportAgeMillis uint64
}

func (*WitnessReply) Kind() Kind { return kindWitnessReply }

func (m *WitnessReply) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Slice(c, &m.Observations, (*Observation).Code)
	codec.Uint64(c, &m.Fenced)
	c.Bool(&m.HasHistory)
	c.Bool(&m.MayLackHistory)
	c.Bool(&m.IsNew)
	codec.Uint(c, &m.ReportAgeMillis)
}
