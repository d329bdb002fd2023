package locator

import (
	"encoding/binary"

	"github.com/dchest/siphash"
)

// HashRecord returns a record's share of SpanSummary.Fingerprint, which is the sum of these hashes.
// The function is part of the disk format and of the peer protocol.
func HashRecord(key Key, fingerprint uint64) uint64 {
	var input [12]byte
	binary.LittleEndian.PutUint32(input[:], key.Space)
	binary.LittleEndian.PutUint64(input[4:], key.Round)
	return siphash.Hash(fingerprint, 0, input[:])
}
