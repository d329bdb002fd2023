package replica

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// Beyond maxQueuedLoads, a request that needs the disk is dropped.
	maxQueuedLoads   = 8192
	maxLoadBatchSize = 16
	maxLoadWorkers   = 16
)

// loader reads records off the event loop, so that a request for an old key
// never delays the new keys by a disk read.
type loader struct {
	queue       []load
	workerCount int
}

type load struct {
	key   storage.Key
	done  func(*record.Record)
	value []byte
}

// loadRecord returns the record at key, and may wait for the disk. The record
// aliases the store's buffer, so it is valid only until the next store access.
func (r *Replica) loadRecord(key storage.Key) *record.Record {
	return r.decodeRecord(key, r.host.Get(key))
}

func (r *Replica) decodeRecord(key storage.Key, value []byte) *record.Record {
	if r.scratch.Reset(); value != nil {
		r.host.Decode(key, value, &r.scratch)
	}
	return &r.scratch
}

// loadRecordLater calls done in a later event, with the record as it is then.
func (r *Replica) loadRecordLater(key storage.Key, done func(*record.Record)) {
	if l := &r.loader; len(l.queue) < maxQueuedLoads {
		l.queue = append(l.queue, load{key: key, done: done})
	}
}

// FindRecordLater tells done in a later event whether a record exists at key. If
// the disk is overloaded or fails, done is never called.
func (r *Replica) FindRecordLater(key storage.Key, done func(exists bool)) {
	r.loadRecordLater(key, func(stored *record.Record) { done(len(stored.Sets) > 0) })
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
		if r.loader.workerCount--; err != nil {
			h.Fail(fmt.Errorf("read a record: %w", err))
		}
		for _, loaded := range batch {
			switch {
			case h.Err() != nil:
			case h.Store.MayHaveChanged(loaded.key, end):
				loaded.done(r.loadRecord(loaded.key)) // just written, so in memory
			default:
				loaded.done(r.decodeRecord(loaded.key, loaded.value))
			}
		}
	})
}
