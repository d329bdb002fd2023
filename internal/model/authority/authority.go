// Package authority signs and opens the documents that only the mesh's
// authority may issue: registry updates, address books and restore orders.
//
// A signed document is
//
//	64-byte Ed25519 signature | body
//
// and the signature covers
//
//	signing domain | "\n" | mesh name | "\n" | SHA-256(body)
//
// The domain names the document's type and format version.
package authority

import (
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
}

// Signer holds the authority's private key.
type Signer struct {
	Mesh       string
	PrivateKey ed25519.PrivateKey
}

// Anchor returns the public half of the signer.
func (s Signer) Anchor() Anchor {
	return Anchor{Mesh: s.Mesh, PublicKey: certificate.PublicKey(s.PrivateKey.Public().(ed25519.PublicKey))}
}

// Sign encodes and signs document. Equal documents give equal bytes.
func (s Signer) Sign(document Document) Signed {
	signed := codec.Append(make([]byte, ed25519.SignatureSize), document)
	copy(signed, ed25519.Sign(s.PrivateKey, buildMessage(s.Mesh, document, signed[ed25519.SignatureSize:])))
	return signed
}

// IsAuthentic reports whether the authority has signed a document of the same kind as
// document, in its current format. It decodes nothing.
func (a Anchor) IsAuthentic(signed Signed, document Document) bool {
	return len(signed) >= ed25519.SignatureSize &&
		signature.Verify((*[32]byte)(&a.PublicKey), buildMessage(a.Mesh, document, signed[ed25519.SignatureSize:]), (*[64]byte)(signed))
}

// Open verifies signed and decodes it into document.
func (a Anchor) Open(signed Signed, document Document) error {
	if a.IsAuthentic(signed, document) {
		return codec.Decode(signed[ed25519.SignatureSize:], document)
	}
	if migrating, ok := document.(Migrating); ok {
		if err := a.Open(signed, migrating.AsPreviousFormat()); !errors.Is(err, ErrSignature) {
			return err
		}
	}
	return fmt.Errorf("%s for mesh %q: %w", document.SigningDomain(), a.Mesh, ErrSignature)
}

func buildMessage(mesh string, document Document, body []byte) []byte {
	hash := sha256.Sum256(body)
	return append([]byte(document.SigningDomain()+"\n"+mesh+"\n"), hash[:]...)
}
