package wire

import "github.com/wilhaven/qcmesh/internal/base/codec"

// Ping asks a peer for an echo, which shows that its site is reachable.
type Ping struct{ IsEcho bool }

// Kind implements Message.
func (*Ping) Kind() Kind { return kindPing }

// Code implements codec.Value.
func (m *Ping) Code(c *codec.Coder) { c.Bool(&m.IsEcho) }
