package replica

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// loader reads records off the event loop, so that a request for an old key
// never delays the new keys by a disk read.
type loader struct {
	queue       []load
	workerCount int
}

type load struct {
	key   storage.Key
	done  func(*record.Stored)
	value []byte
}

// loadStored returns the value at key, and may wait for the disk. The value
// aliases the store's buffer, so it is valid only until the next store access.
func (r *Replica) loadStored(key storage.Key) *record.Stored {
	return r.decodeRecord(key, r.host.Get(key))
}

func (r *Replica) decodeRecord(key storage.Key, value []byte) *record.Stored {
	r.scratch.Reset()
	if value != nil {
		r.host.Decode(key, value, &r.scratch)
	}
	return &r.scratch
}

// FindCachedStored is loadStored, but returns nil instead of waiting for the disk, or for the relations of the key's epoch.
func (r *Replica) FindCachedStored(key storage.Key) *record.Stored {
	if !r.IsResolved(r.host.FindEpoch(key)) {
		return nil
	}
	if value, isCached := r.host.GetCached(key); isCached {
		return r.decodeRecord(key, value)
	}
	return nil
}

// LoadStoredLater calls done in a later event, with the value as it is then. It
// never calls done if it returns false, or if the node fails first. It may not if ResolveLater is at its limit.
func (r *Replica) LoadStoredLater(key storage.Key, done func(*record.Stored)) (isQueued bool) {
	l := &r.loader
	if len(l.queue) >= maxQueuedLoads {
		return false
	}
	l.queue = append(l.queue, load{key: key, done: done})
	return true
}

// loadRecordLater is LoadStoredLater with the authenticated record.
func (r *Replica) loadRecordLater(key storage.Key, done func(*record.Record)) {
	r.LoadStoredLater(key, func(stored *record.Stored) { done(r.auditor.Authenticate(key, stored)) })
}

func (r *Replica) startLoads() {
	for l := &r.loader; len(l.queue) > 0 && l.workerCount < maxLoadWorkers; {
		size := min(len(l.queue), maxLoadBatchSize)
		r.startLoadBatch(slices.Clone(l.queue[:size]))
		clear(l.queue[:size])
		l.queue = l.queue[size:]
	}
}

func (r *Replica) startLoadBatch(batch []load) {
	h, end := r.host, r.host.Store.GetEnd()
	r.loader.workerCount++
	var err error
	h.Environment.Offload(host.WorkDisk, func() {
		for index := 0; index < len(batch) && err == nil; index++ {
			batch[index].value, err = h.Store.GetCopy(batch[index].key)
		}
	}, func() {
		r.loader.workerCount--
		if err != nil {
			h.Fail(fmt.Errorf("read a record: %w", err))
		}
		for _, loaded := range batch {
			switch {
			case h.Err() != nil:
			case !r.IsResolved(h.FindEpoch(loaded.key)):
				r.ResolveLater(h.FindEpoch(loaded.key), func() { r.loader.queue = append(r.loader.queue, loaded) })
			case h.Store.MayHaveChanged(loaded.key, end):
				r.finishChangedLoad(loaded)
			default:
				loaded.done(r.decodeRecord(loaded.key, loaded.value))
			}
		}
	})
}

// finishChangedLoad reads again a record that may have been written during its load. After a slow load, that may be out of memory too.
func (r *Replica) finishChangedLoad(loaded load) {
	if stored := r.FindCachedStored(loaded.key); stored != nil {
		loaded.done(stored)
	} else {
		r.loader.queue = append(r.loader.queue, loaded)
	}
}
