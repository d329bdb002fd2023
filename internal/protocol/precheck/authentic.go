package precheck

import (
	"math/bits"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// Claim is the statement set of an unverified record.
type Claim struct {
	Epoch *registry.Epoch
	Round uint64
	Set   *record.StatementSet
	// Verified are the members whose signatures in Set need no check.
	Verified bitset.Set
	// IsAuthentic means that every signature of Set is valid. CheckClaims sets it.
	IsAuthentic bool
}

// CheckClaims checks the signatures of claims in one batch. It reads only the immutable fields of
// their epochs, so it may run off the event loop.
//
// A false result discards a mark, so the function that verifies evidence must confirm it.
func CheckClaims(verifier signature.BatchVerifier, mesh string, claims []Claim) {
	const typicalCheckCount, typicalMessageBytes = 11, 128
	checks, messages := make([]signature.Check, 0, typicalCheckCount*len(claims)), make([]byte, 0, typicalMessageBytes*len(claims))
	for index := range claims {
		claim, start := &claims[index], len(messages)
		// A salvaged record may be of another epoch.
		if claim.IsAuthentic = bits.Len64(uint64(claim.Set.Members)) <= len(claim.Epoch.Members); !claim.IsAuthentic {
			continue
		}
		messages = certificate.AppendSignedBytes(messages, mesh, certificate.Key{Committee: claim.Epoch.Name, Epoch: claim.Epoch.Number, Round: claim.Round}, claim.Set.Digest)
		for member := range (claim.Set.Members &^ claim.Verified).All() {
			checks = append(checks, signature.Check{
				PublicKey: (*[32]byte)(&claim.Epoch.Members[member].PublicKey), Message: messages[start:], Signature: (*[64]byte)(claim.Set.GetSignature(member)),
			})
		}
	}
	verifier.VerifyBatch(checks)
	for index := range claims {
		if claim := &claims[index]; claim.IsAuthentic {
			count := (claim.Set.Members &^ claim.Verified).Count()
			claim.IsAuthentic, checks = !slices.ContainsFunc(checks[:count], isInvalid), checks[count:]
		}
	}
}

func isInvalid(check signature.Check) bool {
	return !check.Valid && !signature.Verify(check.PublicKey, check.Message, check.Signature)
}
