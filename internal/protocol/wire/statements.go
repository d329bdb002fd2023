package wire

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// Statements transfers statements without a record to the group that now owns their keys, or copies them to a restarted owner of the sender's group.
// It depends on the sender's whole registry log.
type Statements struct {
	Dependency
	ID           RequestID
	Certificates []certificate.Certificate
}

func (*Statements) Kind() Kind { return kindStatements }

func (m *Statements) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	codec.Slice(c, &m.Certificates, codec.Certificate)
}

// StatementsReply confirms that an owner has compared and saved the statements.
type StatementsReply struct{ ID RequestID }

func (*StatementsReply) Kind() Kind { return kindStatementsReply }

func (m *StatementsReply) Code(c *codec.Coder) { m.ID.Code(c) }
