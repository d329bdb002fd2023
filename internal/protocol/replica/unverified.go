package replica

import (
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// MergeUnverified is MergeRecord for statements that only a client may have checked. stored must admit them,
// and this owner must endorse them.
func (r *Replica) MergeUnverified(epoch *registry.Epoch, m *wire.Merge, stored *record.Stored) *wire.MergeReply {
	r.mergeReply = wire.MergeReply{ID: m.ID}
	r.saveUnverified(m.Key, stored, r.joinMerge(epoch, m, &stored.Record, &r.mergeReply))
	return &r.mergeReply
}

func (r *Replica) saveUnverified(key storage.Key, stored *record.Stored, isChanged bool) {
	if stored.IsUnverified = true; isChanged {
		r.host.Put(key, stored.ComputeFingerprint(&r.fingerprintKey), stored)
	}
}

// joinUnverifiedCopy joins copied into own, the value at key, if that needs no signature check, and reports whether it did.
func (r *Replica) joinUnverifiedCopy(epoch *registry.Epoch, key storage.Key, own, copied *record.Stored) bool {
	switch {
	case !copied.IsUnverified || !own.AdmitsUnverified(&copied.Record.Sets[0]):
		return false
	case own.IsEmpty():
		r.saveUnverified(key, own, r.joinAndSaveDisputes(epoch, key, &own.Record, &copied.Record))
	case own.Record.Marks[0].Members != copied.Record.Marks[0].Members: // A revocation lies between the two, so a dispute may change.
		return false
	default:
		// Only times differ. In a recovery, joinAndDispute would retain the signers, which may be forged, as grounds for a dispute.
		r.saveUnverified(key, own, own.Record.Join(&copied.Record))
	}
	return true
}

// authenticateBoth checks no bytes twice.
func (r *Replica) authenticateBoth(key storage.Key, first, second *record.Stored) {
	if first.IsUnverified {
		first, second = second, first
	}
	r.auditor.Authenticate(key, second, r.auditor.Authenticate(key, first).Sets...)
}
