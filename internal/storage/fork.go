package storage

import "slices"

// forkPoint is the state in which Open found a store that no journal continued. The journal that does may
// still return, with the only copy of the last commits. So until ReleaseJournal the store only appends to the
// files of that state: it prunes nothing, and merges or converts none of its runs.
type forkPoint struct {
	manifest *manifest // It has no fork point, and its segments are not open.
	// writtenEnd is the result of listing.getWrittenEnd at that time.
	writtenEnd Position
}

// selectForkPoint returns the fork point for the next manifest, or nil. It must precede every change to the files.
func (r *recovery) selectForkPoint() *forkPoint {
	loaded, current := r.manifest, r.journals.current
	switch {
	case loaded.logVersion.hash == 0 || current != nil && !current.isInterim():
		return nil
	case loaded.fork != nil || current != nil && !current.startsAt(loaded.logVersion):
		return loaded.fork
	}
	found := *loaded
	found.segments = slices.Clone(found.segments)
	return &forkPoint{&found, r.files.getWrittenEnd(loaded)}
}

// startsAt reports whether the journal was created for a store at version.
func (j *foundJournal) startsAt(version logVersion) bool {
	frames, _ := j.listFrames(version, j.newest.version)
	return len(frames) > 0 && frames[len(frames)-1].sequence == 1
}

// revertToForkPoint durably removes the log after the fork point. Its journal has all that a segment had
// beyond the manifest then. The manifest on disk stays, so the next Open repeats this after a crash.
func (r *recovery) revertToForkPoint() error {
	r.manifest = r.manifest.fork.manifest
	active := *r.manifest.getActiveSegment()
	for _, found := range slices.Clone(r.files.segments) {
		var err error
		if end := alignToSector(active.end); found.getName() == active.getName() && found.end > end {
			err = r.directory.truncateFile(active.getName(), int64(end-active.base))
			r.files.setSegmentEnd(active, end)
		} else if found.getName() != active.getName() && found.base >= active.base {
			err = r.directory.removeFiles([]string{found.getName()})
			r.files.removeSegment(found)
		}
		if err != nil {
			return err
		}
	}
	return r.directory.fs.SyncDirectory(r.directory.path)
}

// listMergeableRuns returns the runs after those that the fork point needs.
func (m *manifest) listMergeableRuns() []*run {
	if m.fork != nil {
		for index, listed := range slices.Backward(m.runs) {
			if slices.ContainsFunc(m.fork.manifest.runs, func(needed *run) bool { return needed.salt == listed.salt }) {
				return m.runs[index+1:]
			}
		}
	}
	return m.runs
}

// HasRecordsAtForkPoint reports whether the store had records before the first Open that no journal continued.
// It is false for a formatted store until ReleaseJournal, and for any store after that.
func (s *Store) HasRecordsAtForkPoint() bool {
	fork := s.manifest.Load().fork
	return fork != nil && fork.manifest.logVersion.end > 0
}

// removeForkPoint durably makes the store mismatch the journal that was absent, and starts the deferred compaction.
func (w *logWriter) removeForkPoint() error {
	s := w.store
	if s.manifest.Load().fork == nil {
		return nil
	}
	defer s.compactor.signal.notify()
	return s.updateManifest(func(next *manifest) { next.fork = nil })
}
