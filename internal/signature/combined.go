package signature

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// Batch verifies many signatures about twice as fast as Verify, with the same library and no cached state. The zero
// value is empty.
type Batch struct{ verifier ed25519.BatchVerifier }

// Add adds a signature. It retains message and signature.
func (b *Batch) Add(publicKey *[32]byte, message []byte, signature *[64]byte) {
	b.verifier.ForceNoPublicKeyExpansion().AddWithOptions(publicKey[:], message, signature[:], zip215Options)
}

// Verify reports whether the batch is not empty and every signature in it is valid. It checks a random linear
// combination, which an invalid signature passes with a probability of 2^-128.
func (b *Batch) Verify() bool { return b.verifier.VerifyBatchOnly(nil) }
