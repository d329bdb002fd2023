package wire

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// RoundScan asks the start named by Boot, which has answered the sender's Fence, for its highest round in each space from First through Last.
type RoundScan struct {
	ID          RequestID
	Boot        BootID
	First, Last uint32
}

func (*RoundScan) Kind() Kind { return kindRoundScan }

func (m *RoundScan) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint64(c, &m.Boot)
	codec.Uint(c, &m.First)
	codec.Uint(c, &m.Last)
}

// RoundScanReply answers a RoundScan from First, which may be above the requested one. It omits pruned spaces.
type RoundScanReply struct {
	CopyHeader
	First uint32
	// Highest has a key for each space with authentic records. Only those in Outliers are above it.
	Highest, Outliers []locator.Key
}

func (*RoundScanReply) Kind() Kind { return kindRoundScanReply }

func (m *RoundScanReply) Code(c *codec.Coder) {
	m.CopyHeader.Code(c)
	codec.Uint(c, &m.First)
	codec.Slice(c, &m.Highest, codeKey)
	codec.Slice(c, &m.Outliers, codeKey)
}

// KeyCopy asks the start named by Boot, which has answered the sender's Fence, for one value. It depends on the key's epoch.
type KeyCopy struct {
	Dependency
	ID   RequestID
	Boot BootID
	Key  locator.Key
}

func (*KeyCopy) Kind() Kind { return kindKeyCopy }

func (m *KeyCopy) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	codec.Uint64(c, &m.Boot)
	codeKey(&m.Key, c)
}

// KeyCopyReply repeats a KeyCopy, but depends on the sender's whole registry log, which justifies a pruned value.
type KeyCopyReply struct {
	KeyCopy
	// Value is empty if the sender has none.
	Value record.Stored
}

func (*KeyCopyReply) Kind() Kind { return kindKeyCopyReply }

func (m *KeyCopyReply) Code(c *codec.Coder) {
	m.KeyCopy.Code(c)
	m.Value.Code(c)
}
