package wire

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// FirstStartQuery asks for the ID to which the registry log is to bind the receiver's group. Only an active node answers.
type FirstStartQuery struct{ ID RequestID }

func (*FirstStartQuery) Kind() Kind { return kindFirstStartQuery }

func (m *FirstStartQuery) Code(c *codec.Coder) { m.ID.Code(c) }

// FirstStartReply answers a FirstStartQuery.
type FirstStartReply struct {
	ID           RequestID
	FirstStartID registry.FirstStartID
}

func (*FirstStartReply) Kind() Kind { return kindFirstStartReply }

func (m *FirstStartReply) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.FirstStartID.Code(c)
}
