package storage

import "slices"

// splitAtLegacyRuns returns the converted runs, the legacy runs, and the runs flushed since the upgrade.
// It requires isConverting.
func (m *manifest) splitAtLegacyRuns() (converted, legacy, flushed []*run) {
	first := slices.IndexFunc(m.runs, func(listed *run) bool { return listed.isLegacy })
	end := first
	for end < len(m.runs) && m.runs[end].isLegacy {
		end++
	}
	return m.runs[:first], m.runs[first:end], m.runs[end:]
}

// getIndexedEnd returns the end of the last of runs, or 0.
func getIndexedEnd(runs []*run) Position {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].end
}

// findPartitionEnd returns the end of the first segment that completes a partition from start, or else limit.
func (m *manifest) findPartitionEnd(start, limit Position, thresholds *limits) Position {
	for _, source := range m.selectSegments(start, limit) {
		if isWritten(source) && source.end >= start+thresholds.partitionSize {
			return min(source.end, limit)
		}
	}
	return limit
}

// convertPartition indexes the next partition of the log that has only legacy runs, and schedules
// the one after it. Merges and pruning run in between. The manifest's runs record the progress.
func (s *Store) convertPartition() error {
	current := s.manifest.Load()
	if !current.isConverting() {
		return nil
	}
	converted, legacy, _ := current.splitAtLegacyRuns()
	if !s.hasSpaceToConvert(converted, legacy) {
		return nil // The next flush or prune checks again.
	}
	defer s.compactorSignal.notify()
	builder := runBuilder{
		directory: s.directory, getTimes: s.options.GetTimes, older: current.index, start: getIndexedEnd(converted),
		step: s.startJob(), maxSortedCount: int(s.options.limits.maxFlushEntryCount),
	}
	created, err := builder.buildRun(current, current.findPartitionEnd(builder.start, getIndexedEnd(legacy), s.options.limits))
	if err != nil {
		return err
	}
	if len(created) == 0 {
		return s.finishConversion()
	}
	return s.installRuns(created, func(next *manifest) {
		next.setRuns(slices.Concat(converted, created, next.runs[len(converted):]))
	})
}

// hasSpaceToConvert reports whether the disk can hold the remaining converted runs and one partition's
// temporary runs. A conversion that filled the disk would stop the commits of a store that otherwise works.
func (s *Store) hasSpaceToConvert(converted, legacy []*run) bool {
	legacySize := sumFileSizes(legacy)
	remainingSize := max(0, legacySize*entrySize/legacyEntrySize-sumFileSizes(converted))
	temporarySize := min(2*legacySize, int64(s.options.limits.partitionSize))
	freeBytes, err := s.directory.fs.GetFreeBytes(s.directory.path)
	return err != nil || freeBytes >= uint64(remainingSize+temporarySize)
}

func sumFileSizes(runs []*run) (size int64) {
	for _, listed := range runs {
		size += listed.getFileSize()
	}
	return size
}

// finishConversion removes the legacy runs. A delta of a later run may subtract a legacy entry whose
// segment was deleted before its conversion, so such runs get deltas against the converted ones.
func (s *Store) finishConversion() error {
	// After this flush every such entry has its successor in a run, so no concurrent flush subtracts one.
	if err := s.rotateAndFlush(); err != nil {
		return err
	}
	current := s.manifest.Load()
	converted, legacy, flushed := current.splitAtLegacyRuns()
	runs := slices.Concat(converted, flushed)
	builder := runBuilder{directory: s.directory, older: current.index.withRuns(runs), step: s.startJob()}
	var created []*run
	obsolete := slices.Clone(legacy)
	for i, source := range flushed {
		if source.oldestReplaced >= getIndexedEnd(legacy) {
			continue
		}
		corrected, err := builder.correctDeltas(source)
		if err != nil {
			_ = s.directory.discardRuns(created) // The next Open removes them otherwise.
			return err
		}
		runs[len(converted)+i] = corrected[0]
		created = append(created, corrected[0])
		obsolete = append(obsolete, source)
	}
	err := s.installRuns(created, func(next *manifest) { next.setRuns(slices.Concat(runs, next.runs[len(current.runs):])) })
	if err != nil {
		return err
	}
	return s.directory.discardRuns(obsolete)
}
