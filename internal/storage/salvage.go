package storage

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
)

const (
	// salvageGap separates new positions from those of any lost suffix of the log.
	salvageGap = 1 << 40
	// A salvage that discovers more than maxLocalAttemptCount further damaged files reads all files.
	maxLocalAttemptCount = 8
	// maxMissingRecordCount bounds the memory for the lost records. It exceeds the records of a segment.
	maxMissingRecordCount = 1 << 20
)

// MayHaveBeenSalvaged is true if any Open of any release has salvaged the store. It is also true once the store has written salvageGap bytes.
func (s *Store) MayHaveBeenSalvaged() bool { return s.GetEnd() >= salvageGap }

// salvager builds recovery.manifest from the files that are not known to be damaged, and from the
// records that verify in the others. It changes no byte of any segment: damaged ranges become
// holes, so the surviving records keep their positions. See journal/decisions/local-repair.md.
type salvager struct {
	*recovery
	// previous has no segment if the manifest is unreadable. Its files are closed.
	previous *manifest
	// salvaged has the segments that remain.
	salvaged []segment
	// runs has those of previous that could be opened.
	runs             []*run
	hasCorruptFooter bool
	// lostEntries has the results of listLostEntries.
	lostEntries    map[*run][]runEntry
	lostEntryCount atomic.Int64
}

// salvageStore recovers from the damage to a file, to those with markers, and to any that it then discovers.
func (r *recovery) salvageStore(damagedName string) error {
	previous := r.manifest
	if !previous.hasStoreID() {
		if err := r.files.checkOneLog(); err != nil {
			return err
		}
		if count := len(r.files.segments); count > 0 {
			r.directory.id = getStoreID(r.files.segments[count-1].salt)
		}
	}
	canLocateDamage := r.canLocateDamage()
	// Open would verify all of a small store anyway, and legacy runs have no ranges of their own.
	if previous.version < formatVersion || previous.isConverting() || previous.getLogSize() <= r.limits.maxVerifiedSize {
		damagedName = allFiles
	}
	r.recent = nil
	for attemptCount := 1; ; attemptCount++ {
		// After a crash from here on, the marker restarts the salvage.
		if err := r.markDamaged(damagedName); err != nil {
			return err
		}
		r.manifest.closeFiles()
		// The pruned ranges are dropped, because the records that gave their spaces a meaning may be
		// lost. The caller prunes again what still applies.
		r.manifest = &manifest{origin: OriginSalvaged}
		err := (&salvager{recovery: r, previous: previous, lostEntries: map[*run][]runEntry{}}).salvageFiles(canLocateDamage)
		if !errors.Is(err, ErrCorrupt) || r.files.damaged[allFiles] {
			return err
		}
		if damagedName = getDamagedName(err); r.files.damaged[damagedName] || attemptCount > maxLocalAttemptCount {
			damagedName = allFiles
		}
	}
}

func (s *salvager) salvageFiles(canLocateDamage bool) error {
	written := slices.DeleteFunc(slices.Clone(s.files.segments), func(found segment) bool { return !isWritten(found) })
	for i := 1; i < len(written); i++ {
		written[i-1].end = min(written[i-1].end, written[i].base)
	}
	known := slices.Concat(s.files.segments, s.previous.segments)
	if err := s.addSegments(written); err != nil {
		return err
	}
	if err := s.salvageJournal(known); err != nil {
		return err
	}
	var highest Position
	for _, listed := range slices.Concat(known, s.salvaged) {
		highest = max(highest, listed.end)
	}
	// The index needs the new segment in its list, because the last one counts as unbounded.
	end := alignToSector(highest + salvageGap)
	s.manifest.segments = append(slices.Clone(s.salvaged), segment{base: end, end: end})
	if err := s.openRuns(); err != nil {
		return err
	}
	var locator *damageLocator
	if canLocateDamage {
		locator = s.findMissingRecords()
	}
	if err := s.rebuildIndex(); err != nil {
		return err
	}
	if locator != nil {
		s.damage = locator.describeDamage()
	}
	s.manifest.segments = s.salvaged
	return s.startLog(end)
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
	if len(s.salvaged) > 0 {
		last := s.salvaged[len(s.salvaged)-1]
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
	return s.addSegments([]segment{created})
}

// addSegments appends those of candidates that remain to s.salvaged.
func (s *salvager) addSegments(candidates []segment) error {
	err := runConcurrently(len(candidates), maxOpenWorkerCount, func(index int) error { return s.salvageSegment(&candidates[index]) })
	s.salvaged = append(s.salvaged, slices.DeleteFunc(candidates, func(found segment) bool { return found.file == nil })...)
	s.manifest.segments = s.salvaged // so that Open closes them after an error
	return err
}

// findPrevious returns the previous manifest's description of found.
func (s *salvager) findPrevious(found segment) (listed segment, isListed bool) {
	if segments := s.previous.segments; len(segments) > 0 {
		listed = segments[segments.findIndex(found.base)]
		isListed = listed.base == found.base && listed.salt == found.salt
	}
	return listed, isListed
}

// salvageSegment opens found if it has a valid record. It opens a segment with unreadable sectors in any case, so that
// its file is not deleted. It does not read one that the previous runs cover, and that is not known to be damaged.
func (s *salvager) salvageSegment(found *segment) (err error) {
	name := found.getName()
	if listed, isListed := s.findPrevious(*found); isListed && listed.end <= min(found.end, s.previous.checkpoint) &&
		listed.base != s.previous.getActiveSegment().base && !s.files.isDamaged(name) {
		found.end, found.holes = listed.end, listed.holes
		return s.directory.openSegment(found)
	}
	content, _, err := s.directory.openDurableContent(name)
	if err != nil {
		return err
	}
	defer content.Close()
	source := newSalvageFile(content)
	if err := found.findValidRecords(source); err != nil || !isWritten(*found) && len(source.unreadableOffsets) == 0 {
		return err
	}
	return s.directory.openSegment(found)
}

// findValidRecords sets the segment's holes, and lowers its end to that of the last record in content that verifies.
func (s *segment) findValidRecords(content File) error {
	reader := newSegmentReader(segment{base: s.base, end: s.end, salt: s.salt, file: content}, s.base)
	s.end = s.base
	for {
		next, skipped, err := reader.readNextValid()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if skipped != (hole{}) {
			s.holes = append(s.holes, skipped)
		}
		s.end = next.getEnd()
	}
}
