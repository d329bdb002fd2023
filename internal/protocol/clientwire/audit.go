package clientwire

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// MaxAuditedAcceptances bounds AuditRequest.Acceptances.
const MaxAuditedAcceptances = 4

// Acceptance is a digest that a client saw accepted.
type Acceptance struct {
	Key    certificate.Key
	Digest certificate.Digest
}

// GroupProgress has, by slot, the highest incarnation and Vote.End of an owner's votes.
type GroupProgress [topology.MaxReplicas]topology.Progress

// AuditRequest asks an owner whether it still has what a client remembers of its group.
type AuditRequest struct {
	ID          RequestID
	Checkpoint  Checkpoint
	Acceptances []Acceptance
	// Progress is nil unless the group has sent a Vote.End, so an earlier release never gets it.
	Progress *GroupProgress
}

func (m *AuditRequest) getKind() kind {
	if m.Progress == nil {
		return kindAuditRequest
	}
	return kindAuditRequestWithProgress
}

// Code implements codec.Value.
func (m *AuditRequest) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	m.Checkpoint.Code(c)
	codec.Slice(c, &m.Acceptances, func(acceptance *Acceptance, c *codec.Coder) {
		codec.Key(&acceptance.Key, c)
		codec.Digest(&acceptance.Digest, c)
	})
	if m.Progress != nil {
		for slot := range m.Progress {
			codec.Uint(c, &m.Progress[slot].Incarnation)
			codec.Uint(c, &m.Progress[slot].Position)
		}
	}
}

// AuditReply answers an AuditRequest.
type AuditReply struct {
	ID RequestID
	// HasCheckpoint is also false if the group has started from a majority of disks behind AuditRequest.Progress.
	HasCheckpoint bool
	// Confirmed has the indexes of the acceptances that the owner has a mark for,
	// or whose keys were pruned or restored.
	Confirmed bitset.Set
	// Vector has the incarnations that the owner had fenced before its reads. It is absent from the reply to a
	// request without RequestID.AcceptsAuditVector, whose sender knows only kindAuditReply.
	Vector    quorum.Vector
	HasVector bool
}

func (m *AuditReply) getKind() kind {
	if !m.HasVector {
		return kindAuditReply
	}
	return kindAuditReplyWithVector
}

// Code implements codec.Value.
func (m *AuditReply) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	c.Bool(&m.HasCheckpoint)
	codec.Uint(c, &m.Confirmed)
	if m.HasVector {
		m.Vector.Code(c)
	}
}
