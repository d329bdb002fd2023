// Package certificate defines statements, quorum certificates, evidence and
// verdicts. Approvers use it to sign, and auditors to check evidence offline.
//
// A statement is an Ed25519 signature, valid under ZIP-215, over these bytes
// (integers are big-endian):
//
//	"qcmesh/statement/v1\n"
//	uint8 length | mesh name
//	uint8 length | committee name
//	uint64 epoch
//	uint64 round
//	32-byte head digest
package certificate

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
)

// Limits on certificates, committees and names.
const (
	MaxSignatures = 64
	MaxMembers    = 32
	MaxNameLength = 128
)

const statementDomain = "qcmesh/statement/v1\n"

// PublicKey is an Ed25519 public key. A signer is its public key.
type PublicKey [ed25519.PublicKeySize]byte

// String returns the key in base64, as the JSON API writes it.
func (k PublicKey) String() string { return base64.StdEncoding.EncodeToString(k[:]) }

// Digest is the head digest that a committee approves.
type Digest [32]byte

// String returns the digest in base64, as the JSON API writes it.
func (d Digest) String() string { return base64.StdEncoding.EncodeToString(d[:]) }

// SignatureBytes is an Ed25519 signature.
type SignatureBytes = [ed25519.SignatureSize]byte

// Key is a decision key. At most one digest is ever accepted for it.
type Key struct {
	Committee string
	Epoch     uint64
	Round     uint64
}

func (k Key) String() string {
	return fmt.Sprintf("committee %q epoch %d round %d", k.Committee, k.Epoch, k.Round)
}

// Signature is one signer's signature in a certificate.
type Signature struct {
	PublicKey PublicKey
	Signature SignatureBytes
}

// Certificate claims that a quorum of a committee signed HeadDigest for Key.
type Certificate struct {
	Key
	HeadDigest Digest
	Signatures []Signature
}

// AppendSignedBytes appends the bytes that a signer signs to buffer.
// The names must pass ValidateName.
func AppendSignedBytes(buffer []byte, mesh string, key Key, headDigest Digest) []byte {
	buffer = append(buffer, statementDomain...)
	buffer = append(append(buffer, byte(len(mesh))), mesh...)
	buffer = append(append(buffer, byte(len(key.Committee))), key.Committee...)
	buffer = binary.BigEndian.AppendUint64(buffer, key.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, key.Round)
	return append(buffer, headDigest[:]...)
}

// Sign adds privateKey's signature for the named mesh to the certificate. It records nothing;
// package signinghistory also refuses a second digest.
func (c *Certificate) Sign(mesh string, privateKey ed25519.PrivateKey) {
	message := AppendSignedBytes(nil, mesh, c.Key, c.HeadDigest)
	c.Signatures = append(c.Signatures, Signature{
		PublicKey: PublicKey(privateKey.Public().(ed25519.PublicKey)),
		Signature: SignatureBytes(ed25519.Sign(privateKey, message)),
	})
}

// Validate checks the certificate's form. It verifies no signature.
func (c *Certificate) Validate() error {
	if count := len(c.Signatures); count == 0 || count > MaxSignatures {
		return fmt.Errorf("signatures has %d elements, expected 1 to %d", count, MaxSignatures)
	}
	return ValidateName("committee", c.Committee)
}

// ValidateName checks a mesh name, committee name or lineage ID. The error
// refers to the value as field.
func ValidateName(field, name string) error {
	if len(name) == 0 || len(name) > MaxNameLength {
		return fmt.Errorf("%s has %d characters, expected 1 to %d", field, len(name), MaxNameLength)
	}
	for _, character := range name {
		if !isNameCharacter(character) {
			return fmt.Errorf("%s %q contains %q, expected only A-Z a-z 0-9 . _ - : /", field, name, character)
		}
	}
	return nil
}

func isNameCharacter(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
		c == '.' || c == '_' || c == '-' || c == ':' || c == '/'
}
