// Package signature verifies Ed25519 signatures under the ZIP-215 rules.
//
// ZIP-215 defines one answer for every input, so all verifiers agree whichever implementation they run: a signature
// (R, s) by the key A is valid when A and R decode to curve points (canonically encoded or not), s is below the group
// order L, and 8(sB - hA - R) is the identity, where h = SHA-512(R || A || message) mod L.
//
// Package certificate links this one, so it imports nothing from this module. The faster verifier is in batch, which
// runs the assembly in simd, which generator writes.
package signature

import (
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify reports whether signature is valid for message under publicKey. It always runs curve25519-voi and uses no
// cached state, which makes it the function for evidence.
func Verify(publicKey *[32]byte, message []byte, signature *[64]byte) bool {
	return ed25519.VerifyWithOptions(publicKey[:], message, signature[:], zip215Options)
}

// ValidatePublicKey returns an error unless publicKey is the canonical encoding of a point of prime order L.
// ZIP-215 also accepts other keys: anyone can sign for a small-order key, and one private key signs for eight
// mixed-order keys. Neither may identify a signer.
func ValidatePublicKey(publicKey *[32]byte) error {
	encoding := (*curve.CompressedEdwardsY)(publicKey)
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(encoding); err != nil {
		return errors.New("public key does not encode a point on the Ed25519 curve")
	}
	switch {
	case !encoding.IsCanonicalVartime():
		return errors.New("public key is not canonically encoded")
	case point.IsSmallOrder():
		return errors.New("public key is a point of small order")
	case !point.IsTorsionFree():
		return errors.New("public key is outside the prime-order subgroup")
	}
	return nil
}
