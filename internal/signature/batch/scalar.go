package batch

import (
	"encoding/binary"
	"math/bits"

	"github.com/wilhaven/qcmesh/internal/signature/simd"
)

// uint256 is an integer in four words; w0 is the least significant. Unlike an array, it is kept in registers.
type uint256 struct{ w0, w1, w2, w3 uint64 }

// groupOrder is L = 2^252 + c, where c, the low two words, is below 2^125.
var groupOrder = uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

func decodeUint256(encoding *[32]byte) uint256 {
	order := binary.LittleEndian
	return uint256{order.Uint64(encoding[:]), order.Uint64(encoding[8:]), order.Uint64(encoding[16:]), order.Uint64(encoding[24:])}
}

func (a uint256) add(b uint256) (sum uint256, carry uint64) {
	sum.w0, carry = bits.Add64(a.w0, b.w0, 0)
	sum.w1, carry = bits.Add64(a.w1, b.w1, carry)
	sum.w2, carry = bits.Add64(a.w2, b.w2, carry)
	sum.w3, carry = bits.Add64(a.w3, b.w3, carry)
	return
}

func (a uint256) subtract(b uint256) (difference uint256, borrow uint64) {
	difference.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	difference.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	difference.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	difference.w3, borrow = bits.Sub64(a.w3, b.w3, borrow)
	return
}

func isBelowOrder(encoding *[32]byte) bool {
	_, borrow := decodeUint256(encoding).subtract(groupOrder)
	return borrow == 1
}

// reduceDigest returns an integer below 2L that is congruent to the 512-bit digest modulo L.
func reduceDigest(digest *[8]uint64) uint256 {
	// Start from the top 252 bits, and shift in the other 260 in five steps of 52.
	r := uint256{digest[4]>>4 | digest[5]<<60, digest[5]>>4 | digest[6]<<60, digest[6]>>4 | digest[7]<<60, digest[7] >> 4}
	for position := 4 * 52; position >= 0; position -= 52 {
		index, shift := uint(position)/64, uint(position)%64
		next := (digest[index]>>shift | digest[index+1]<<(64-shift)) & (1<<52 - 1)

		// r*2^52 + next = quotient*2^252 + remainder, which is congruent to remainder + L - quotient*c.
		// As r < 2^254, quotient*c < 2^179 < L, so that value is positive and below 2^252 + L.
		quotient := r.w3 >> 8
		remainder := uint256{r.w0<<52 | next, r.w1<<52 | r.w0>>12, r.w2<<52 | r.w1>>12, (r.w3<<52 | r.w2>>12) & (1<<60 - 1)}
		high0, low0 := bits.Mul64(quotient, groupOrder.w0)
		high1, low1 := bits.Mul64(quotient, groupOrder.w1)
		middle, carry := bits.Add64(high0, low1, 0)
		r, _ = remainder.add(groupOrder)
		r, _ = r.subtract(uint256{low0, middle, high1 + carry, 0})
	}
	return r
}

// signedBits represents an odd integer as the sum of +2^i for each set bit i and -2^i for each clear bit i, over the
// bit count of a geometry. No digit is zero, so every signature takes the same sequence of additions.
type signedBits [5]uint64

// setCongruent sets b to k if k is odd, and to k + L otherwise. k must be below 2L, and bitCount at least 254.
func (b *signedBits) setCongruent(k uint256, bitCount int) {
	even := k.w0&1 - 1 // a mask, because a branch here is unpredictable
	k, _ = k.add(uint256{groupOrder.w0 & even, groupOrder.w1 & even, 0, groupOrder.w3 & even})
	// The bits read as an unsigned integer u represent 2u - (2^bitCount - 1), so u = (k-1)/2 + 2^(bitCount-1).
	b[0], b[1], b[2], b[3], b[4] = k.w0>>1|k.w1<<63, k.w1>>1|k.w2<<63, k.w2>>1|k.w3<<63, k.w3>>1, 0
	b[(bitCount-1)/64] |= 1 << ((bitCount - 1) % 64)
}

// setBaseScalar sets b to the multiplier of B for a signature's s.
func (b *signedBits) setBaseScalar(s *[32]byte) { b.setCongruent(decodeUint256(s), baseScalarBits) }

// setKeyScalar sets b to the multiplier of A: an integer congruent to the negated challenge hash.
func (b *signedBits) setKeyScalar(digest *[8]uint64) {
	b.setCongruent(reduceDigest(digest), keyScalarBits)
	for i := range b {
		b[i] = ^b[i]
	}
}

// selectEntry returns the table index and the sign of digit.
func (b *signedBits) selectEntry(digit *simd.Digit) (index int, negative uint64) {
	var value uint64
	for i, position := 0, uint(digit.FirstBit); i < digit.BitCount; i, position = i+1, position+uint(digit.BitStride) {
		value = value>>1 | b[position/64]>>(position%64)<<63
	}
	negative = ^value >> 63
	return digit.FirstEntry + int((value^-negative)<<1>>(65-digit.BitCount)), negative
}
