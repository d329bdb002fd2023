package storage

import (
	"bytes"
	"sync"

	"github.com/wilhaven/qcmesh/internal/base/prefetch"
)

// readBuffers is the memory of one lookup.
type readBuffers struct {
	block  blockBuffer
	reader segmentReader
	value  []byte
}

var readBufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

// Prefetch starts to load the index memory that a Get or Put of key will need into the CPU cache.
func (s *Store) Prefetch(key Key) {
	hash := s.recent.computeHash(key)
	for _, table := range s.recent.window.Load().tables {
		prefetch.Value(table.getSlot(hash))
		prefetch.Value(table.getSlot(hash + laneCount))
	}
}

// MayHaveChanged reports, without I/O, whether key may have had a Put since the log ended at end.
func (s *Store) MayHaveChanged(key Key, end Position) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if recent := s.recent.findLatest(key); recent != nil {
		return recent.position >= end
	}
	return s.recent.window.Load().start > end
}

// Get returns the latest value of key, unsynced Puts included, or nil if key is absent.
// The value is valid until the next Get, GetCached or Put.
func (s *Store) Get(key Key) ([]byte, error) { return s.findValue(key, readBlocking, &s.buffers) }

// GetCached is Get, except that it returns ErrNotCached instead of waiting for the disk.
func (s *Store) GetCached(key Key) ([]byte, error) { return s.findValue(key, readCached, &s.buffers) }

// GetCopy is Get for any goroutine. The value belongs to the caller.
func (s *Store) GetCopy(key Key) ([]byte, error) {
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	value, err := s.findValue(key, readBlocking, buffers)
	return bytes.Clone(value), err
}

func (s *Store) findValue(key Key, mode readMode, buffers *readBuffers) ([]byte, error) {
	for {
		before := s.manifest.Load()
		latest, found, err := s.findEntry(key, s.getPruned(), mode, &buffers.block)
		if !found {
			return nil, err
		}
		value, err := s.readValue(latest, mode, buffers)
		if err == nil || s.manifest.Load() == before {
			return value, s.markers.recordCorruption(err)
		}
		// Pruning may have relocated the record since the lookup.
	}
}

// HasStored reports whether it finds a durable Put of key with fingerprint, even a superseded or pruned one.
// It takes no lock and does not read the log. It can miss the latest Put only while that is recent,
// which HasStoredRecently covers.
func (s *Store) HasStored(key Key, fingerprint uint64) (bool, error) {
	if s.recent.containsVersion(key, fingerprint, s.durableSequence.Load()) {
		return true, nil
	}
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	flushed, found, err := s.searchRuns(key, readBlocking, &buffers.block, func() *entry { return nil })
	return found && flushed.fingerprint == fingerprint, err
}

// HasStoredRecently reports whether the latest Put of key has fingerprint and is among the newest,
// whose index is in memory.
func (s *Store) HasStoredRecently(key Key, fingerprint uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recent := s.recent.findLatest(key)
	return recent != nil && recent.fingerprint == fingerprint
}

// GetFingerprint returns the fingerprint of the latest Put of key, without reading the log.
func (s *Store) GetFingerprint(key Key) (fingerprint uint64, found bool, err error) {
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	latest, found, err := s.findEntry(key, s.getPruned(), readBlocking, &buffers.block)
	return latest.fingerprint, found, err
}

// IsWrittenBefore reports whether the latest Put of first is known to precede that of second.
// Pruning relocates records, so that is never known in a store that has pruned a key.
func (s *Store) IsWrittenBefore(first, second Key) (bool, error) {
	if len(s.getPruned()) > 0 {
		return false, nil
	}
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	var positions [2]Position
	for index, key := range [...]Key{first, second} {
		latest, found, err := s.findEntry(key, nil, readBlocking, &buffers.block)
		if !found {
			return false, err
		}
		positions[index] = latest.position
	}
	return positions[0] < positions[1], nil
}

// findEntry returns the latest entry of key, unless key is in pruned.
func (s *Store) findEntry(key Key, pruned KeySet, mode readMode, block *blockBuffer) (latest entry, found bool, err error) {
	if pruned.Contains(key) {
		return entry{}, false, nil
	}
	return s.searchRuns(key, mode, block, func() *entry {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.recent.findLatest(key)
	})
}

// searchRuns returns the result of findRecent or, if that is nil, the latest entry of key in the runs.
func (s *Store) searchRuns(key Key, mode readMode, block *blockBuffer, findRecent func() *entry) (latest entry, found bool, err error) {
	for {
		current := s.manifest.Load()
		if recent := findRecent(); recent != nil {
			return *recent, true, nil
		}
		// An older manifest may lack the run of an evicted entry, and a newer one the segment of a record that was relocated meanwhile.
		if s.manifest.Load() != current {
			continue
		}
		latest, found, err = current.findEntry(key, mode, block)
		if err == nil {
			return latest, found, nil
		}
		if s.manifest.Load() == current {
			return entry{}, false, s.markers.recordCorruption(err)
		}
	}
}

func (s *Store) readValue(target entry, mode readMode, buffers *readBuffers) ([]byte, error) {
	s.mutex.Lock()
	durable := s.getDurable()
	if value, found := s.buffer.findValue(target); found {
		// Relocation may reuse the page at any time, so the value is copied.
		buffers.value = append(resizeBuffer(buffers.value, 1)[:0], value...) // never nil
		s.mutex.Unlock()
		return buffers.value, nil
	}
	s.mutex.Unlock()
	buffers.reader.reset(s.manifest.Load().findSegment(target.position, durable), target.position, target.getSize())
	buffers.reader.mode = mode
	stored, err := buffers.reader.readRecord()
	if err == nil && stored.entry != target {
		return nil, newCorruptionError("index has entry %+v, but the log has %+v", target, stored.entry)
	}
	return stored.value, err
}
