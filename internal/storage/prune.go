package storage

import "slices"

// Prune drops keys. Get and GetFingerprint report them as absent from now on; scans may return their
// records until the space is freed, in the background. Ranges only grow, and repeating one does no I/O.
// If no journal continued the store at Open, the space is freed only after ReleaseJournal.
//
// The first call also resumes a prune that a restart interrupted. Open does not, because relocated
// records would raise the end of the log before the caller has compared it with its anchor.
func (s *Store) Prune(keys KeySet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if union := s.getPruned().Union(keys); s.isPruneInterrupted || !slices.Equal(union, s.getPruned()) {
		s.pruned.Store(&union)
		s.pruneRequested, s.isPruneInterrupted = true, false
		s.compactorSignal.notify()
	}
}

// getPruned returns the pruned keys, of which the manifest may still lack some.
func (s *Store) getPruned() KeySet { return *s.pruned.Load() }

// GetRelocationEnd returns how far a scan must continue to see the keys of the segments that
// pruning has removed since Open: the end of the last record that was relocated from such a
// segment, or that superseded one of its records; 0 if there is none. The position is durable,
// and it is raised before the segment vanishes from scans.
func (s *Store) GetRelocationEnd() Position { return Position(s.relocationEnd.Load()) }

// waitUntil blocks until condition, which runs under mutex, holds, or the store fails or closes.
func (s *Store) waitUntil(condition func() bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		switch {
		case s.failure != nil:
			return s.failure
		case s.isClosing():
			return errClosed
		case condition():
			return nil
		}
		s.progress.Wait()
	}
}

func (s *Store) requestCheckpoint(end Position) {
	s.mutex.Lock()
	s.batchTarget = max(s.batchTarget, end)
	s.mutex.Unlock()
	s.Commit()
}

// writeThrough returns once the records up to end are in segments, so that they survive the loss of the journal.
func (s *Store) writeThrough(end Position) error {
	s.requestCheckpoint(end)
	return s.waitUntil(func() bool { return s.getWrittenEnd() >= end })
}

// rotateAndFlush returns once every earlier Put is in a segment that is no longer the
// active one, and is indexed by a run.
func (s *Store) rotateAndFlush() error {
	s.mutex.Lock()
	s.rotationRequested = true
	s.mutex.Unlock()
	s.Commit()
	if err := s.waitUntil(func() bool { return !s.rotationRequested }); err != nil {
		return err
	}
	s.mutex.Lock()
	sequence := s.writtenSequence
	s.mutex.Unlock()
	s.requestFlush(sequence)
	return s.waitUntil(func() bool { return s.recent.flushed >= sequence })
}

func (s *Store) pruneIfRequested() error {
	s.mutex.Lock()
	if !s.pruneRequested || s.manifest.Load().fork != nil {
		s.mutex.Unlock()
		return nil
	}
	s.pruneRequested = false
	pruned := s.getPruned()
	s.mutex.Unlock()

	// The rotation comes first, so that the Puts before Prune are durable before any effect of Prune is.
	if err := s.rotateAndFlush(); err != nil {
		return err
	}
	if err := s.updateManifest(func(next *manifest) { next.pruned, next.prunePending = pruned, true }); err != nil {
		return err
	}
	candidates, err := s.findSparseSegments()
	if err != nil {
		return err
	}
	for _, candidate := range candidates {
		if err := s.removeSegment(candidate); err != nil {
			return err
		}
		// A newer range restarts the pass, which would otherwise relocate its records.
		if err := s.compactIndex(); err != nil || s.isPruneRequested() {
			return err
		}
	}
	// The index is rewritten last, because its new runs need the disk space that the segments freed.
	runs := s.manifest.Load().runs
	if len(s.selectRunsThatFit(runs)) < len(runs) {
		return nil // The prune remains pending, so the next one or the next start repeats this step.
	}
	if err := s.replaceRuns(runs); err != nil {
		return err
	}
	return s.updateManifest(func(next *manifest) { next.prunePending = false })
}

func (s *Store) isPruneRequested() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pruneRequested
}

// findSparseSegments returns the segments that are worth rewriting. It writes nothing.
func (s *Store) findSparseSegments() ([]segment, error) {
	current := s.manifest.Load()
	liveSizes := make([]Position, len(current.segments))
	job := s.options.Pacing.StartJob()
	err := mergeRuns(current.runs, func(live *entry) error {
		job.RecordStep()
		if current.pruned.Contains(live.getKey()) {
			return nil
		}
		if index := current.findSegmentIndex(live.position); live.position >= current.segments[index].base {
			liveSizes[index] += Position(live.getSize())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var candidates []segment
	for i, sealed := range current.getSealedSegments() {
		if sealed.end <= current.checkpoint && liveSizes[i]*100 < (sealed.end-sealed.base)*maxLivePercent {
			candidates = append(candidates, sealed)
		}
	}
	return candidates, nil
}

// removeSegment relocates the live records of target, and deletes it once every record that
// replaces one of its records is durable.
func (s *Store) removeSegment(target segment) error {
	var block blockBuffer
	replacementEnd, batchStart := s.GetRelocationEnd(), target.base
	job := s.options.Pacing.StartJob()
	err := newSegmentReader(target, target.base).visitRecords(func(next record) error {
		job.RecordStep()
		end, err := s.relocateRecord(next, &block)
		replacementEnd = max(replacementEnd, end)
		if err != nil || next.getEnd()-batchStart < relocationBatchSize {
			return err
		}
		batchStart = next.getEnd()
		return s.writeThrough(replacementEnd)
	})
	if err != nil {
		return err
	}
	if err := s.writeThrough(replacementEnd); err != nil {
		return err
	}
	s.relocationEnd.Store(uint64(replacementEnd))
	err = s.updateManifest(func(next *manifest) {
		next.segments = slices.DeleteFunc(next.segments, func(listed segment) bool { return listed.base == target.base })
	})
	if err != nil {
		return err
	}
	return s.directory.discardFile(target.file, target.getName())
}

// relocateRecord appends source again if it is the latest record of its key. It returns the end
// of the key's latest record, or 0 if the key is pruned.
func (s *Store) relocateRecord(source record, block *blockBuffer) (Position, error) {
	// Only the manifest's pruned ranges apply here. A crash would forget a newer range, and
	// its records must then still exist.
	key, pruned := source.getKey(), s.manifest.Load().pruned
	for {
		before := s.recent.window.Load()
		latest, found, err := s.findEntry(key, pruned, readBlocking, block)
		switch {
		case err != nil || !found:
			return 0, err
		case latest.position != source.position:
			return latest.getEnd(), nil
		}
		// A Put since the lookup is in the recent index, unless entries have been evicted meanwhile.
		s.mutex.Lock()
		newest := s.recent.findLatest(key)
		if s.recent.window.Load().first == before.first && (newest == nil || newest.position == source.position) {
			end := s.putLocked(key, source.fingerprint, source.value)
			s.mutex.Unlock()
			return end, nil
		}
		s.mutex.Unlock()
	}
}
