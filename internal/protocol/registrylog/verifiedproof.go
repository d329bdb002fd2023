package registrylog

import "github.com/wilhaven/qcmesh/certificate"

// HasVerifiedProof reports whether a proof against signer has passed its check, or is in the log.
func (l *Log) HasVerifiedProof(signer certificate.PublicKey) bool {
	return !l.isNewSigner(&certificate.Evidence{PublicKey: signer})
}
