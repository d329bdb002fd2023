package wire

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Fork tells a peer that its registry log differs from the sender's. The other
// fields let both nodes decide whose log is obsolete.
type Fork struct {
	// Checkpoint is the sender's, at a size at which the logs differ.
	Checkpoint registry.Checkpoint
	// RestoreID is the registry group's latest restore that the sender knows of.
	RestoreID uint64
	// Active means that the sender has finished recovery.
	Active bool
	// IsReply means that the receiver does not answer with its own Fork.
	IsReply bool
}

func (*Fork) Kind() Kind { return kindFork }

func (m *Fork) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	codec.Uint(c, &m.RestoreID)
	c.Bool(&m.Active)
	c.Bool(&m.IsReply)
}

// LogHead lets the receiver of a reply tell whether a restore has abandoned the sender's registry log.
type LogHead struct {
	Checkpoint registry.Checkpoint
	// RestoreID is that log's last restore of the receiver's group.
	RestoreID uint64
}

func (h *LogHead) Code(c *codec.Coder) {
	h.Checkpoint.Code(c)
	codec.Uint(c, &h.RestoreID)
}

// AddressProbe goes from a recovering node to its own address in the address book.
type AddressProbe struct{ Boot BootID }

func (*AddressProbe) Kind() Kind { return kindAddressProbe }

func (m *AddressProbe) Code(c *codec.Coder) { codec.Uint64(c, &m.Boot) }

// AddressInUse is an active node's answer to the AddressProbe of another copy of itself.
type AddressInUse struct{ AddressProbe }

func (*AddressInUse) Kind() Kind { return kindAddressInUse }
