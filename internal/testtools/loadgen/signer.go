package loadgen

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/wilhaven/qcmesh/certificate"
)

// nonceBatchSize is the number of nonce points that share one field inversion.
const nonceBatchSize = 512

// disposableKey is the key of a signer that exists for one load run.
type disposableKey struct {
	secret    edwards25519.Scalar
	publicKey certificate.PublicKey
}

// deriveKey gives all shards that know secret the same key for a lineage ID.
func deriveKey(secret []byte, lineageID string) (key disposableKey) {
	mac := hmac.New(sha512.New, secret)
	mac.Write([]byte(lineageID))
	reduceScalar(&key.secret, [64]byte(mac.Sum(nil)))
	key.publicKey = certificate.PublicKey(new(edwards25519.Point).ScalarBaseMult(&key.secret).Bytes())
	return key
}

func reduceScalar(scalar *edwards25519.Scalar, wide [64]byte) {
	if _, err := scalar.SetUniformBytes(wide[:]); err != nil {
		panic(err) // only for a length other than 64
	}
}

// batchSigner makes Ed25519 signatures with random nonces, whose points it
// encodes in batches. Related nonces would be cheaper, but any client can read
// signatures with GetRecord, and could then compute the keys.
type batchSigner struct {
	nonces    [nonceBatchSize]edwards25519.Scalar
	batch     [nonceBatchSize][32]byte
	usedCount int
	hashInput []byte
}

func newBatchSigner() *batchSigner { return &batchSigner{usedCount: nonceBatchSize} }

func (s *batchSigner) signMessage(signature *certificate.SignatureBytes, key *disposableKey, message []byte) {
	if s.usedCount == nonceBatchSize {
		s.fillBatch()
	}
	encodedR := s.batch[s.usedCount][:]
	s.hashInput = append(append(append(s.hashInput[:0], encodedR...), key.publicKey[:]...), message...)
	var scalar edwards25519.Scalar
	reduceScalar(&scalar, sha512.Sum512(s.hashInput))
	copy(signature[:32], encodedR)
	copy(signature[32:], scalar.MultiplyAdd(&scalar, &key.secret, &s.nonces[s.usedCount]).Bytes())
	s.usedCount++
}

// fillBatch encodes the next nonce points, with Montgomery's batch inversion.
func (s *batchSigner) fillBatch() {
	var xs, ys, zs, prefixProducts [nonceBatchSize]field.Element
	var entropy [64 * nonceBatchSize]byte
	rand.Read(entropy[:])
	table, product := getBaseTable(), new(field.Element).One()
	for index := range nonceBatchSize {
		var point edwards25519.Point
		reduceScalar(&s.nonces[index], [64]byte(entropy[64*index:]))
		table.multiplyBase(&point, &s.nonces[index])
		x, y, z, _ := point.ExtendedCoordinates()
		xs[index], ys[index], zs[index], prefixProducts[index] = *x, *y, *z, *product
		product.Multiply(product, z)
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
