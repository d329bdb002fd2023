package storage

import (
	"errors"
	"io"
	"slices"
)

// salvageGap separates new positions from those of any lost suffix of the log.
const salvageGap = 1 << 40

// MayHaveBeenSalvaged is true if any Open of any release has salvaged the store. It is also true once the store has written salvageGap bytes.
func (s *Store) MayHaveBeenSalvaged() bool { return s.GetEnd() >= salvageGap }

// salvager rebuilds the manifest and the index from every record that verifies.
type salvager struct {
	*recovery
	sorter entrySorter
}

// salvageStore rebuilds a corrupt store from the records that verify. It changes no byte of any
// segment: damaged ranges become holes, so the surviving records keep their positions.
func (r *recovery) salvageStore() error {
	if !r.manifest.hasStoreID() {
		if err := r.files.checkOneLog(); err != nil {
			return err
		}
		if count := len(r.files.segments); count > 0 {
			r.directory.id = getStoreID(r.files.segments[count-1].salt)
		}
	}
	locator := r.newDamageLocator()
	if locator != nil {
		defer locator.closeFiles()
	}
	// After a crash from here on, the marker restarts the salvage.
	if err := r.directory.createCorruptionMarker(); err != nil {
		return err
	}
	r.files.hasCorruptionMarker = true
	known := slices.Concat(r.files.segments, r.manifest.segments)
	r.manifest.closeFiles()
	// The pruned ranges are dropped, because the records that gave their spaces a meaning may be
	// lost. The caller prunes again what still applies.
	r.manifest = &manifest{origin: OriginSalvaged}
	r.recent = nil
	if err := r.directory.removeFiles(r.files.getRunNames()); err != nil {
		return err
	}
	state := salvager{recovery: r}
	written := slices.DeleteFunc(slices.Clone(r.files.segments), func(s segment) bool { return !isWritten(s) })
	for i, found := range written {
		if i+1 < len(written) {
			found.end = min(found.end, written[i+1].base)
		}
		if err := state.salvageSegment(found); err != nil {
			return err
		}
	}
	if err := state.salvageJournal(known); err != nil {
		return err
	}
	if err := state.flushEntries(); err != nil {
		return err
	}
	r.manifest.setRuns(r.manifest.runs)
	if locator != nil {
		r.damage = locator.locateDamage(r.manifest)
	}
	var highest Position
	for _, listed := range slices.Concat(known, r.manifest.segments) {
		highest = max(highest, listed.end)
	}
	return r.startLog(alignToSector(highest + salvageGap))
}

// listSalvageableCommits returns the commits of any journal that belong to one of the known segments.
func (r *recovery) listSalvageableCommits(known []segment) ([]journaledCommit, error) {
	commits, err := r.readLegacyJournals()
	return slices.DeleteFunc(append(commits, r.journals.commits...), func(c journaledCommit) bool {
		return !slices.ContainsFunc(known, func(owner segment) bool { return owner.salt == c.segmentSalt })
	}), err
}

// salvageJournal copies the commits after the last salvaged record, if they belong to one of the
// known segments, to a segment of their own.
func (s *salvager) salvageJournal(known []segment) error {
	commits, err := s.listSalvageableCommits(known)
	if err != nil {
		return err
	}
	var start Position
	if len(s.manifest.segments) > 0 {
		last := s.manifest.getActiveSegment()
		start = max(last.end, last.base+1)
	}
	commits = selectCommits(commits, start)
	if len(commits) == 0 {
		return nil
	}
	// The records verify only with their own segment's salt.
	last := commits[len(commits)-1]
	commits = slices.DeleteFunc(commits, func(f journaledCommit) bool { return f.segmentSalt != last.segmentSalt })
	created := segment{base: commits[0].start, end: last.getEnd(), salt: last.segmentSalt}
	file, err := s.directory.createDurableFile(created.getName())
	if err != nil {
		return err
	}
	for _, next := range commits {
		err = errors.Join(err, s.directory.writeAt(file, next.data, int64(next.start-created.base)))
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return err
	}
	return s.salvageSegment(created)
}

// salvageSegment adds found to the manifest if it has a valid record. A segment with unreadable
// sectors is added in any case, so that its file is not deleted.
func (s *salvager) salvageSegment(found segment) error {
	content, _, err := s.directory.openDurableContent(found.getName())
	if err != nil {
		return err
	}
	defer content.Close()
	source := newSalvageFile(content)
	found.file = source
	if err := s.indexValidRecords(&found); err != nil || !isWritten(found) && len(source.unreadableOffsets) == 0 {
		return err
	}
	found.file, _, err = s.directory.openFile(found.getName(), 0)
	if err != nil {
		return err
	}
	s.manifest.segments = append(s.manifest.segments, found)
	return nil
}

// indexValidRecords adds every record of target that verifies to the index, and sets the holes
// and the end of target.
func (s *salvager) indexValidRecords(target *segment) error {
	reader := newSegmentReader(*target, target.base)
	target.end = target.base
	for {
		next, skipped, err := reader.readNextValid()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if skipped != (hole{}) {
			target.holes = append(target.holes, skipped)
		}
		target.end = next.getEnd()
		s.sorter.entries = append(s.sorter.entries, next.entry)
		if uint64(len(s.sorter.entries)) >= s.limits.maxFlushEntryCount {
			if err := s.flushEntries(); err != nil {
				return err
			}
		}
	}
}

func (s *salvager) flushEntries() error {
	created, err := s.directory.writeRun(s.sorter.drainEntries)
	s.manifest.runs = append(s.manifest.runs, created...)
	return err
}
