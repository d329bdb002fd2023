package loadgen

import (
	"crypto/ed25519"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

func TestSequentialSignaturesAreValidAndDistinct(t *testing.T) {
	signer, keys := newSequentialSigner(), []disposableKey{deriveKey("a"), deriveKey("b")}
	noncePoints := make(map[[32]byte]bool)
	for index := range 2*nonceBatchSize + 1 {
		var signature certificate.SignatureBytes
		key, message := &keys[index%2], make([]byte, index%200)
		signer.signMessage(&signature, key, message)
		if !ed25519.Verify(key.publicKey[:], message, signature[:]) {
			t.Fatalf("signature %d is invalid", index)
		}
		if noncePoints[[32]byte(signature[:32])] = true; len(noncePoints) != index+1 {
			t.Fatalf("signature %d repeats an R", index)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	message := make([]byte, 100)
	b.Run("sequential", func(b *testing.B) {
		signer, key, signature := newSequentialSigner(), deriveKey("a"), new(certificate.SignatureBytes)
		for b.Loop() {
			signer.signMessage(signature, &key, message)
		}
	})
	b.Run("standard", func(b *testing.B) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		for b.Loop() {
			ed25519.Sign(key, message)
		}
	})
}
