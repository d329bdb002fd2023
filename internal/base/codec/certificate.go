package codec

import "github.com/wilhaven/qcmesh/certificate"

// The layouts of the public types live here, so that the certificate package
// exports nothing about the internal encoding.

// Digest codes a head digest.
func Digest(digest *certificate.Digest, c *Coder) { c.Array(digest[:]) }

// Key codes a decision key.
func Key(key *certificate.Key, c *Coder) {
	c.String(&key.Committee)
	Uint(c, &key.Epoch)
	Uint(c, &key.Round)
}

// Certificate codes a certificate. The receiver must still validate it.
func Certificate(value *certificate.Certificate, c *Coder) {
	Key(&value.Key, c)
	Digest(&value.HeadDigest, c)
	Slice(c, &value.Signatures, func(signature *certificate.Signature, c *Coder) {
		c.Array(signature.PublicKey[:])
		c.Array(signature.Signature[:])
	})
}

// Evidence codes a proof of equivocation. The receiver must still verify it.
func Evidence(evidence *certificate.Evidence, c *Coder) {
	c.String(&evidence.Mesh)
	c.Array(evidence.PublicKey[:])
	Key(&evidence.Key, c)
	for index := range evidence.Statements {
		Digest(&evidence.Statements[index].HeadDigest, c)
		c.Array(evidence.Statements[index].Signature[:])
	}
}

// SignerResult codes a signer's status without its public key.
func SignerResult(signer *certificate.SignerResult, c *Coder) {
	Uint(c, &signer.Status)
	c.String(&signer.ID)
	c.String(&signer.SharedAncestor)
}

// Result codes a result without the signers' public keys, which the receiver
// has in its certificate.
func Result(result *certificate.Result, c *Coder) {
	Uint(c, &result.Verdict)
	Uint(c, &result.Reason)
	Uint(c, &result.Weight)
	Uint(c, &result.Threshold)
	Slice(c, &result.Signers, SignerResult)
	Slice(c, &result.PossiblyAcceptedDigests, Digest)
	c.Bool(&result.HistoryIncomplete)
	Uint(c, &result.RetryAfter)
}
