package batch

import (
	"encoding/binary"
	"math"
	"math/big"
	"testing"

	"github.com/wilhaven/qcmesh/internal/signature/fieldtest"
)

func convertWords(words ...uint64) *big.Int {
	return fieldtest.DecodeInteger(must(binary.Append(nil, binary.LittleEndian, words)))
}

// A hash cannot be chosen, so the signature tests never reach the boundary values of the reduction.
func TestKeyScalarIsCongruentToNegatedDigest(t *testing.T) {
	generator := newCaseGenerator(1)
	bitMask := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), keyScalarBits), big.NewInt(1))
	for iteration := range 200_000 {
		var digest [8]uint64
		for i := range digest {
			choices := []uint64{math.MaxUint64, 0, groupOrder.w3, groupOrder.w0, groupOrder.w1, generator.Uint64()}
			digest[i] = choices[generator.IntN(1+iteration%len(choices))]
		}
		value := convertWords(digest[:]...)
		if generator.IntN(4) == 0 {
			var multiple [64]byte
			fieldtest.EncodeInteger(multiple[:], value.Sub(value, new(big.Int).Mod(value, bigOrder)))
			must(binary.Decode(multiple[:], binary.LittleEndian, digest[:]))
		}

		var scalar signedBits
		scalar.setKeyScalar(&digest)
		sum := convertWords(scalar[:]...)
		sum.And(sum, bitMask).Lsh(sum, 1).Sub(sum, bitMask).Add(sum, value)
		if sum.Mod(sum, bigOrder).Sign() != 0 {
			t.Fatalf("digest %x: scalar + digest = %x mod L, expected 0", value, sum)
		}
	}
}
