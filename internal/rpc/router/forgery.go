package router

import (
	"math/rand/v2"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// forgerySampleCount is more than one, so that one faulty signer does not make a certificate look forged.
const forgerySampleCount = 2

// isForgery reports whether a sample of the signatures has only invalid ones. It is false if mesh is unknown.
func isForgery(mesh string, signed *certificate.Certificate) bool {
	count := len(signed.Signatures)
	if mesh == "" || count == 0 {
		return false
	}
	message, first := certificate.AppendSignedBytes(nil, mesh, signed.Key, signed.HeadDigest), rand.IntN(count)
	for offset := range min(forgerySampleCount, count) {
		if entry := &signed.Signatures[(first+offset)%count]; signature.Verify((*[32]byte)(&entry.PublicKey), message, &entry.Signature) {
			return false
		}
	}
	return true
}
