package replica

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/statements"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// RecordStore reads and writes this owner's records. It reads the disk off the event loop, so that a request for an old key
// never delays the new keys.
type RecordStore struct {
	host           *host.Host
	log            *registrylog.Log
	auditor        *precheck.Auditor
	resolver       *Resolver
	statements     *statements.List
	fingerprintKey record.FingerprintKey
	// scratch is reused, so that a merge allocates nothing.
	scratch     record.Stored
	queue       []load
	workerCount int
	// writtenKeys gets the key of each write. It is nil unless an importer runs.
	writtenKeys keyFilter
}

type load struct {
	key   storage.Key
	done  func(*record.Stored)
	value []byte
}

// loadStored returns the value at key, and may wait for the disk. The value
// aliases the store's buffer, so it is valid only until the next store access.
func (s *RecordStore) loadStored(key storage.Key) *record.Stored {
	return s.decodeRecord(key, s.host.Get(key))
}

// loadRecord is loadStored with the authenticated record.
func (s *RecordStore) loadRecord(key storage.Key) *record.Record {
	return s.auditor.Authenticate(key, s.loadStored(key))
}

func (s *RecordStore) decodeRecord(key storage.Key, value []byte) *record.Stored {
	s.scratch.Reset()
	if value != nil {
		s.host.Decode(key, value, &s.scratch)
	}
	return &s.scratch
}

// FindCachedStored is loadStored, but returns nil instead of waiting for the disk, or for the relations of the key's epoch.
func (s *RecordStore) FindCachedStored(key storage.Key) *record.Stored {
	if !s.resolver.IsResolved(s.host.FindEpoch(key)) {
		return nil
	}
	if value, isCached := s.host.GetCached(key); isCached {
		return s.decodeRecord(key, value)
	}
	return nil
}

// LoadStoredLater calls done in a later event, with the value as it is then. It
// never calls done if it returns false, or if the node fails first. It may not if ResolveLater is at its limit.
func (s *RecordStore) LoadStoredLater(key storage.Key, done func(*record.Stored)) (isQueued bool) {
	if len(s.queue) >= maxQueuedLoads {
		return false
	}
	s.queue = append(s.queue, load{key: key, done: done})
	return true
}

// useStored calls use at once if the value at key is cached, and is otherwise LoadStoredLater.
func (s *RecordStore) useStored(key storage.Key, use func(*record.Stored)) {
	if stored := s.FindCachedStored(key); stored != nil {
		use(stored)
	} else {
		s.LoadStoredLater(key, use)
	}
}

// loadRecordLater is LoadStoredLater with the authenticated record.
func (s *RecordStore) loadRecordLater(key storage.Key, done func(*record.Record)) {
	s.LoadStoredLater(key, func(stored *record.Stored) { done(s.auditor.Authenticate(key, stored)) })
}

func (s *RecordStore) startLoads() {
	for len(s.queue) > 0 && s.workerCount < maxLoadWorkers {
		size := min(len(s.queue), maxLoadBatchSize)
		s.startLoadBatch(slices.Clone(s.queue[:size]))
		clear(s.queue[:size])
		s.queue = s.queue[size:]
	}
}

func (s *RecordStore) startLoadBatch(batch []load) {
	h, end := s.host, s.host.Store.GetEnd()
	s.workerCount++
	var err error
	h.Environment.Offload(host.WorkDisk, func() {
		for index := 0; index < len(batch) && err == nil; index++ {
			batch[index].value, err = h.Store.GetCopy(batch[index].key)
		}
	}, func() {
		s.workerCount--
		if err != nil {
			h.Fail(fmt.Errorf("read a record: %w", err))
		}
		for _, loaded := range batch {
			switch {
			case h.Err() != nil:
			case !s.resolver.IsResolved(h.FindEpoch(loaded.key)):
				s.resolver.ResolveLater(h.FindEpoch(loaded.key), func() { s.queue = append(s.queue, loaded) })
			case h.Store.MayHaveChanged(loaded.key, end):
				s.finishChangedLoad(loaded)
			default:
				loaded.done(s.decodeRecord(loaded.key, loaded.value))
			}
		}
	})
}

// finishChangedLoad reads again a record that may have been written during its load. After a slow load, that may be out of memory too.
func (s *RecordStore) finishChangedLoad(loaded load) {
	if stored := s.FindCachedStored(loaded.key); stored != nil {
		loaded.done(stored)
	} else {
		s.queue = append(s.queue, loaded)
	}
}

// saveRecord writes stored if it changed, and returns the conflicts that are
// not in the registry log yet, after submitting them as evidence.
func (s *RecordStore) saveRecord(epoch *registry.Epoch, key storage.Key, stored *record.Record, changed bool) []record.StatementSet {
	conflicts := stored.CopyStatements(stored.GetConflicting() &^ epoch.Accused)
	if len(conflicts) > 0 {
		// The proofs are written before the record, so that no crash leaves a conflict without
		// its proof. That write reuses the store's buffer, which stored aliases, so stored
		// gets its own copy first.
		stored.Sets = stored.CopyStatements(bitset.Every)
		s.log.Proofs.SubmitConflicts(epoch, key.Round, stored)
	}
	if changed {
		s.putRecord(epoch, key, stored.ComputeFingerprint(&s.fingerprintKey), stored)
	}
	return conflicts
}

func (s *RecordStore) saveUnverified(epoch *registry.Epoch, key storage.Key, stored *record.Stored, isChanged bool) {
	if stored.IsUnverified = true; isChanged {
		s.putRecord(epoch, key, stored.ComputeFingerprint(&s.fingerprintKey), stored)
	}
}

// authenticateBoth checks no bytes twice.
func (s *RecordStore) authenticateBoth(key storage.Key, first, second *record.Stored) {
	if first.IsUnverified {
		first, second = second, first
	}
	s.auditor.Authenticate(key, second, s.auditor.Authenticate(key, first).Sets...)
}

// putRecord is the only write of a record, other than the importer's.
func (s *RecordStore) putRecord(epoch *registry.Epoch, key storage.Key, fingerprint uint64, value codec.Value) {
	if epoch.IsSealed(key.Round) { // The list has members' statements only for sealed keys.
		s.statements.RequestComparison(certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: key.Round})
	}
	if s.writtenKeys != nil {
		s.writtenKeys.addKey(key)
	}
	s.host.Put(key, fingerprint, value)
}
