package precheck

import (
	"math/bits"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// IsAuthentic reports whether every signature of set is valid for round of epoch. It reads only the
// immutable fields of epoch, so it may run off the event loop.
//
// A false result discards a mark, so the function that verifies evidence must confirm it.
func IsAuthentic(verifier signature.BatchVerifier, mesh string, epoch *registry.Epoch, round uint64, set *record.StatementSet) bool {
	if bits.Len64(uint64(set.Members)) > len(epoch.Members) { // A salvaged record may be of another epoch.
		return false
	}
	message := certificate.AppendSignedBytes(nil, mesh, certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: round}, set.Digest)
	checks := make([]signature.Check, 0, set.Members.Count())
	for index := range set.Members.All() {
		checks = append(checks, signature.Check{
			PublicKey: (*[32]byte)(&epoch.Members[index].PublicKey), Message: message, Signature: (*[64]byte)(set.GetSignature(index)),
		})
	}
	verifier.VerifyBatch(checks)
	return !slices.ContainsFunc(checks, func(check signature.Check) bool {
		return !check.Valid && !signature.Verify(check.PublicKey, check.Message, check.Signature)
	})
}
