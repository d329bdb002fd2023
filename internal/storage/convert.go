package storage

import (
	"errors"
	"slices"
	"syscall"
)

// splitAtLegacyRuns returns the converted runs and the legacy runs that follow them. Both are empty after the conversion.
func (m *manifest) splitAtLegacyRuns() (converted, legacy []*run) {
	first := max(0, slices.IndexFunc(m.runs, func(listed *run) bool { return listed.isLegacy }))
	end := first
	for end < len(m.runs) && m.runs[end].isLegacy {
		end++
	}
	return m.runs[:first], m.runs[first:end]
}

// getIndexedEnd returns the end of the last of runs, or 0.
func getIndexedEnd(runs []*run) Position {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].end
}

func (m *manifest) measureUnconvertedLog() Position {
	converted, legacy := m.splitAtLegacyRuns()
	return m.segments.measureRange(getIndexedEnd(converted), getIndexedEnd(legacy))
}

// IsConverting reports whether a part of the log has only an index of an earlier format. Once false, it stays false.
func (s *Store) IsConverting() bool { return s.manifest.Load().isConverting() }

// convertPartition indexes the next partition of the log that has only legacy runs, and schedules the one after it.
// Merges and pruning run in between. The legacy runs answer lookups until the last step deletes them.
//
// A conversion that filled the disk would stop a store that otherwise works. So without room for the remaining runs
// and for one partition's temporary ones, it waits until after the next flush or prune.
func (c *compactor) convertPartition() error {
	s := c.store
	current := s.manifest.Load()
	converted, legacy := current.splitAtLegacyRuns()
	legacySize := sumFileSizes(legacy)
	temporarySize := min(legacySize, int64(s.options.limits.partitionSize/8))
	if len(legacy) == 0 || current.fork != nil || !s.directory.hasFreeSpace(max(legacySize-sumFileSizes(converted), temporarySize)+temporarySize) {
		return nil
	}
	builder := partitionBuilder{directory: s.directory, manifest: current, limits: s.options.limits, getTimes: s.options.GetTimes, workerCount: 1, startJob: s.workers.startJob}
	var created []*run
	end, limit := getIndexedEnd(converted), getIndexedEnd(legacy)
	for len(created) == 0 && end < limit {
		var err error
		if created, end, err = builder.buildPartition(end, limit); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if end < limit {
		legacy = nil
	}
	err := s.installRuns(created, func(next *manifest) {
		next.setRuns(slices.Concat(converted, created, next.runs[len(converted)+len(legacy):]))
	})
	if err != nil {
		return err
	}
	c.signal.notify()
	return s.directory.discardRuns(legacy)
}
