package certificate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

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
func (e *Evidence) VerifyForMesh(mesh string) error { return e.verifyWith(mesh, signature.Verify) }

// Verify returns nil if the statements are authentic and conflict.
func (e *Evidence) Verify() error { return e.VerifyForMesh(e.Mesh) }

// proofsPerBatch bounds the work that one invalid signature wastes.
const proofsPerBatch = 128

// VerifyEvidenceList returns the result of VerifyForMesh for each proof. It is
// about twice as fast as separate calls if the proofs are valid.
func VerifyEvidenceList(mesh string, proofs []Evidence) []error {
	errs := make([]error, 0, len(proofs))
	for chunk := range slices.Chunk(proofs, proofsPerBatch) {
		var batch signature.Batch
		addSignature := func(publicKey *[32]byte, message []byte, bytes *[64]byte) bool {
			batch.Add(publicKey, message, bytes)
			return true
		}
		start := len(errs)
		for index := range chunk {
			errs = append(errs, chunk[index].verifyWith(mesh, addSignature))
		}
		if !batch.Verify() {
			for index := range chunk {
				errs[start+index] = chunk[index].VerifyForMesh(mesh)
			}
		}
	}
	return errs
}

func (e *Evidence) verifyWith(mesh string, verifySignature func(*[32]byte, []byte, *[64]byte) bool) error {
	if e.Mesh != mesh {
		return fmt.Errorf("mesh is %q, expected %q", e.Mesh, mesh)
	}
	if err := errors.Join(ValidateName("mesh", e.Mesh), ValidateName("committee", e.Committee)); err != nil {
		return err
	}
	if e.Statements[0].HeadDigest == e.Statements[1].HeadDigest {
		return fmt.Errorf("both statements have headDigest %s, so they do not conflict", e.Statements[0].HeadDigest)
	}
	for index := range e.Statements {
		statement := &e.Statements[index]
		message := AppendSignedBytes(nil, e.Mesh, e.Key, statement.HeadDigest)
		if !verifySignature((*[32]byte)(&e.PublicKey), message, &statement.Signature) {
			return fmt.Errorf("statements[%d].signature is not valid for publicKey %s", index, e.PublicKey)
		}
	}
	return nil
}
