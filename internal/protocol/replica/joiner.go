package replica

import (
	"bytes"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// joiner joins the records that come from peers' logs into this owner's.
type joiner struct {
	host     *host.Host
	records  *RecordStore
	disputes *disputer
}

// joinCopiedRecord joins a value of a known epoch from a peer's log into own, the value at key.
func (j *joiner) joinCopiedRecord(key storage.Key, own, copied *record.Stored) {
	epoch := j.host.FindEpoch(key)
	if epoch.IsPruned(key.Round) || j.joinUnverifiedCopy(epoch, key, own, copied) {
		return
	}
	wasUnverified := own.IsUnverified
	j.records.authenticateBoth(key, own, copied)
	isChanged := j.disputes.joinAndSaveDisputes(epoch, key, &own.Record, &copied.Record)
	// Retention dates an epoch by its verified marks, so each owner takes those of the others.
	j.records.saveRecord(epoch, key, &own.Record, isChanged || wasUnverified && !own.IsEmpty())
}

// joinUnverifiedCopy joins copied into own, the value at key, if that needs no signature check, and reports whether it did.
func (j *joiner) joinUnverifiedCopy(epoch *registry.Epoch, key storage.Key, own, copied *record.Stored) bool {
	switch {
	case !copied.IsUnverified || !own.AdmitsUnverified(&copied.Record.Sets[0]):
		return false
	case own.IsEmpty():
		j.records.saveUnverified(epoch, key, own, j.disputes.joinAndSaveDisputes(epoch, key, &own.Record, &copied.Record))
	case own.Record.Marks[0].Members != copied.Record.Marks[0].Members: // A revocation lies between the two, so a dispute may change.
		return false
	default:
		// Only times differ. In a recovery, joinAndDispute would retain the signers, which may be forged, as grounds for a dispute.
		j.records.saveUnverified(epoch, key, own, own.Record.Join(&copied.Record))
	}
	return true
}

// joinImportedRecord is joinCopiedRecord that also takes the void marks. They stand for marks that the source has joined, and whose
// other copies this node will not read. Without them, an earlier version in the export would also revive its mark.
func (j *joiner) joinImportedRecord(key storage.Key, own, imported *record.Stored) {
	j.joinCopiedRecord(key, own, imported)
	epoch, source := j.host.FindEpoch(key), &imported.Record
	if len(source.VoidMarks) == 0 || epoch.IsPruned(key.Round) {
		return
	}
	stored := j.records.loadRecord(key)
	isChanged := stored.JoinVoidMarks(source)
	for _, void := range source.VoidMarks {
		isChanged = stored.VoidMark(void.Digest, source.ListSignerSets(&void)) || isChanged
	}
	j.records.saveRecord(epoch, key, stored, isChanged)
}

// joinLater never calls done if the loader's queue is full. A fetch then times out.
func (j *joiner) joinLater(stored wire.StoredRecord, join func(j *joiner, key storage.Key, own, copied *record.Stored), done func()) (isQueued bool) {
	copied := new(record.Stored)
	j.host.Decode(stored.Key, bytes.Clone(stored.Value), copied)
	return j.records.LoadStoredLater(stored.Key, func(own *record.Stored) {
		join(j, stored.Key, own, copied)
		done()
	})
}
