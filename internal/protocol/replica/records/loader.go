// Package records reads and writes the records of an owner's keys. A Loader reads them, a Merger
// is their only writer, and a Server offers both to the node's peers.
package records

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// maxQueuedLoads bounds the memory of requests that wait for the disk. Another is dropped.
	maxQueuedLoads = 8192
	// maxLoadBatchSize lets several reads share a goroutine and a wake-up of the event loop.
	maxLoadBatchSize = 16
	// maxLoadWorkers bounds the threads that block in those reads.
	maxLoadWorkers = 16
)

// Loader reads records off the event loop, so that a request for an old key
// never delays the new keys by a disk read.
type Loader struct {
	host *host.Host
	// scratch is reused, so that a read allocates nothing.
	scratch     record.Record
	queue       []load
	workerCount int
}

type load struct {
	key   storage.Key
	done  func(*record.Record)
	value []byte
}

// NewLoader returns a Loader with an empty queue.
func NewLoader(h *host.Host) *Loader { return &Loader{host: h} }

// loadRecord returns the record at key, and may wait for the disk. The record
// aliases the store's buffer, so it is valid only until the next store access.
func (l *Loader) loadRecord(key storage.Key) *record.Record {
	return l.decodeRecord(key, l.host.Get(key))
}

func (l *Loader) decodeRecord(key storage.Key, value []byte) *record.Record {
	l.scratch.Reset()
	if value != nil {
		l.host.Decode(key, value, &l.scratch)
	}
	return &l.scratch
}

// FindCachedRecord returns the record at key, or nil if that would wait for the disk. The
// record is valid only until the next store access.
func (l *Loader) FindCachedRecord(key storage.Key) *record.Record {
	if value, isCached := l.host.GetCached(key); isCached {
		return l.decodeRecord(key, value)
	}
	return nil
}

// LoadRecordLater calls done in a later event, with the record as it is then. It
// never calls done if it returns false, or if the node fails first.
func (l *Loader) LoadRecordLater(key storage.Key, done func(*record.Record)) (isQueued bool) {
	if len(l.queue) >= maxQueuedLoads {
		return false
	}
	l.queue = append(l.queue, load{key: key, done: done})
	return true
}

// StartLoads starts the queued reads for which a worker is available.
func (l *Loader) StartLoads() {
	for len(l.queue) > 0 && l.workerCount < maxLoadWorkers {
		size := min(len(l.queue), maxLoadBatchSize)
		l.startLoadBatch(slices.Clone(l.queue[:size]))
		clear(l.queue[:size])
		l.queue = l.queue[size:]
	}
}

func (l *Loader) startLoadBatch(batch []load) {
	h, end := l.host, l.host.GetStore().GetEnd()
	l.workerCount++
	var err error
	h.GetEnvironment().Offload(host.WorkDisk, func() {
		for index := 0; index < len(batch) && err == nil; index++ {
			batch[index].value, err = h.GetStore().GetCopy(batch[index].key)
		}
	}, func() {
		l.workerCount--
		if err != nil {
			h.Fail(fmt.Errorf("read a record: %w", err))
		}
		for _, loaded := range batch {
			switch {
			case h.Err() != nil:
			case h.GetStore().MayHaveChanged(loaded.key, end):
				loaded.done(l.loadRecord(loaded.key)) // just written, so in memory
			default:
				loaded.done(l.decodeRecord(loaded.key, loaded.value))
			}
		}
	})
}
