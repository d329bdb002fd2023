package batch

import (
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/wilhaven/qcmesh/internal/signature/fieldtest"
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func verifyWithVoi(publicKey *[32]byte, message []byte, signature *[64]byte) bool {
	return ed25519.VerifyWithOptions(publicKey[:], message, signature[:], zip215Options)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var bigOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(point)
}

// torsionPoints is the eight points of small order.
var torsionPoints = func() (points [8]curve.EdwardsPoint) {
	encoding := must(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))
	generator := must(new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(encoding)))
	points[0].Identity()
	for i := 1; i < len(points); i++ {
		points[i].Add(&points[i-1], generator)
	}
	return points
}()

// boundaryEncodings has, with both signs, each y below 20 and each y from p-20 up, which includes every
// non-canonical encoding. smallOrderEncodings has the 14 encodings of torsionPoints.
var boundaryEncodings, smallOrderEncodings = func() (boundary, smallOrder [][32]byte) {
	for i := range torsionPoints {
		smallOrder = append(smallOrder, encodePoint(&torsionPoints[i]))
	}
	for y := int64(-39); y < 20; y++ {
		for sign := range byte(2) {
			var encoding curve.CompressedEdwardsY
			fieldtest.EncodeInteger(encoding[:], new(big.Int).Mod(big.NewInt(y), new(big.Int).Lsh(big.NewInt(1), 255)))
			encoding[31] |= sign << 7
			boundary = append(boundary, encoding)
			point, err := new(curve.EdwardsPoint).SetCompressedY(&encoding)
			if err == nil && point.IsSmallOrder() && !slices.Contains(smallOrder, [32]byte(encoding)) {
				smallOrder = append(smallOrder, encoding)
			}
		}
	}
	return boundary, smallOrder
}()

// keyPair is a signer's key or a nonce. For most, public encodes secret*B plus a point of small order.
type keyPair struct {
	secret scalar.Scalar
	public [32]byte
}

func signMessage(key, nonce *keyPair, message []byte) Check {
	digest := sha512.Sum512(slices.Concat(nonce.public[:], key.public[:], message))
	s := must(scalar.NewFromBytesModOrderWide(digest[:]))
	s.Add(s.Mul(s, &key.secret), &nonce.secret)
	signature := slices.Concat(nonce.public[:], must(s.MarshalBinary()))
	return Check{PublicKey: new(key.public), Message: message, Signature: (*[64]byte)(signature)}
}

// caseGenerator generates a reproducible sequence of valid and invalid signatures.
type caseGenerator struct {
	*rand.Rand
	source *rand.ChaCha8
	keys   [64]*keyPair
}

func newCaseGenerator(seed uint64) *caseGenerator {
	var expandedSeed [32]byte
	binary.LittleEndian.PutUint64(expandedSeed[:], seed)
	source := rand.NewChaCha8(expandedSeed)
	return &caseGenerator{Rand: rand.New(source), source: source}
}

func (g *caseGenerator) generateBytes(count int) []byte {
	data := make([]byte, count)
	must(g.source.Read(data))
	return data
}

func (g *caseGenerator) generatePair(torsionIndex int) *keyPair {
	secret := must(scalar.NewFromBytesModOrderWide(g.generateBytes(64)))
	return derivePair(secret, torsionIndex)
}

func derivePair(secret *scalar.Scalar, torsionIndex int) *keyPair {
	point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	return &keyPair{*secret, encodePoint(point.Add(point, &torsionPoints[torsionIndex]))}
}

// generateIrregularPair returns a point of mixed or small order, or an encoding with no known secret.
func (g *caseGenerator) generateIrregularPair() *keyPair {
	switch g.IntN(6) {
	case 0:
		return &keyPair{public: boundaryEncodings[g.IntN(len(boundaryEncodings))]}
	case 1:
		return &keyPair{public: [32]byte(g.generateBytes(32))} // half of these are not on the curve
	case 2, 3:
		return &keyPair{public: smallOrderEncodings[g.IntN(len(smallOrderEncodings))]}
	default:
		return g.generatePair(1 + g.IntN(7))
	}
}

// generateBoundaryScalar returns a 256-bit integer within 2 of a power of two, or of 0, L or 2L.
func (g *caseGenerator) generateBoundaryScalar() *big.Int {
	value := new(big.Int).Lsh(big.NewInt(1), g.UintN(256))
	if g.IntN(2) == 0 {
		value.Mul(bigOrder, big.NewInt(g.Int64N(3)))
	}
	value.Add(value, big.NewInt(g.Int64N(5)-2))
	return value.Mod(value, new(big.Int).Lsh(big.NewInt(1), 256))
}

// pickKey returns a recently used key, so that caches hit. Keys at odd indexes are irregular.
func (g *caseGenerator) pickKey(irregular bool) *keyPair {
	index := 2 * g.IntN(len(g.keys)/2)
	if irregular {
		index++
	}
	if g.keys[index] == nil || g.IntN(32) == 0 {
		if irregular {
			g.keys[index] = g.generateIrregularPair()
		} else {
			g.keys[index] = g.generatePair(0)
		}
	}
	return g.keys[index]
}

func (g *caseGenerator) generateMessage() []byte { return g.generateBytes(g.IntN(460)) }

func (g *caseGenerator) generateRegularCase() Check {
	return signMessage(g.pickKey(false), g.generatePair(0), g.generateMessage())
}

func (g *caseGenerator) generateIrregularCase() Check {
	kind := g.IntN(10)
	switch kind {
	case 0, 1:
		return signMessage(g.pickKey(true), g.generatePair(0), g.generateMessage())
	case 2, 3, 4:
		return signMessage(g.pickKey(kind != 2), g.generateIrregularPair(), g.generateMessage())
	case 5: // Under a small-order key, R = sB satisfies the equation for any s, so only s < L decides.
		var s [64]byte
		fieldtest.EncodeInteger(s[:], g.generateBoundaryScalar())
		key := &keyPair{public: smallOrderEncodings[g.IntN(len(smallOrderEncodings))]}
		check := signMessage(key, derivePair(must(scalar.NewFromBytesModOrderWide(s[:])), g.IntN(8)), g.generateMessage())
		copy(check.GetS()[:], s[:])
		return check
	}
	check := signMessage(g.pickKey(g.IntN(4) == 0), g.generatePair(0), g.generateMessage())
	switch kind {
	case 6: // The equation holds, but s is at or above L.
		s := new(big.Int).Mul(bigOrder, big.NewInt(1+g.Int64N(14)))
		fieldtest.EncodeInteger(check.GetS()[:], s.Add(s, fieldtest.DecodeInteger(check.GetS()[:])))
	case 7: // The signer hashes an R or a key with the wrong sign, so only the sign of a point is wrong.
		pairs := [2]keyPair{*g.pickKey(false), *g.generatePair(0)}
		pairs[g.IntN(2)].public[31] ^= 0x80
		return signMessage(&pairs[0], &pairs[1], check.Message)
	default:
		if field := [][]byte{check.Signature[:], check.PublicKey[:], check.Message}[g.IntN(3)]; len(field) > 0 {
			field[g.IntN(len(field))] ^= 1 << g.IntN(8)
		}
	}
	return check
}

// generateBatch returns 1 to 512 checks, of which between 1/16 and all are irregular.
func (g *caseGenerator) generateBatch() []Check {
	checks := make([]Check, 1+g.IntN(8<<g.IntN(7)))
	irregularInterval := []int{1, 1, 2, 16}[g.IntN(4)]
	for i := range checks {
		if g.IntN(irregularInterval) == 0 {
			checks[i] = g.generateIrregularCase()
		} else {
			checks[i] = g.generateRegularCase()
		}
	}
	return checks
}
