package reports

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/signature/batch"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	// keyTableBytes is the limit for the tables of about 20,000 signers.
	keyTableBytes = 32 << 20
	marksPerCheck = 32
)

// MarkChecker checks the signatures of unverified marks, which each of their owners would otherwise repeat. It is safe for concurrent use.
type MarkChecker struct {
	verifier signature.BatchVerifier
	mesh     string
	// findEpoch returns nil for an epoch whose marks are not listed.
	findEpoch func(id uint32) *registry.Epoch
}

// NewMarkChecker returns a checker that discards the marks for which findEpoch returns nil.
func (a *Reporter) NewMarkChecker(findEpoch func(id uint32) *registry.Epoch) *MarkChecker {
	return &MarkChecker{batch.NewVerifier(keyTableBytes), a.Mesh.Genesis.Anchor.Mesh, findEpoch}
}

// selectAuthentic returns the elements of unverified whose signatures are all valid. It checks none that verified has.
func (c *MarkChecker) selectAuthentic(unverified []*qcmeshv1.EpochMark, verified map[markID]*qcmeshv1.EpochMark) (authentic []*qcmeshv1.EpochMark) {
	unverified = slices.DeleteFunc(unverified, func(mark *qcmeshv1.EpochMark) bool { return c.findEpoch(mark.EpochId) == nil })
	claims := make([]precheck.Claim, len(unverified))
	for index, mark := range unverified {
		set := GetStatements(mark)
		claims[index] = precheck.Claim{
			Epoch: c.findEpoch(mark.EpochId), Round: mark.Round, Set: set, Verified: set.FindEqualStatements(GetStatements(verified[getMarkID(mark)])),
		}
	}
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(claims, marksPerCheck) {
		checks.Go(func() error {
			precheck.CheckClaims(c.verifier, c.mesh, chunk)
			return nil
		})
	}
	_ = checks.Wait() // No check fails.
	for index, mark := range unverified {
		if claims[index].IsAuthentic {
			authentic = append(authentic, mark)
		}
	}
	return authentic
}
