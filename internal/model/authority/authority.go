// Package authority signs and opens the documents that only the mesh's
// authority may issue: registry updates, address books and restore orders.
//
// In generation 0, before the first enrollment or rotation, a signed document is
//
//	64-byte Ed25519 signature | body
//
// and the signature covers
//
//	signing domain | "\n" | mesh name | "\n" | SHA-256(body)
//
// The domain names the document's type and format version.
//
// In later generations the document starts with an envelope that authorizes its key,
//
//	"qcmesh/signed/v2" | 1-byte link count | 128-byte links (chain.go)
//
// and the signed message ends with SHA-256(envelope). Whoever opens one document of
// a generation therefore learns of that generation.
package authority

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// ErrSignature reports a document that this mesh's authority did not sign.
var ErrSignature = errors.New("the authority's signature is missing or invalid")

// Document is a value that the authority can sign.
type Document interface {
	codec.Value
	SigningDomain() string
}

// Migrating is a Document whose previous format Open also accepts.
type Migrating interface {
	Document
	// AsPreviousFormat returns a view of the same value with the previous domain and layout.
	AsPreviousFormat() Document
}

// Signed is an encoded document with its signature.
type Signed = []byte

// Anchor is what a node needs to check the authority's documents.
type Anchor struct {
	Mesh      string
	PublicKey certificate.PublicKey
	// RecoveryKey signs the first link of a chain. It is zero in a mesh of an earlier release, where PublicKey does.
	RecoveryKey certificate.PublicKey
}

// HasRecoveryKey reports whether the mesh has had a recovery key from its creation.
func (a Anchor) HasRecoveryKey() bool { return a.RecoveryKey != certificate.PublicKey{} }

// Signer holds the authority's private key.
type Signer struct {
	Mesh       string
	PrivateKey ed25519.PrivateKey
	// Chain authorizes PrivateKey. It is empty in generation 0.
	Chain Chain
}

// Anchor returns the public half of a signer that has the mesh's first key.
func (s Signer) Anchor() Anchor {
	return Anchor{Mesh: s.Mesh, PublicKey: GetPublicKey(s.PrivateKey)}
}

// Sign encodes and signs document. Equal documents give equal bytes.
func (s Signer) Sign(document Document) Signed {
	envelope := encodeEnvelope(s.Chain)
	signed := codec.Append(append(envelope, make([]byte, ed25519.SignatureSize)...), document)
	body := signed[len(envelope)+ed25519.SignatureSize:]
	copy(signed[len(envelope):], ed25519.Sign(s.PrivateKey, buildMessage(document.SigningDomain(), s.Mesh, envelope, body)))
	return signed
}

// Open verifies signed, of any generation, and decodes it into document. It suits
// trusted files. A document that is to change the mesh needs OpenCurrent.
func (a Anchor) Open(signed Signed, document Document) error {
	_, err := a.OpenCurrent(nil, signed, document)
	return err
}

// OpenCurrent is Open for a document whose chain, which it returns, must extend known.
func (a Anchor) OpenCurrent(known Chain, signed Signed, document Document) (Chain, error) {
	chain, body, isSigned := a.verifyDocument(known, signed, document.SigningDomain())
	if isSigned {
		return chain, cmp.Or(codec.Decode(body, document), chain.CheckExtends(known))
	}
	if migrating, ok := document.(Migrating); ok {
		if chain, err := a.OpenCurrent(known, signed, migrating.AsPreviousFormat()); !errors.Is(err, ErrSignature) {
			return chain, err
		}
	}
	return nil, fmt.Errorf("%s for mesh %q: %w", document.SigningDomain(), a.Mesh, ErrSignature)
}

// IsAuthentic reports whether the authority, in any generation, has signed a document of
// the same kind as document, in its current format. It decodes nothing.
func (a Anchor) IsAuthentic(signed Signed, document Document) bool {
	_, _, isSigned := a.verifyDocument(nil, signed, document.SigningDomain())
	return isSigned
}

func (a Anchor) verifyDocument(known Chain, signed Signed, domain string) (chain Chain, body []byte, isSigned bool) {
	chain, remainder := splitEnvelope(signed)
	if len(remainder) < ed25519.SignatureSize || !a.isChainAuthentic(chain, known) {
		return nil, nil, false
	}
	key, envelope, body := a.GetAuthorityKey(chain), signed[:len(signed)-len(remainder)], remainder[ed25519.SignatureSize:]
	return chain, body, signature.Verify((*[32]byte)(&key), buildMessage(domain, a.Mesh, envelope, body), (*[64]byte)(remainder))
}

func buildMessage(domain, mesh string, envelope, body []byte) []byte {
	hash := sha256.Sum256(body)
	message := append([]byte(domain+"\n"+mesh+"\n"), hash[:]...)
	if len(envelope) == 0 {
		return message
	}
	hash = sha256.Sum256(envelope)
	return append(message, hash[:]...)
}
