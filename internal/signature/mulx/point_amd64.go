package mulx

import (
	"encoding/binary"
	"math/bits"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the CPU has the instructions that this package uses.
// GODEBUG=cpu.adx=off makes it return false.
func IsSupported() bool { return cpu.X86.HasADX && cpu.X86.HasBMI2 }

// Point is a curve point in extended coordinates.
type Point struct{ X, Y, Z, T [32]byte }

// AddAffine adds the affine point that has y+x = sum, y-x = difference, and 2dxy = product if negateProduct is 0 or
// -product if it is 1.
func (p *Point) AddAffine(sum, difference, product *[32]byte, negateProduct uint64) {
	addAffine(p, sum, difference, product, negateProduct&1)
}

// Double sets p to 2p.
func (p *Point) Double() { doublePoint(p) }

// Reduce replaces each coordinate with a congruent value below 2^255.
func (p *Point) Reduce() {
	for _, coordinate := range [...]*[32]byte{&p.X, &p.Y, &p.Z, &p.T} {
		for coordinate[31] >= 0x80 {
			coordinate[31] -= 0x80
			var word uint64
			for offset, carry := 0, uint64(19); offset < len(coordinate); offset += 8 {
				word, carry = bits.Add64(binary.LittleEndian.Uint64(coordinate[offset:]), carry, 0)
				binary.LittleEndian.PutUint64(coordinate[offset:], word)
			}
		}
	}
}
