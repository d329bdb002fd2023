package certificate

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/signature"
)

// Statement is a signer's signature on one digest. The signer and the decision
// key come from the context.
type Statement struct {
	HeadDigest Digest
	Signature  SignatureBytes
}

// Evidence proves that a signer signed two digests for one decision key. It
// holds nothing about its observer, and anyone can verify it offline.
type Evidence struct {
	Mesh      string
	PublicKey PublicKey
	Key
	Statements [2]Statement
}

// NewEvidence orders the statements by digest, so that the result does not
// depend on which one arrived first.
func NewEvidence(mesh string, publicKey PublicKey, key Key, first, second Statement) Evidence {
	if bytes.Compare(first.HeadDigest[:], second.HeadDigest[:]) > 0 {
		first, second = second, first
	}
	return Evidence{Mesh: mesh, PublicKey: publicKey, Key: key, Statements: [2]Statement{first, second}}
}

// VerifyForMesh is Verify, and also requires that the statements are for the named mesh.
func (e *Evidence) VerifyForMesh(mesh string) error {
	if e.Mesh != mesh {
		return fmt.Errorf("mesh is %q, expected %q", e.Mesh, mesh)
	}
	return e.Verify()
}

// Verify returns nil if the statements are authentic and conflict.
func (e *Evidence) Verify() error {
	if err := errors.Join(ValidateName("mesh", e.Mesh), ValidateName("committee", e.Committee)); err != nil {
		return err
	}
	if e.Statements[0].HeadDigest == e.Statements[1].HeadDigest {
		return fmt.Errorf("both statements have headDigest %s, so they do not conflict", e.Statements[0].HeadDigest)
	}
	for index, statement := range e.Statements {
		message := AppendSignedBytes(nil, e.Mesh, e.Key, statement.HeadDigest)
		if !signature.Verify((*[32]byte)(&e.PublicKey), message, &statement.Signature) {
			return fmt.Errorf("statements[%d].signature is not valid for publicKey %s", index, e.PublicKey)
		}
	}
	return nil
}
