package mulx

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/internal/signature/fieldtest"
)

// generateElement sets e to an integer whose words are mostly at a carry boundary, and returns its value.
func generateElement(random *rand.Rand, e *[32]byte) *big.Int {
	const ones = math.MaxUint64
	small := random.Uint64N(40)
	words := [][4]uint64{{small}, {^small, ones, ones, ones}, {^small, ones, ones, ones >> 1}, {1}}[random.IntN(4)]
	mutationRate := random.IntN(3)
	for i, word := range words {
		if random.IntN(2) < mutationRate {
			word = []uint64{0, ones, 1 << 63, ones / 38, random.Uint64(), random.Uint64()}[random.IntN(6)]
		}
		binary.LittleEndian.PutUint64(e[8*i:], word)
	}
	return fieldtest.DecodeInteger(e[:])
}

func modelPoint(p Point) fieldtest.Point {
	decode := fieldtest.DecodeInteger
	return fieldtest.Point{X: decode(p.X[:]), Y: decode(p.Y[:]), Z: decode(p.Z[:]), T: decode(p.T[:])}
}

func TestOperationsAtCarryBoundaries(t *testing.T) {
	if !IsSupported() {
		t.Skip("the CPU lacks BMI2 or ADX")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		var input Point
		for _, coordinate := range []*[32]byte{&input.X, &input.Y, &input.Z, &input.T} {
			generateElement(random, coordinate)
		}
		model, added, doubled, reduced := modelPoint(input), input, input, input

		var sum, difference, product [32]byte
		signedProduct, negate := generateElement(random, &product), random.Uint64N(2)
		if negate == 1 {
			signedProduct.Neg(signedProduct)
		}
		expected := model.AddAffine(generateElement(random, &sum), generateElement(random, &difference), signedProduct)
		if added.AddAffine(&sum, &difference, &product, negate); !modelPoint(added).IsCongruent(expected) {
			t.Fatalf("%x.AddAffine(%x, %x, %x, %d) = %x, expected %x",
				input, sum, difference, product, negate, modelPoint(added), expected)
		}
		if doubled.Double(); !modelPoint(doubled).IsCongruent(model.Double()) {
			t.Fatalf("%x.Double() = %x, expected %x", model, modelPoint(doubled), model.Double())
		}
		reduced.Reduce()
		if !modelPoint(reduced).IsCongruent(model) || reduced.X[31]|reduced.Y[31]|reduced.Z[31]|reduced.T[31] >= 0x80 {
			t.Fatalf("%x.Reduce() = %x, expected congruent values below 2^255", model, modelPoint(reduced))
		}
	}
}
