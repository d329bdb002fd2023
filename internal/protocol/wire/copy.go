package wire

import (
	"encoding/binary"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// BootID is a random name for one start of a node.
type BootID uint64

// Cursor is a position in a node's write-ahead log. A node that restarts from
// an old disk reuses positions, so the cursor also names the start that it read.
type Cursor struct {
	Boot     BootID
	Position locator.Position
}

func (cursor *Cursor) Code(c *codec.Coder) {
	codec.Uint64(c, &cursor.Boot)
	codec.Uint(c, &cursor.Position)
}

// Scan asks for summaries of the records between two cursors. A node answers only if
// To names its current start.
type Scan struct {
	ID       RequestID
	From, To Cursor
	// Limit is the most summaries that the reply may have.
	Limit uint32
	// Reader is the slot of the owner that has read up to From: the sender, or the source of its refill.
	Reader uint8
	// Horizon is zero, or a cursor that the log must include for From to count.
	Horizon Cursor
	// Covered has the exports whose records the sender has. The reply may omit what was imported from those.
	Covered []ExportID
}

func (*Scan) Kind() Kind { return kindScan }

func (m *Scan) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.From.Code(c)
	m.To.Code(c)
	codec.Uint(c, &m.Limit)
	codec.Uint(c, &m.Reader)
	m.Horizon.Code(c)
	codec.Slice(c, &m.Covered, (*ExportID).Code)
}

// CopyHeader is common to the replies of a copy. It depends on the sender's
// whole registry log, which names the keys and justifies any pruned gap.
type CopyHeader struct {
	Dependency
	ID RequestID
	// RelocationEnd is how far the copy must read to find the records that
	// pruning moved to the end of the log, and those of Covered.
	RelocationEnd locator.Position
	// Covered has the exports whose records the log has.
	Covered []ExportID
}

func (h *CopyHeader) Code(c *codec.Coder) {
	h.Checkpoint.Code(c)
	h.ID.Code(c)
	codec.Uint(c, &h.RelocationEnd)
	codec.Slice(c, &h.Covered, (*ExportID).Code)
}

// ScanReply answers a Scan up to position Next.
type ScanReply struct {
	CopyHeader
	Summaries []locator.Summary
	Next      locator.Position
}

func (*ScanReply) Kind() Kind { return kindScanReply }

// summarySize is the size of: space (4) | round (8) | fingerprint (8) | position (8).
// The fields have fixed widths because varints would cost too much CPU: in a group of five,
// each owner sends each record's summary to four peers.
const summarySize = 28

func (m *ScanReply) Code(c *codec.Coder) {
	m.CopyHeader.Code(c)
	order := binary.LittleEndian
	codec.FixedSlice(c, &m.Summaries, summarySize, func(s *locator.Summary, data []byte) {
		order.PutUint32(data, s.Key.Space)
		order.PutUint64(data[4:], s.Key.Round)
		order.PutUint64(data[12:], s.Fingerprint)
		order.PutUint64(data[20:], uint64(s.Position))
	}, func(s *locator.Summary, data []byte) {
		s.Key = locator.Key{Space: order.Uint32(data), Round: order.Uint64(data[4:])}
		s.Fingerprint, s.Position = order.Uint64(data[12:]), locator.Position(order.Uint64(data[20:]))
	})
	codec.Uint(c, &m.Next)
}

// Fetch asks the start named by Boot for the records at some scanned positions.
type Fetch struct {
	ID        RequestID
	Boot      BootID
	Positions []locator.Position
}

func (*Fetch) Kind() Kind { return kindFetch }

func (m *Fetch) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint64(c, &m.Boot)
	codec.Slice(c, &m.Positions, func(position *locator.Position, c *codec.Coder) { codec.Uint(c, position) })
}

// StoredRecord is an encoded record with its key.
type StoredRecord struct {
	Key   locator.Key
	Value []byte
}

// FetchReply answers a Fetch.
type FetchReply struct {
	CopyHeader
	Records []StoredRecord
}

func (*FetchReply) Kind() Kind { return kindFetchReply }

func (m *FetchReply) Code(c *codec.Coder) {
	m.CopyHeader.Code(c)
	codec.Slice(c, &m.Records, func(stored *StoredRecord, c *codec.Coder) {
		codeKey(&stored.Key, c)
		c.Bytes(&stored.Value)
	})
}

// Repair asks a peer, active or not, for the records that a salvage has lost.
type Repair struct{ Keys []locator.Key }

func (*Repair) Kind() Kind { return kindRepair }

func (m *Repair) Code(c *codec.Coder) { codec.Slice(c, &m.Keys, codeKey) }

// RepairReply has those of a Repair's records that its sender stores.
type RepairReply struct{ FetchReply }

func (*RepairReply) Kind() Kind { return kindRepairReply }
