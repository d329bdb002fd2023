package storage

import "sync"

var blockPool = sync.Pool{New: func() any { return new(blockBuffer) }}

// Get returns the latest value of key, unsynced Puts included, or nil if key is absent.
// The value is valid until the next Get or Put.
func (s *Store) Get(key Key) ([]byte, error) {
	for {
		before := s.manifest.Load()
		latest, found, err := s.findEntry(key, s.pruned, &s.block)
		if !found {
			return nil, err
		}
		value, err := s.readValue(latest)
		if err == nil || s.manifest.Load() == before {
			return value, s.recordCorruption(err)
		}
		// Pruning may have relocated the record since the lookup.
	}
}

// GetFingerprint returns the fingerprint of the latest Put of key, without reading the log.
func (s *Store) GetFingerprint(key Key) (fingerprint uint64, found bool, err error) {
	block := blockPool.Get().(*blockBuffer)
	defer blockPool.Put(block)
	latest, found, err := s.findEntry(key, s.pruned, block)
	return latest.fingerprint, found, err
}

// findEntry returns the latest entry of key, unless key is in pruned, which it reads under mutex.
func (s *Store) findEntry(key Key, pruned roundLimits, block *blockBuffer) (latest entry, found bool, err error) {
	s.mutex.Lock()
	isPruned, recent := pruned.containsKey(key), s.recent.findEntry(key)
	s.mutex.Unlock()
	if isPruned {
		return entry{}, false, nil
	}
	if recent != nil {
		return *recent, true, nil
	}
	// An entry is evicted only after a manifest with its run is published.
	for {
		current := s.manifest.Load()
		if latest, found, err = current.findEntry(key, block); err == nil {
			return latest, found, nil
		}
		if s.manifest.Load() == current {
			return entry{}, false, s.recordCorruption(err)
		}
	}
}

func (s *Store) readValue(target entry) ([]byte, error) {
	s.mutex.Lock()
	durable := s.getDurable()
	if value, found := s.buffer.findValue(target); found {
		// Relocation may reuse the page at any time, so the value is copied.
		s.value = append(s.value[:0], value...)
		s.mutex.Unlock()
		return s.value, nil
	}
	s.mutex.Unlock()
	s.reader.reset(s.manifest.Load().findSegment(target.position, durable), target.position, target.getSize())
	stored, err := s.reader.readRecord()
	if err == nil && stored.entry != target {
		return nil, newCorruptionError("index has entry %+v, but the log has %+v", target, stored.entry)
	}
	return stored.value, err
}
