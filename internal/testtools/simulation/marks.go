package simulation

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// markSet has every digest that any owner has marked for a key, also before a rollback.
type markSet map[clientwire.Acceptance]bool

func (s markSet) hasMark(key certificate.Key, digest certificate.Digest) bool {
	return s[clientwire.Acceptance{Key: key, Digest: digest}]
}

// checkWrite sees each value that p writes. The first write of a mark is no copy, so it must be
// an endorsement: the key is not sealed, and the signers without evidence reach the threshold.
func (s markSet) checkWrite(p *process, storageKey storage.Key, value []byte) {
	if p.verifier == nil {
		return
	}
	epoch := p.verifier.FindEpoch(storageKey)
	if epoch == nil || epoch.ID == registry.CompactedEpochID { // the store may relocate a record before it prunes it
		return
	}
	key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: storageKey.Round}
	var written record.Record
	if err := codec.Decode(value, &written); err != nil {
		reportViolation("the disk format", "record of %s: %v", key, err)
	}
	for _, mark := range written.Marks {
		if s.hasMark(key, mark.Digest) {
			continue
		}
		s[clientwire.Acceptance{Key: key, Digest: mark.Digest}] = true
		eligible := mark.Members &^ written.GetConflicting() &^ epoch.Accused
		if eligible.Count() < epoch.Threshold || epoch.IsSealed(key.Round) {
			reportViolation("possiblyAcceptedDigests", "%s marked digest %x for %s with the eligible members %b, expected %d and no seal",
				p, mark.Digest[:2], key, eligible, epoch.Threshold)
		}
	}
}
