package peer

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// checkAnswers tests a history against the peer's own rules, which are weaker
// than the mesh's: a key has at most one accepted digest, and a certificate is
// accepted exactly if it has that digest and enough valid signatures.
func checkAnswers(recorded *history.History) error {
	acceptedDigests := make(map[certificate.Key]history.DigestID, len(recorded.Operations))
	undecidedKeys := make(map[certificate.Key]bool)
	for _, operation := range recorded.Operations {
		key := recorded.GetKey(operation.Committee, operation.Round)
		if operation.IsAccepted() {
			acceptedDigests[key] = operation.Digest
		} else if !operation.IsDecided() {
			undecidedKeys[key] = true
		}
	}
	for _, operation := range recorded.Operations {
		key := recorded.GetKey(operation.Committee, operation.Round)
		acceptedDigest, found := acceptedDigests[key]
		if !operation.IsDecided() || !found && undecidedKeys[key] {
			continue // an unanswered request may have stored another digest
		}
		hasQuorum := operation.Valid.Count() >= recorded.Committees[operation.Committee].Threshold
		hasConflict := found && acceptedDigest != operation.Digest
		if operation.IsAccepted() != (hasQuorum && !hasConflict) {
			return fmt.Errorf("wrong verdict %s for %s: %d valid signatures, another digest accepted: %t",
				operation.Verdict, key, operation.Valid.Count(), hasConflict)
		}
	}
	return nil
}
