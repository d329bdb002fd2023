package loadgen

import (
	"crypto/ed25519"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

func TestBatchSignaturesAreValidAndDistinct(t *testing.T) {
	signer, keys := newBatchSigner(), []disposableKey{deriveKey(nil, "a"), deriveKey(nil, "b")}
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
	b.Run("batch", func(b *testing.B) {
		signer, key, signature := newBatchSigner(), deriveKey(nil, "a"), new(certificate.SignatureBytes)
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

func TestKeysDependOnTheSecret(t *testing.T) {
	key := deriveKey([]byte("x"), "a")
	if key != deriveKey([]byte("x"), "a") || key == deriveKey([]byte("y"), "a") {
		t.Error("expected equal keys exactly for equal secrets")
	}
}
