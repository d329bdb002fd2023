package wire

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Gossip announces what the sender has, so that either side can catch up.
type Gossip struct {
	Checkpoint         registry.Checkpoint
	AddressBookVersion uint64
	// UnixMilli is the sender's clock.
	UnixMilli uint64
	// AddressBookHash tells two books of one version apart.
	AddressBookHash uint64
	// VotedEnd is zero unless the sender withholds entries of an earlier release. It is then the prefix of its stored log that its Paxos register has reached.
	VotedEnd registry.Checkpoint
}

func (*Gossip) Kind() Kind { return kindGossip }

func (m *Gossip) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	codec.Uint(c, &m.AddressBookVersion)
	codec.Uint(c, &m.UnixMilli)
	codec.Uint64(c, &m.AddressBookHash)
	if codec.Uint(c, &m.VotedEnd.Size); m.VotedEnd.Size > 0 {
		c.Array(m.VotedEnd.Head[:])
	} else if c.IsDecoding() {
		m.VotedEnd = registry.Checkpoint{}
	}
}

// LogPull asks for the registry log from StartIndex on.
type LogPull struct{ StartIndex uint64 }

func (*LogPull) Kind() Kind { return kindLogPull }

func (m *LogPull) Code(c *codec.Coder) { codec.Uint(c, &m.StartIndex) }

// LogEntries carries chosen entries that follow the checkpoint Start.
type LogEntries struct {
	Start   registry.Checkpoint
	Entries [][]byte
	// Latest is the sender's checkpoint, which may be beyond Entries.
	Latest registry.Checkpoint
	// RestoreID is the latest restore, of the sender's group or of the registry group, that
	// continues the sender's log.
	RestoreID uint64
	// IsConfirmed means that the sender is an active owner of the registry group, which continues its log.
	IsConfirmed bool
	// IsUnchecked means that the sender's log may be that of a backup which was booted in isolation.
	IsUnchecked bool
}

func (*LogEntries) Kind() Kind { return kindLogEntries }

func (m *LogEntries) Code(c *codec.Coder) {
	m.Start.Code(c)
	codec.Slice(c, &m.Entries, func(entry *[]byte, c *codec.Coder) { c.Bytes(entry) })
	m.Latest.Code(c)
	codec.Uint(c, &m.RestoreID)
	c.Bool(&m.IsConfirmed)
	c.Bool(&m.IsUnchecked)
}

// Proofs spreads evidence that is not in the registry log yet.
type Proofs struct{ Evidence []certificate.Evidence }

func (*Proofs) Kind() Kind { return kindProofs }

func (m *Proofs) Code(c *codec.Coder) { codec.Slice(c, &m.Evidence, codec.Evidence) }

// AddressBook carries a newer address book than the receiver announced.
type AddressBook struct{ Signed authority.Signed }

func (*AddressBook) Kind() Kind { return kindAddressBook }

func (m *AddressBook) Code(c *codec.Coder) { c.Bytes(&m.Signed) }
