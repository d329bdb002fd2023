package wire

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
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

// WitnessReply has the highest reports that its sender knows
// of the receiver's group. It answers a WitnessQuery. With a zero ID, it opens a connection or answers
// a Report that is lower than an earlier one.
type WitnessReply struct {
	ID           RequestID
	Observations []Observation
	// GroupCount is from the sender's registry log. It tells a node with an old log
	// that its witnesses have changed.
	GroupCount uint32
	// Fenced is the receiver's element of the sender's vector, if both are in one group.
	Fenced quorum.Incarnation
	// KnownStale means that the sender's disk may lack reports: it is known stale, or was never active.
	KnownStale bool
	// History has only Reports, unless both nodes are in one group.
	History History
	Log     LogHead
	// HasAnchorPath means that the sender's config.json sets anchorPath.
	HasAnchorPath bool
}

func (*WitnessReply) Kind() Kind { return kindWitnessReply }

func (m *WitnessReply) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Slice(c, &m.Observations, (*Observation).Code)
	codec.Uint(c, &m.GroupCount)
	codec.Uint64(c, &m.Fenced)
	c.Bool(&m.KnownStale)
	m.History.Code(c)
	m.Log.Code(c)
	c.Bool(&m.HasAnchorPath)
}

// History is what a node remembers of earlier starts.
type History struct {
	// ColdStarts are the latest of the node's group, oldest first.
	ColdStarts []ColdStart
	// Reports has the highest report from each recent incarnation of each observed node.
	Reports []Observation
	// Incarnations has, by slot and ascending, the latest incarnations that have sent a Fence.
	Incarnations [topology.MaxReplicas][]quorum.Incarnation
	// IsUnchecked means that the sender's disk may come from a copy of the mesh that ran in isolation.
	IsUnchecked bool
}

func (h *History) Code(c *codec.Coder) {
	codec.Slice(c, &h.ColdStarts, (*ColdStart).Code)
	codec.Slice(c, &h.Reports, (*Observation).Code)
	for slot := range h.Incarnations {
		codec.Slice(c, &h.Incarnations[slot], func(incarnation *quorum.Incarnation, c *codec.Coder) { codec.Uint64(c, incarnation) })
	}
	c.Bool(&h.IsUnchecked)
}

// ColdStart describes the disks of the owners that were recovering in one cold start.
type ColdStart struct {
	Disks []StartedDisk
	// RestoreID is the group's last restore before the start.
	RestoreID uint64
}

func (s *ColdStart) Code(c *codec.Coder) {
	codec.Slice(c, &s.Disks, (*StartedDisk).Code)
	codec.Uint(c, &s.RestoreID)
}

// StartedDisk says that Incarnation of a node started from a disk with Progress.
type StartedDisk struct {
	Node        topology.NodeID
	Progress    Progress
	Incarnation quorum.Incarnation
	KnownStale  bool
}

func (d *StartedDisk) Code(c *codec.Coder) {
	codec.Uint(c, &d.Node)
	d.Progress.Code(c)
	codec.Uint64(c, &d.Incarnation)
	c.Bool(&d.KnownStale)
}
