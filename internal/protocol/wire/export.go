package wire

import (
	"encoding/binary"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// ExportID names the records that one owner's log had at one moment. Unlike a cursor, it names
// no other records after a revert of that owner. A later export usually has a higher ID. None has 0.
type ExportID uint64

// Code implements codec.Value.
func (id *ExportID) Code(c *codec.Coder) { codec.Uint64(c, id) }

// Export describes a log that an empty disk imports.
type Export struct {
	ID  ExportID
	End Cursor
	// Size is the number of bytes that the log has before End.
	Size uint64
	// Copied says, by slot, how much of each other owner's log is joined into this one.
	Copied []Cursor
}

func (e *Export) Code(c *codec.Coder) {
	e.ID.Code(c)
	e.End.Code(c)
	codec.Uint(c, &e.Size)
	codec.Slice(c, &e.Copied, (*Cursor).Code)
}

// ExportRequest asks a peer for a new Export.
type ExportRequest struct{ ID RequestID }

func (*ExportRequest) Kind() Kind { return kindExportRequest }

func (m *ExportRequest) Code(c *codec.Coder) { m.ID.Code(c) }

// ExportReply answers an ExportRequest. Export.ID is 0 if the sender's cursors do not describe its log.
type ExportReply struct {
	ID     RequestID
	Export Export
}

func (*ExportReply) Kind() Kind { return kindExportReply }

func (m *ExportReply) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.Export.Code(c)
}

// RangeRead asks for the records of an export that start from From up to To, which may be any positions.
type RangeRead struct {
	Export   ExportID
	From, To locator.Position
	// Horizon is that of the earlier replies. A log that does not include it refuses the request.
	Horizon Cursor
}

func (*RangeRead) Kind() Kind { return kindRangeRead }

func (m *RangeRead) Code(c *codec.Coder) {
	m.Export.Code(c)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	m.Horizon.Code(c)
}

// RangeReply answers a RangeRead. It depends on the sender's whole registry log, as a CopyHeader does.
type RangeReply struct {
	Dependency
	Request RangeRead
	// Horizon follows each record that pruning has moved out of the range. It is zero in a refusal.
	Horizon Cursor
	// Next is at least Request.To, and no record starts between the two.
	Next locator.Position
	// Records are in the layout of AppendRangeRecord.
	Records []byte
}

func (*RangeReply) Kind() Kind { return kindRangeReply }

func (m *RangeReply) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.Request.Code(c)
	m.Horizon.Code(c)
	codec.Uint(c, &m.Next)
	c.Bytes(&m.Records)
}

// RangeRecord is an element of RangeReply.Records.
type RangeRecord struct {
	locator.Record
	// IsContested means that the value has a conflict or a void mark.
	IsContested bool
}

const (
	rangeHeaderSize = 24
	contestedFlag   = 1 << 31
)

// AppendRangeRecord appends: value length, plus contestedFlag (4) | space (4) | round (8) | fingerprint (8) | value.
func AppendRangeRecord(records []byte, added *RangeRecord) []byte {
	order, length := binary.LittleEndian, uint32(len(added.Value))
	if added.IsContested {
		length |= contestedFlag
	}
	records = order.AppendUint32(order.AppendUint32(records, length), added.Key.Space)
	return append(order.AppendUint64(order.AppendUint64(records, added.Key.Round), added.Fingerprint), added.Value...)
}

// CutRangeRecord returns the first of records, which it aliases, and the rest. isComplete is false if records is empty or truncated.
func CutRangeRecord(records []byte) (first RangeRecord, rest []byte, isComplete bool) {
	order := binary.LittleEndian
	if len(records) < rangeHeaderSize {
		return RangeRecord{}, records, false
	}
	length := order.Uint32(records)
	if uint64(length&^contestedFlag) > uint64(len(records)-rangeHeaderSize) {
		return RangeRecord{}, records, false
	}
	end := rangeHeaderSize + int(length&^contestedFlag)
	first.Key, first.Fingerprint = locator.Key{Space: order.Uint32(records[4:]), Round: order.Uint64(records[8:])}, order.Uint64(records[16:])
	first.Value, first.IsContested = records[rangeHeaderSize:end:end], length&contestedFlag != 0
	return first, records[end:], true
}
