package simulation

import (
	"errors"

	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// markSet has every digest that any owner has marked for a key, also before a rollback.
type markSet map[markID]bool

type markID struct {
	key    certificate.Key
	digest certificate.Digest
}

func (s markSet) hasMark(key certificate.Key, digest certificate.Digest) bool {
	return s[markID{key, digest}]
}

// checkWrite sees each value that p writes. The first write of a mark is no copy, so it must be
// an endorsement: the key is not sealed, and the signers without evidence or a revocation reach the threshold.
func (s markSet) checkWrite(p *process, storageKey storage.Key, value []byte) {
	// An obsolete store is discarded, but may still relocate records whose IDs its last entry has given to another epoch.
	if p.verifier == nil || errors.Is(p.verifier.Err(), host.ErrObsoleteDisk) {
		return
	}
	epoch := p.verifier.FindEpoch(storageKey)
	if epoch == nil || epoch.ID == registry.CompactedEpochID { // the store may relocate a record before it prunes it
		return
	}
	key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: storageKey.Round}
	written, isUnverified := decodeRecord(epoch, key, value)
	p.mesh.checkStatements(epoch, key, written)
	if isUnverified {
		p.mesh.markIf(unverifiedCopyInRecovery, !p.verifier.Active)
		history := p.mesh.checker.getOrAddHistory(key)
		history.hasStoredForgery = history.hasStoredForgery || len(written.Sets) == 0
	}
	for _, mark := range written.VoidMarks {
		for _, mark.Members = range written.ListSignerSets(&mark) {
			p.mesh.checker.observeVoidMark(epoch, key, mark)
		}
	}
	for _, mark := range written.Marks {
		if s.hasMark(key, mark.Digest) {
			continue
		}
		s[markID{key, mark.Digest}] = true
		if !p.verifier.Replica.Keys.IsServingKey(storageKey) {
			reportViolation("P5", "%s endorsed digest %x for %s before it recovered that key", p, mark.Digest[:2], key)
		}
		eligible := mark.Members &^ written.GetConflicting() &^ epoch.Accused &^ epoch.Revoked
		if eligible.Count() < epoch.Threshold || epoch.IsSealed(key.Round) {
			reportViolation("possiblyAcceptedDigests", "%s marked digest %x for %s with the eligible members %b, expected %d and no seal",
				p, mark.Digest[:2], key, eligible, epoch.Threshold)
		}
	}
}

func (k *checker) observeVoidMark(epoch *registry.Epoch, key certificate.Key, mark record.Mark) {
	void := submission{key: key, digest: mark.Digest}
	for index := range mark.Members.All() {
		void.valid |= findSignerByKey(epoch.Members[index].PublicKey)
	}
	if !slices.Contains(k.voided, void) {
		k.voided = append(k.voided, void)
		k.checkVoidMarks(k.getOrAddHistory(key))
	}
}

// checkVoidMarks requires that no certificate is both accepted and void, whichever came first.
func (k *checker) checkVoidMarks(history *keyHistory) {
	for _, void := range k.voided {
		for _, c := range history.calls {
			isAccepted := c.result != nil && c.result.Verdict == certificate.VerdictAccept && k.mesh.liars == nil && !c.isFalseAcceptance()
			if isAccepted && c.key == void.key && c.digest == void.digest && c.valid&^void.valid == 0 {
				reportViolation("possiblyAcceptedDigests", "%s accepted %s, whose mark is void", c.decider, c.submission)
			}
		}
	}
}
