package router

import (
	"crypto/ed25519"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOneInvalidSignatureIsNoForgery(t *testing.T) {
	signed := &certificate.Certificate{Key: certificate.Key{Committee: "payments", Epoch: 1}}
	for range 3 {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		signature := ed25519.Sign(privateKey, certificate.AppendSignedBytes(nil, "mesh", signed.Key, signed.HeadDigest))
		signed.Signatures = append(signed.Signatures, certificate.Signature{PublicKey: certificate.PublicKey(publicKey), Signature: [64]byte(signature)})
	}
	signed.Signatures[1].Signature[0]++
	for range 20 {
		require.Equal(t, "isForgery in the mesh, in another, and in an unknown one",
			[]bool{isForgery("mesh", signed), isForgery("other", signed), isForgery("", signed)}, []bool{false, true, false})
	}
}
