package storage

import (
	"bytes"
	"hash/crc32"
)

// MaxValueSize is the length limit of a value.
const MaxValueSize = 1<<24 - 1

const (
	headerSize          = 32
	valueChecksumOffset = 24
	// sectorSize is the unit that a disk writes, and so the unit that a power loss can destroy.
	sectorSize = 4096
	// minPaddingUnit is the multiple to which format version 2 padded batches.
	minPaddingUnit = 512

	recordTag      = 0xD0
	batchStartFlag = 1
	batchEndFlag   = 2
	paddingByte    = 0xA7 // Not zero, so that a zeroed sector is not mistaken for padding.
)

var padding = bytes.Repeat([]byte{paddingByte}, sectorSize)

// entry is the index's view of a record. The key is flattened to fit 32 bytes.
type entry struct {
	round       uint64
	fingerprint uint64
	position    Position
	space       uint32
	valueLength uint32
}

func newEntry(key Key, fingerprint uint64, position Position, valueLength uint32) entry {
	return entry{round: key.Round, space: key.Space, fingerprint: fingerprint, position: position, valueLength: valueLength}
}

func (e *entry) getKey() Key      { return Key{Space: e.space, Round: e.round} }
func (e *entry) getSize() int     { return headerSize + int(e.valueLength) }
func (e *entry) getEnd() Position { return e.position + Position(e.getSize()) }

func (e *entry) getSummary() Summary {
	return Summary{Key: e.getKey(), Fingerprint: e.fingerprint, Position: e.position}
}

// record is a verified log record.
type record struct {
	entry
	tag   byte
	value []byte
}

func alignToSector(position Position) Position {
	return (position + sectorSize - 1) &^ (sectorSize - 1)
}

// appendPadding appends the padding of a batch whose last record ends at end.
func appendPadding(buffer []byte, end Position) []byte {
	return append(buffer, padding[:alignToSector(end)-end]...)
}

// appendRecord appends a record without batch flags and checksums; sealRecord adds them.
func appendRecord(buffer []byte, key Key, fingerprint uint64, value []byte) []byte {
	buffer = littleEndian.AppendUint32(buffer, recordTag|uint32(len(value))<<8)
	buffer = appendKey(buffer, key)
	buffer = littleEndian.AppendUint64(buffer, fingerprint)
	buffer = littleEndian.AppendUint64(buffer, 0)
	return append(buffer, value...)
}

func decodeValueLength(header []byte) uint32 { return littleEndian.Uint32(header) >> 8 }

// sealRecord completes the header of the one record in data. It does not write to the value.
func sealRecord(data []byte, flags byte, salt uint64, position Position) {
	data[0] |= flags
	header := littleEndian.AppendUint32(data[:valueChecksumOffset], crc32.Checksum(data[headerSize:], crcTable))
	sealBlock(header, 0, salt, uint64(position))
}

func isRecordTag(tag byte) bool { return tag&^(batchStartFlag|batchEndFlag) == recordTag }

// decodeHeader returns the entry for header, if header was sealed with this salt and position.
func decodeHeader(header []byte, salt uint64, position Position) (decoded entry, valid bool) {
	if !isRecordTag(header[0]) {
		return entry{}, false
	}
	if _, valid := verifyBlock(header[:headerSize], salt, uint64(position)); !valid {
		return entry{}, false
	}
	return newEntry(decodeKey(header[4:]), littleEndian.Uint64(header[16:]), position, decodeValueLength(header)), true
}

// verifyValue reports whether the value of the one record in data matches its checksum.
func verifyValue(data []byte) bool {
	return littleEndian.Uint32(data[valueChecksumOffset:]) == crc32.Checksum(data[headerSize:], crcTable)
}
