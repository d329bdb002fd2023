package storage

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Open indexes up to maxRebuildWorkerCount segments at once. See journal/local-repair.md.
const maxRebuildWorkerCount = 8

// indexPartition returns the synced run of the log from start to end, or none if that has no records.
func (r *recovery) indexPartition(start, end Position) ([]*run, error) {
	m := r.manifest
	sources := m.selectSegments(start, end)
	parts := make([]runBuilder, len(sources))
	var workers errgroup.Group
	workers.SetLimit(maxRebuildWorkerCount)
	for i, source := range sources {
		part := &parts[i]
		*part = runBuilder{directory: r.directory, getTimes: r.getTimes, sorter: new(entrySorter), maxSortedCount: int(r.limits.maxFlushEntryCount)}
		workers.Go(func() error {
			defer func() { part.sorter = nil }()
			if err := m.visitLog(max(start, source.base), min(end, source.end), part.addRecord); err != nil {
				return err
			}
			return part.writeTemporaryRun()
		})
	}
	err := workers.Wait()
	whole := runBuilder{directory: r.directory, older: m.index, start: start, sorter: new(entrySorter), times: map[uint32]TimeRange{}}
	for _, part := range parts {
		whole.temporary = append(whole.temporary, part.temporary...)
		for space, times := range part.times {
			whole.times[space] = whole.times[space].Join(times)
		}
	}
	if err != nil {
		return nil, errors.Join(err, whole.discardTemporaryRuns())
	}
	return whole.finishRun(end)
}

// indexLog builds the partitions of the log from start to end, and inserts them into the
// manifest's runs at index.
func (r *recovery) indexLog(start, end Position, index int) (inserted []*run, err error) {
	m := r.manifest
	if len(m.segments) == 0 {
		return nil, nil
	}
	end = min(end, m.getActiveSegment().end)
	for start < end {
		partitionEnd := m.findPartitionEnd(start, end, r.limits)
		created, err := r.indexPartition(start, partitionEnd)
		if err != nil {
			return nil, err
		}
		m.setRuns(slices.Insert(slices.Clone(m.runs), index+len(inserted), created...))
		inserted = append(inserted, created...)
		start = partitionEnd
	}
	return inserted, nil
}

// advanceCheckpoint indexes all segments, and starts an empty one at base.
func (r *recovery) advanceCheckpoint(base Position) error {
	if _, err := r.indexLog(r.manifest.checkpoint, base, len(r.manifest.runs)); err != nil {
		return err
	}
	return r.startLog(alignToSector(base))
}

// lostRun is a damaged run that the manifest no longer lists.
type lostRun struct {
	*run
	// hasChanged means that the deltas of later runs may not fit the rebuilt run. That run lacks the entries whose
	// records pruning or damage has removed, and has those of pruned keys.
	hasChanged bool
}

// unlistDamagedRuns removes the damaged runs from the manifest and returns them, oldest first. Legacy runs
// have no ranges of their own, so one damaged one removes all. The first then gets the unconverted range.
func (r *recovery) unlistDamagedRuns() (lost []lostRun) {
	m := r.manifest
	isDamaged := func(listed *run) bool { return r.files.damaged[listed.getName()] }
	isLegacyLost := slices.ContainsFunc(m.runs, func(listed *run) bool { return listed.isLegacy && isDamaged(listed) })
	var intact []*run
	for i, listed := range m.runs {
		if isLost := isDamaged(listed) || listed.isLegacy && isLegacyLost; !isLost {
			intact = append(intact, listed)
			continue
		}
		if listed.file != nil {
			listed.file.Close()
		}
		if listed.isLegacy {
			listed.start = getIndexedEnd(m.runs[:i])
		}
		lost = append(lost, lostRun{run: listed, hasChanged: listed.isLegacy})
	}
	m.runs = intact
	return lost
}

// recoverIndex loads the index, and rebuilds each damaged run from its range of the log. It returns those runs.
func (r *recovery) recoverIndex() ([]lostRun, error) {
	m, lost := r.manifest, r.unlistDamagedRuns()
	intact := m.runs
	if len(lost) > 0 || r.files.damaged[manifestName] {
		// The new runs may need the disk space of the old ones.
		isListed := m.getNames()
		unlisted := slices.DeleteFunc(r.files.getRunNames(), func(name string) bool { return isListed[name] })
		if err := r.directory.removeFiles(unlisted); err != nil {
			return nil, err
		}
		m.prunePending = len(m.pruned) > 0 // The new runs include pruned keys.
	}
	if err := r.directory.loadIndex(m, r.limits); err != nil {
		return nil, err
	}
	for i := range lost {
		if err := r.rebuildRun(&lost[i]); err != nil {
			return nil, err
		}
	}
	// A delta refers to all older runs, so the corrections follow the last rebuild.
	for _, later := range intact {
		if err := r.correctRun(later, lost); err != nil {
			return nil, err
		}
	}
	return lost, nil
}

// rebuildRun indexes the range of original again, and sets its hasChanged.
func (r *recovery) rebuildRun(original *lostRun) error {
	m, olderCount := r.manifest, 0
	for olderCount < len(m.runs) && m.runs[olderCount].end <= original.start {
		olderCount++
	}
	rebuilt, err := r.indexLog(original.start, original.end, olderCount)
	var sum uint64
	for _, created := range rebuilt {
		sum += created.sum
	}
	original.hasChanged = original.hasChanged || sum != original.sum
	return err
}

// correctRun computes the deltas of later again if they may subtract an entry that a rebuilt run lacks.
func (r *recovery) correctRun(later *run, lost []lostRun) error {
	for _, original := range slices.Backward(lost) {
		switch {
		case later.isLegacy || later.start < original.end || later.oldestReplaced >= original.end:
		case original.hasChanged:
			return r.rewriteDeltas(later)
		default:
			// A missing entry has delta 0, so later now subtracts the equal entry that it replaced.
			later.oldestReplaced = min(later.oldestReplaced, original.oldestReplaced)
		}
	}
	return nil
}

// rewriteDeltas replaces source with a run whose deltas refer to the current older runs.
func (r *recovery) rewriteDeltas(source *run) error {
	m := r.manifest
	builder := runBuilder{directory: r.directory, older: m.index}
	corrected, err := builder.correctDeltas(source)
	if err != nil {
		return err
	}
	index := slices.Index(m.runs, source)
	m.setRuns(slices.Concat(m.runs[:index], corrected, m.runs[index+1:]))
	return source.file.Close()
}
