package registrytest

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
)

// BuildProofs returns valid proofs against count signers.
func BuildProofs(count int) []certificate.Evidence {
	proofs, key := make([]certificate.Evidence, count), certificate.Key{Committee: "eur"}
	for index := range proofs {
		var statements [2]certificate.Statement
		var signed certificate.Certificate
		for digest := range statements {
			signed = certificate.Certificate{Key: key, HeadDigest: certificate.Digest{byte(digest)}}
			signed.Sign(Mesh, DerivePrivateKey(fmt.Sprint(index)))
			statements[digest] = certificate.Statement{HeadDigest: signed.HeadDigest, Signature: signed.Signatures[0].Signature}
		}
		proofs[index] = certificate.NewEvidence(Mesh, signed.Signatures[0].PublicKey, key, statements[0], statements[1])
	}
	return proofs
}
