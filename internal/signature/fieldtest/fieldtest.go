// Package fieldtest is a math/big model of the Ed25519 field and point formulas, for testing the assembly kernels.
// The formulas are polynomials, so the model accepts any coordinates, on the curve or not. That lets a test choose
// values that cause rare carries.
package fieldtest

import (
	"math/big"
	"slices"
)

// Modulus is p = 2^255 - 19.
var Modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// DecodeInteger returns the value of a little-endian encoding.
func DecodeInteger(encoding []byte) *big.Int {
	bigEndian := slices.Clone(encoding)
	slices.Reverse(bigEndian)
	return new(big.Int).SetBytes(bigEndian)
}

// EncodeInteger fills encoding with value, in little-endian order.
func EncodeInteger(encoding []byte, value *big.Int) { slices.Reverse(value.FillBytes(encoding)) }

// Reduce returns a mod p.
func Reduce(a *big.Int) *big.Int { return new(big.Int).Mod(a, Modulus) }

// Add returns a + b mod p.
func Add(a, b *big.Int) *big.Int { return Reduce(new(big.Int).Add(a, b)) }

// Subtract returns a - b mod p.
func Subtract(a, b *big.Int) *big.Int { return Reduce(new(big.Int).Sub(a, b)) }

// Multiply returns a * b mod p.
func Multiply(a, b *big.Int) *big.Int { return Reduce(new(big.Int).Mul(a, b)) }

// Point is a tuple of extended coordinates.
type Point struct{ X, Y, Z, T *big.Int }

// IsCongruent reports whether each coordinate of p is congruent to that of q.
func (p Point) IsCongruent(q Point) bool {
	return Subtract(p.X, q.X).Sign()+Subtract(p.Y, q.Y).Sign()+Subtract(p.Z, q.Z).Sign()+Subtract(p.T, q.T).Sign() == 0
}

// AddAffine returns p plus the affine point that has y+x = sum, y-x = difference and 2dxy = product.
func (p Point) AddAffine(sum, difference, product *big.Int) Point {
	a, b := Multiply(Subtract(p.Y, p.X), difference), Multiply(Add(p.Y, p.X), sum)
	c, d := Multiply(p.T, product), Add(p.Z, p.Z)
	return completePoint(Subtract(b, a), Subtract(d, c), Add(d, c), Add(b, a))
}

// Double returns 2p.
func (p Point) Double() Point {
	a, b, c := Multiply(p.X, p.X), Multiply(p.Y, p.Y), Multiply(Add(p.Z, p.Z), p.Z)
	g, h, sum := Subtract(a, b), Add(a, b), Add(p.X, p.Y)
	return completePoint(Subtract(h, Multiply(sum, sum)), Add(c, g), g, h)
}

func completePoint(e, f, g, h *big.Int) Point {
	return Point{Multiply(e, f), Multiply(g, h), Multiply(f, g), Multiply(e, h)}
}
