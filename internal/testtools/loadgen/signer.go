package loadgen

import (
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/wilhaven/qcmesh/certificate"
)

// nonceBatchSize is the number of nonce points that share one field inversion.
const nonceBatchSize = 512

// disposableKey is the key of a signer that exists for one load run. It protects
// nothing: anyone can derive it from the signer's lineage ID.
type disposableKey struct {
	secret    edwards25519.Scalar
	publicKey certificate.PublicKey
}

func deriveKey(lineageID string) (key disposableKey) {
	reduceScalar(&key.secret, sha512.Sum512([]byte(lineageID)))
	key.publicKey = certificate.PublicKey(new(edwards25519.Point).ScalarBaseMult(&key.secret).Bytes())
	return key
}

func reduceScalar(scalar *edwards25519.Scalar, wide [64]byte) {
	if _, err := scalar.SetUniformBytes(wide[:]); err != nil {
		panic(err) // only for a length other than 64
	}
}

// sequentialSigner makes valid, distinct Ed25519 signatures with the nonces r,
// r+1, r+2 and so on, so each R costs a point addition instead of a scalar
// multiplication. A verifier does the same work as for any other signature.
//
// Two signatures with related nonces REVEAL THE PRIVATE KEY. That is harmless
// only for a disposableKey, so this type accepts no other key and must stay
// unexported.
type sequentialSigner struct {
	nonce, one edwards25519.Scalar
	nextPoint  edwards25519.Point // R of the first nonce after the batch
	batch      [nonceBatchSize][32]byte
	usedCount  int
	hashInput  []byte
}

func newSequentialSigner() *sequentialSigner {
	s := &sequentialSigner{usedCount: nonceBatchSize}
	var entropy [64]byte
	rand.Read(entropy[:])
	reduceScalar(&s.nonce, entropy)
	reduceScalar(&s.one, [64]byte{1})
	s.nextPoint.ScalarBaseMult(&s.nonce)
	return s
}

func (s *sequentialSigner) signMessage(signature *certificate.SignatureBytes, key *disposableKey, message []byte) {
	if s.usedCount == nonceBatchSize {
		s.fillBatch()
	}
	encodedR := s.batch[s.usedCount][:]
	s.hashInput = append(append(append(s.hashInput[:0], encodedR...), key.publicKey[:]...), message...)
	var scalar edwards25519.Scalar
	reduceScalar(&scalar, sha512.Sum512(s.hashInput))
	copy(signature[:32], encodedR)
	copy(signature[32:], scalar.MultiplyAdd(&scalar, &key.secret, &s.nonce).Bytes())
	s.nonce.Add(&s.nonce, &s.one)
	s.usedCount++
}

// fillBatch encodes the next nonce points, with Montgomery's batch inversion.
func (s *sequentialSigner) fillBatch() {
	var xs, ys, zs, prefixProducts [nonceBatchSize]field.Element
	generator, product := edwards25519.NewGeneratorPoint(), new(field.Element).One()
	for index := range nonceBatchSize {
		x, y, z, _ := s.nextPoint.ExtendedCoordinates()
		xs[index], ys[index], zs[index], prefixProducts[index] = *x, *y, *z, *product
		product.Multiply(product, z)
		s.nextPoint.Add(&s.nextPoint, generator)
	}
	inverse := new(field.Element).Invert(product)
	for index := nonceBatchSize - 1; index >= 0; index-- {
		var zInverse, x, y field.Element
		zInverse.Multiply(inverse, &prefixProducts[index])
		inverse.Multiply(inverse, &zs[index])
		copy(s.batch[index][:], y.Multiply(&ys[index], &zInverse).Bytes())
		s.batch[index][31] |= byte(x.Multiply(&xs[index], &zInverse).IsNegative() << 7)
	}
	s.usedCount = 0
}
