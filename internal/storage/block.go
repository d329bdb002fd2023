package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	checksumSize = 4
	keySize      = 12
)

var (
	littleEndian = binary.LittleEndian
	crcTable     = crc32.MakeTable(crc32.Castagnoli)
)

// mixBits is the SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func hashKey(key Key, seed uint64) uint64 {
	return mixBits(mixBits(seed^uint64(key.Space)) + key.Round)
}

func appendKey(buffer []byte, key Key) []byte {
	return littleEndian.AppendUint64(littleEndian.AppendUint32(buffer, key.Space), key.Round)
}

func decodeKey(data []byte) Key {
	return Key{Space: littleEndian.Uint32(data), Round: littleEndian.Uint64(data[4:])}
}

func computeBlockChecksum(payload []byte, salt, offset uint64) uint32 {
	return crc32.Checksum(payload, crcTable) ^ uint32(mixBits(salt+offset))
}

// sealBlock turns buffer[start:] into a block by appending its checksum.
// bufferOffset is the offset at which buffer[0] will be stored.
func sealBlock(buffer []byte, start int, salt, bufferOffset uint64) []byte {
	return littleEndian.AppendUint32(buffer, computeBlockChecksum(buffer[start:], salt, bufferOffset+uint64(start)))
}

// verifyBlock returns the payload of block and whether its checksum matches.
func verifyBlock(block []byte, salt, offset uint64) (payload []byte, valid bool) {
	if len(block) < checksumSize {
		return nil, false
	}
	payload = block[:len(block)-checksumSize]
	return payload, littleEndian.Uint32(block[len(payload):]) == computeBlockChecksum(payload, salt, offset)
}

// readAvailable reads into buffer and returns the part that the file could fill.
func readAvailable(file File, buffer []byte, offset int64) ([]byte, error) {
	count, err := file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return buffer[:0], err
	}
	return buffer[:count], nil
}

// readMode says whether a read may wait for the disk.
type readMode uint8

const (
	readBlocking readMode = iota
	readCached
)

func (m readMode) read(file File, buffer []byte, offset int64) ([]byte, error) {
	switch {
	case m == readBlocking:
		return readAvailable(file, buffer, offset)
	case file.ReadCachedAt(buffer, offset):
		return buffer, nil
	}
	return buffer[:0], ErrNotCached
}

// resizeBuffer returns a slice of the given length and unspecified content, reusing buffer if it can.
func resizeBuffer[T any](buffer []T, length int) []T {
	if cap(buffer) < length {
		return make([]T, length, length+length/4)
	}
	return buffer[:length]
}

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}
