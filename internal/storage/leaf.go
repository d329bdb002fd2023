package storage

import (
	"math"
	"math/bits"
)

// The fields that a leaf stores as differences from their lowest values in it.
const (
	spaceField = iota
	roundField
	lengthField // Twice the value length, plus 1 for runEntry.hasPredecessor.
	positionField
	packedFieldCount
)

const (
	leafEntryCount  = 64
	leafHeaderSize  = 2 * keySize
	fingerprintSize = 8
	legacyEntrySize = 32
	// maxLeafBlockSize covers both kinds of leaves.
	maxLeafBlockSize = leafHeaderSize + leafEntryCount*legacyEntrySize + checksumSize
)

type packedFields [packedFieldCount]uint64

func (e *runEntry) getFields() packedFields {
	return packedFields{uint64(e.space), e.round, uint64(e.valueLength)<<1 | encodeFlag(e.hasPredecessor), uint64(e.position)}
}

// findLowestFields returns the lowest value of each field in entries.
func findLowestFields(entries []runEntry) packedFields {
	lowest := entries[0].getFields()
	for i := range entries {
		for field, value := range entries[i].getFields() {
			lowest[field] = min(lowest[field], value)
		}
	}
	return lowest
}

// leafFormat has the number of bits of each packed field, for all leaves of a section.
type leafFormat [packedFieldCount]uint8

var (
	widestLeafFormat = leafFormat{32, 64, 25, 64}
	// legacyLeafFormat stands for entries of legacyEntrySize bytes.
	legacyLeafFormat = leafFormat{math.MaxUint8}
)

// widenFor returns the narrowest format that fits both f and a leaf with entries.
func (f leafFormat) widenFor(entries []runEntry) leafFormat {
	lowest := findLowestFields(entries)
	var differences packedFields
	for i := range entries {
		for field, value := range entries[i].getFields() {
			differences[field] |= value - lowest[field]
		}
	}
	for field := range f {
		f[field] = max(f[field], uint8(bits.Len64(differences[field])))
	}
	return f
}

func (f leafFormat) isValid() bool {
	for field, width := range f {
		if width > widestLeafFormat[field] {
			return false
		}
	}
	return true
}

func (f leafFormat) getEntryBitCount() int {
	return int(f[spaceField]) + int(f[roundField]) + int(f[lengthField]) + int(f[positionField]) + 8*fingerprintSize
}

// getBlockSize returns the size of a leaf block with entryCount entries.
func (f leafFormat) getBlockSize(entryCount int) int {
	if f == legacyLeafFormat {
		return entryCount*legacyEntrySize + checksumSize
	}
	return leafHeaderSize + divideRoundingUp(entryCount*f.getEntryBitCount(), 8) + checksumSize
}

// appendLeaf appends the payload of a leaf with entries, which must fit f.
func (f leafFormat) appendLeaf(buffer []byte, entries []runEntry) []byte {
	lowest := findLowestFields(entries)
	buffer = littleEndian.AppendUint64(littleEndian.AppendUint32(buffer, uint32(lowest[spaceField])), lowest[roundField])
	writer := bitWriter{buffer: littleEndian.AppendUint64(littleEndian.AppendUint32(buffer, uint32(lowest[lengthField])), lowest[positionField])}
	for i := range entries {
		for field, value := range entries[i].getFields() {
			writer.writeBits(value-lowest[field], f[field])
		}
		writer.writeBits(entries[i].fingerprint, 8*fingerprintSize)
	}
	return writer.finishBytes()
}

// leaf decodes the payload of a leaf block.
type leaf struct {
	data       []byte
	format     leafFormat
	entryCount int
}

// readKey returns the key of the entry with index, and a reader of its other fields. The leaf must not be a legacy one.
func (l *leaf) readKey(index int) (Key, bitReader) {
	reader, key := bitReader{l.data, uint(8*leafHeaderSize + index*l.format.getEntryBitCount())}, decodeKey(l.data)
	key.Space += uint32(reader.readBits(l.format[spaceField]))
	key.Round += reader.readBits(l.format[roundField])
	return key, reader
}

func (l *leaf) getKey(index int) Key {
	if l.format == legacyLeafFormat {
		return decodeKey(l.data[index*legacyEntrySize:])
	}
	key, _ := l.readKey(index)
	return key
}

func (l *leaf) getEntry(index int) runEntry {
	if l.format == legacyLeafFormat {
		data := l.data[index*legacyEntrySize:]
		return runEntry{entry: newEntry(decodeKey(data), littleEndian.Uint64(data[16:]), Position(littleEndian.Uint64(data[24:])), littleEndian.Uint32(data[keySize:])&MaxValueSize)}
	}
	key, reader := l.readKey(index)
	length := littleEndian.Uint32(l.data[keySize:]) + uint32(reader.readBits(l.format[lengthField]))
	position := littleEndian.Uint64(l.data[keySize+4:]) + reader.readBits(l.format[positionField])
	return runEntry{newEntry(key, reader.readBits(8*fingerprintSize), Position(position), length>>1&MaxValueSize), length&1 != 0}
}

// findFloorEntry returns the last entry whose key is at most key, or else the first, and its index.
func (l *leaf) findFloorEntry(key Key) (result entry, index int) {
	index = findFloor(l.entryCount, key, l.getKey)
	return l.getEntry(index).entry, index
}

// bitWriter appends integers to buffer, from the least significant bit of each byte.
type bitWriter struct {
	buffer       []byte
	pending      uint64
	pendingCount uint8 // Bits in pending, below 64.
}

// writeBits requires that value fits width bits.
func (w *bitWriter) writeBits(value uint64, width uint8) {
	w.pending |= value << w.pendingCount
	if w.pendingCount += width; w.pendingCount >= 64 {
		w.buffer = littleEndian.AppendUint64(w.buffer, w.pending)
		w.pendingCount -= 64
		w.pending = value >> (width - w.pendingCount)
	}
}

func (w *bitWriter) finishBytes() []byte {
	for range divideRoundingUp(int(w.pendingCount), 8) {
		w.buffer, w.pending = append(w.buffer, byte(w.pending)), w.pending>>8
	}
	return w.buffer
}

// bitReader is the inverse of bitWriter. offset counts bits.
type bitReader struct {
	data   []byte
	offset uint
}

func (r *bitReader) readBits(width uint8) uint64 {
	data, shift := r.data[r.offset/8:], r.offset%8
	var padded [9]byte
	if len(data) < len(padded) {
		copy(padded[:], data)
		data = padded[:]
	}
	r.offset += uint(width)
	return (littleEndian.Uint64(data)>>shift | uint64(data[8])<<(64-shift)) & (1<<width - 1)
}
