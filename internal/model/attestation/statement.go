package attestation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// HasValidSignature reports whether an owner in mesh could attest that signer has signed the certificate.
func HasValidSignature(signed *certificate.Certificate, mesh string, signer certificate.PublicKey) bool {
	if certificate.ValidateName("mesh", mesh) != nil {
		return false
	}
	message := certificate.AppendSignedBytes(nil, mesh, signed.Key, signed.HeadDigest)
	return slices.ContainsFunc(signed.Signatures, func(entry certificate.Signature) bool {
		return entry.PublicKey == signer && signature.Verify((*[32]byte)(&signer), message, &entry.Signature)
	})
}
