package signature_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/signature/batch"
)

const (
	orderEightPoint      = "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"
	nonCanonicalIdentity = "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
)

func parseKey(t *testing.T, text string) [32]byte {
	t.Helper()
	key, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return [32]byte(key)
}

func signMessage(keyNumber byte, message string) signature.Check {
	seed := [ed25519.SeedSize]byte{keyNumber}
	key := ed25519.NewKeyFromSeed(seed[:])
	return signature.Check{
		PublicKey: (*[32]byte)(key.Public().(ed25519.PublicKey)),
		Message:   []byte(message),
		Signature: (*[64]byte)(ed25519.Sign(key, []byte(message))),
	}
}

func TestVerifyAndVerifyBatchFollowZIP215(t *testing.T) {
	// crypto/ed25519 rejects this signature, whose R is not canonical.
	smallOrder := signature.Check{PublicKey: new(parseKey(t, orderEightPoint)), Signature: new([64]byte)}
	*(*[32]byte)(smallOrder.Signature[:]) = parseKey(t, nonCanonicalIdentity)
	checks, expected := []signature.Check{smallOrder}, []bool{true}
	for i := range byte(100) {
		check, valid := signMessage(i%30, "statement"), i%7 != 0
		if !valid {
			check.Message, check.Valid = []byte("another statement"), true
		}
		checks, expected = append(checks, check), append(expected, valid)
	}
	for _, cacheBytes := range []int{0, 1 << 20} {
		verifier := batch.NewVerifier(cacheBytes)
		verifier.VerifyBatch(nil)
		verifier.VerifyBatch(checks)
		for i, check := range checks {
			single := signature.Verify(check.PublicKey, check.Message, check.Signature)
			if check.Valid != expected[i] || single != expected[i] {
				t.Errorf("cacheBytes %d, check %d: VerifyBatch = %t and Verify = %t, expected %t",
					cacheBytes, i, check.Valid, single, expected[i])
			}
		}
	}
}

func TestValidatePublicKey(t *testing.T) {
	if err := signature.ValidatePublicKey(signMessage(1, "").PublicKey); err != nil {
		t.Errorf("a generated key is rejected: %v", err)
	}
	torsionKey := parseKey(t, orderEightPoint)
	expectedErrors := map[[32]byte]string{
		{}:                                "small order",
		{1}:                               "small order",
		torsionKey:                        "small order",
		{2}:                               "does not encode a point",
		{0: 1, 31: 0x80}:                  "not canonically encoded",
		parseKey(t, nonCanonicalIdentity): "not canonically encoded",
	}
	torsion, err := new(edwards25519.Point).SetBytes(torsionKey[:])
	if err != nil {
		t.Fatal(err)
	}
	mixed := edwards25519.NewGeneratorPoint()
	for range 7 {
		expectedErrors[[32]byte(mixed.Add(mixed, torsion).Bytes())] = "prime-order subgroup"
	}
	for key, expected := range expectedErrors {
		if err := signature.ValidatePublicKey(&key); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ValidatePublicKey(%x) = %v, expected an error that contains %q", key, err, expected)
		}
	}
}

func BenchmarkValidatePublicKey(b *testing.B) {
	key := signMessage(1, "").PublicKey
	for b.Loop() {
		if err := signature.ValidatePublicKey(key); err != nil {
			b.Fatal(err)
		}
	}
}
