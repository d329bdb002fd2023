package storage

import (
	"errors"
	"slices"
)

// openRuns opens the previous runs that are whole and have a valid footer.
func (s *salvager) openRuns() error {
	for _, listed := range s.previous.runs {
		opened := &run{runInfo: listed.runInfo}
		err := s.directory.openRun(opened)
		if err == nil {
			s.runs = append(s.runs, opened)
			s.manifest.runs = s.runs // so that Open closes them after an error
			continue
		}
		if opened.file != nil {
			opened.file.Close()
			s.hasCorruptFooter = true
		}
		if !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	return nil
}

// listLostEntries returns the entries of source whose records this salvage has lost.
func (s *salvager) listLostEntries(source *run) ([]runEntry, error) {
	if lost, isKnown := s.lostEntries[source]; isKnown {
		return lost, nil
	}
	parts, remaining := make([][]runEntry, maxOpenWorkerCount), s.manifest.segments.narrowToRun(source)
	err := runConcurrently(len(parts), len(parts), func(index int) error {
		cursor := newRunCursor(source, s.previous.segments, rankRange{source.entryCount * index / len(parts), source.entryCount * (index + 1) / len(parts)})
		for {
			if hasEntry, err := cursor.advance(); !hasEntry {
				return err
			}
			if remaining.hasRecord(cursor.current.position) {
				continue
			}
			if s.lostEntryCount.Add(1) > maxMissingRecordCount {
				return errUnidentified
			}
			parts[index] = append(parts[index], cursor.current)
		}
	})
	if err != nil {
		return nil, err
	}
	s.lostEntries[source] = slices.Concat(parts...)
	return s.lostEntries[source], nil
}

// listChanges returns the ranges of the log that may have lost records, and those that may have records that the runs lack.
func (s *salvager) listChanges() (lost, unindexed []hole) {
	isIntact := map[Position]bool{}
	for _, found := range s.salvaged {
		listed, isListed := s.findPrevious(found)
		isIntact[found.base] = isListed && found.end >= listed.end && slices.Equal(found.holes, listed.holes)
		switch {
		// If a file with a marker verifies, it may be from another history of the store, with other records.
		case !isListed || hasReturnedRecords(listed, found) || isIntact[found.base] && s.files.isDamaged(found.getName()):
			unindexed = append(unindexed, hole{found.base, found.end})
		case found.end > listed.end:
			unindexed = append(unindexed, hole{listed.end, found.end})
		}
	}
	for _, listed := range s.previous.segments {
		if !isIntact[listed.base] {
			lost = append(lost, hole{listed.base, listed.end})
		}
	}
	return lost, unindexed
}

// selectValidRuns returns the runs that are equivalent to new ones for their ranges. Lookups skip an entry whose
// record is lost, so a run stays valid unless such an entry has a predecessor.
func (s *salvager) selectValidRuns() (valid []*run, err error) {
	lost, unindexed := s.listChanges()
	for _, candidate := range s.runs {
		overlaps := func(changed hole) bool { return candidate.overlaps(changed.start, changed.end) }
		if s.files.isDamaged(candidate.getName()) || slices.ContainsFunc(unindexed, overlaps) {
			continue
		}
		var entries []runEntry
		if slices.ContainsFunc(lost, overlaps) {
			if entries, err = s.listLostEntries(candidate); errors.Is(err, ErrCorrupt) || errors.Is(err, errUnidentified) {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		if !slices.ContainsFunc(entries, func(lostEntry runEntry) bool { return lostEntry.hasPredecessor }) {
			valid = append(valid, candidate)
		}
	}
	return valid, nil
}

// rebuildIndex keeps the valid runs, and indexes the rest of the log.
func (s *salvager) rebuildIndex() error {
	valid, err := s.selectValidRuns()
	if err != nil {
		return err
	}
	m := s.manifest
	(&manifest{runs: slices.DeleteFunc(slices.Clone(s.runs), func(opened *run) bool { return slices.Contains(valid, opened) })}).closeFiles()
	m.runs = valid
	// The new runs may need the disk space of the old ones.
	isListed := m.getNames()
	if err := s.directory.removeFiles(slices.DeleteFunc(s.files.getRunNames(), func(name string) bool { return isListed[name] })); err != nil {
		return err
	}
	builder := partitionBuilder{
		directory: s.directory, manifest: m, limits: s.limits, getTimes: s.getTimes, workerCount: maxOpenWorkerCount,
		startJob: func() func() error { return func() error { return nil } },
	}
	var runs, created []*run
	var start Position
	for index := 0; index <= len(valid); index++ {
		end := m.getActiveSegment().base
		if index < len(valid) {
			end = valid[index].start
		}
		for start < end {
			var partition []*run
			if partition, start, err = builder.buildPartition(start, end); err != nil {
				return errors.Join(err, s.directory.discardRuns(created))
			}
			runs, created = append(runs, partition...), append(created, partition...)
		}
		if index < len(valid) {
			runs, start = append(runs, valid[index]), valid[index].end
		}
	}
	m.setRuns(runs)
	return nil
}
