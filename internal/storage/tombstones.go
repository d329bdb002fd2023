package storage

import "slices"

// selectAffectedRuns returns the runs that may have a key's latest entry without its record.
// previous is the list of segments before the salvage.
func (m *manifest) selectAffectedRuns(previous []segment, lostRuns []lostRun) []*run {
	var damaged []hole
	for _, original := range previous {
		salvaged := m.segments[m.findSegmentIndex(original.base)]
		isIntact := salvaged.base == original.base && salvaged.end >= original.end && slices.Equal(salvaged.holes, original.holes)
		if isIntact || !isWritten(original) {
			continue
		}
		affected := hole{original.base, original.end}
		for _, lost := range lostRuns {
			// A record that is lost together with its entry uncovers the entry that it replaced,
			// whose record pruning may have deleted.
			if lost.start < original.end && lost.end > original.base {
				affected.start = min(affected.start, lost.oldestReplaced)
			}
		}
		damaged = append(damaged, affected)
	}
	return slices.DeleteFunc(slices.Clone(m.runs), func(listed *run) bool {
		return !slices.ContainsFunc(damaged, func(h hole) bool { return listed.start < h.end && listed.end > h.start })
	})
}

// findLostKeys returns the unpruned keys whose latest entry is in source and has no record.
func (m *manifest) findLostKeys(source *run) (keys []Key, err error) {
	reader := newIndexReader(m.index, nil)
	err = mergeRuns([]*run{source}, func(next *runEntry) error {
		if m.hasRecord(next.position) || m.pruned.Contains(next.getKey()) {
			return nil
		}
		if latest, found := reader.findEntryBefore(next.getKey(), m.checkpoint, 1); found && latest.position == next.position {
			keys = append(keys, next.getKey())
		}
		return reader.err
	})
	return keys, err
}

// writeTombstones makes each key absent whose latest entry is in one of sources and has no record.
// The manifest's runs must cover the whole log.
func (r *recovery) writeTombstones(sources []*run) error {
	for _, source := range sources {
		keys, err := r.manifest.findLostKeys(source)
		if err == nil && len(keys) > 0 {
			err = r.appendBatch(encodeTombstones(keys, r.manifest.getActiveSegment()))
		}
		if err != nil {
			return err
		}
	}
	if active := r.manifest.getActiveSegment(); isWritten(*active) {
		return r.advanceCheckpoint(active.end)
	}
	return nil
}

// encodeTombstones returns the next batch of target, without its padding.
func encodeTombstones(keys []Key, target *segment) extent {
	batch := extent{start: alignToSector(target.end)}
	for i, key := range keys {
		batch.data = appendRecord(batch.data, key, 0, nil)
		batch.data[i*headerSize] |= tombstoneFlag
	}
	batch.seal(target.salt, commit{start: batch.start, end: batch.getEnd()}, batch.start, batch.getEnd())
	return batch
}
