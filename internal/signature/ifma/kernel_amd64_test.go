package ifma

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/signature/fieldtest"
)

func requireSupport(t *testing.T) {
	t.Helper()
	if !IsSupported() {
		t.Skip("the CPU lacks AVX-512 IFMA")
	}
}

// generateElement returns limbs of at most bound that are mostly near 0, near the limbs of p, or near bound.
func generateElement(random *rand.Rand, bound uint64) (e Element) {
	for lane := range LaneCount {
		boundaries := []uint64{0, 1<<51 - 1, 1 << 51, bound}
		common, mutationRate := boundaries[random.IntN(4)], random.IntN(3)
		for i := range e.limbs {
			e.limbs[i][lane] = common
			if random.IntN(2) < mutationRate {
				e.limbs[i][lane] = []uint64{boundaries[random.IntN(4)], random.Uint64N(bound)}[random.IntN(2)]
			}
		}
		e.limbs[0][lane] ^= random.Uint64N(40)
	}
	return e
}

func modelElement(e Element, lane int) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(e.limbs[:]) {
		value.Lsh(value, 51).Add(value, new(big.Int).SetUint64(limb[lane]))
	}
	return fieldtest.Reduce(value)
}

func TestFieldOperationsAtLimbBoundaries(t *testing.T) {
	requireSupport(t)
	raiseTo := func(exponent *big.Int) func(a, _ *big.Int) *big.Int {
		return func(a, _ *big.Int) *big.Int { return new(big.Int).Exp(a, exponent, fieldtest.Modulus) }
	}
	for _, operation := range []struct {
		name    string
		compute func(out, a, b *Element)
		model   func(a, b *big.Int) *big.Int
	}{
		{"add", addElements, fieldtest.Add},
		{"subtract", subtractElements, fieldtest.Subtract},
		{"multiply", multiplyElements, fieldtest.Multiply},
		{"pack", func(out, a, _ *Element) { *out = *a }, raiseTo(big.NewInt(1))},
		{"square", func(out, a, _ *Element) { squareElement(out, a, 3) }, raiseTo(big.NewInt(8))},
		{"invert", func(out, a, _ *Element) { out.Invert(a) }, raiseTo(fieldtest.Reduce(big.NewInt(-2)))},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			a, b := generateElement(random, limbBounds["*Element"]), generateElement(random, limbBounds["*Element"])
			var result Element
			var words Words
			operation.compute(&result, &a, &b)
			packElement(&words, &result)
			unpackElement(&result, &words)
			for lane := range LaneCount {
				var encoding [32]byte
				words.StoreLane(lane, &encoding)
				expected := operation.model(modelElement(a, lane), modelElement(b, lane))
				packed, unpacked := fieldtest.DecodeInteger(encoding[:]), modelElement(result, lane)
				if packed.Cmp(expected) != 0 || unpacked.Cmp(expected) != 0 {
					t.Fatalf("%s(%x, %x): lane %d is %x packed and %x unpacked, expected %x",
						operation.name, a, b, lane, packed, unpacked, expected)
				}
			}
		}
	}
}

func modelPoint(p *Point, lane int) fieldtest.Point {
	model := func(e wideElement) *big.Int { return modelElement(Element(e), lane) }
	return fieldtest.Point{X: model(p.x), Y: model(p.y), Z: model(p.z), T: model(p.t)}
}

func TestPointOperationsAtLimbBoundaries(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var p, q, doubled, mixedSum, sum Point
		for _, coordinate := range []*wideElement{&p.x, &p.y, &p.z, &p.t, &q.x, &q.y, &q.z, &q.t} {
			*coordinate = wideElement(generateElement(random, limbBounds["*Point"]))
		}
		var entry tablePoint
		for i := range entry {
			entry[i] = generateElement(random, limbBounds["*tablePoint"])
		}
		doubled.Double(&p)
		addTablePoint(&mixedSum, &p, &entry)
		sum.Add(&p, &q)
		for lane := range LaneCount {
			assertPoint := func(name string, actual *Point, expected fieldtest.Point) {
				if !modelPoint(actual, lane).IsCongruent(expected) {
					t.Fatalf("%s: lane %d is %x, expected %x", name, lane, modelPoint(actual, lane), expected)
				}
			}
			a, b := modelPoint(&p, lane), modelPoint(&q, lane)
			assertPoint("Double", &doubled, a.Double())
			assertPoint("addTablePoint", &mixedSum,
				a.AddAffine(modelElement(entry[0], lane), modelElement(entry[1], lane), modelElement(entry[2], lane)))
			a.Z = fieldtest.Multiply(a.Z, b.Z)
			scaledT := fieldtest.Multiply(b.T, modelElement(twiceD, lane))
			assertPoint("Add", &sum, a.AddAffine(fieldtest.Add(b.Y, b.X), fieldtest.Subtract(b.Y, b.X), scaledT))
		}
	}
}

func TestHashChallengesForEveryLengthInEveryLane(t *testing.T) {
	requireSupport(t)
	const lengthCount = 600
	data := make([]byte, LaneCount+prefixBytes+lengthCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var hasher Hasher
	for firstLength := range lengthCount {
		var challenges []Challenge
		for lane := range LaneCount {
			input := data[lane:][:prefixBytes+(firstLength+71*lane)%lengthCount]
			challenges = append(challenges, Challenge{(*[32]byte)(input), (*[32]byte)(input[32:]), input[prefixBytes:]})
		}
		hasher.HashChallenges(challenges)
		for lane, challenge := range challenges {
			expected := sha512.Sum512(slices.Concat(challenge.R[:], challenge.PublicKey[:], challenge.Message))
			var digest [8]uint64
			hasher.StoreDigest(lane, &digest)
			if actual, _ := binary.Append(nil, binary.LittleEndian, digest); !slices.Equal(actual, expected[:]) {
				t.Fatalf("lane %d, %d-byte message: digest is %x, expected %x", lane, len(challenge.Message), actual, expected)
			}
		}
	}
}
