package storage

import (
	"fmt"
	"slices"
)

// A run is merged with all newer runs once they hold mergeRatio times its entries.
// See journal/storage-index.md.
const mergeRatio = 3

// compactStore does the pending work of the compactor goroutine, the only one that removes runs
// and segments.
func (s *Store) compactStore() error {
	if err := s.compactIndex(); err != nil {
		return err
	}
	if err := s.pruneIfRequested(); err != nil {
		return err
	}
	s.saveManifestCopy()
	if err := s.updateGroupFilters(); err != nil {
		return err
	}
	return s.convertPartition()
}

// compactIndex does all merges that are due.
func (s *Store) compactIndex() error {
	for {
		inputs := s.manifest.Load().selectMergeInputs(s.options.limits)
		if len(inputs) == 0 {
			return s.regroupIndex()
		}
		if err := s.replaceRuns(inputs); err != nil {
			return err
		}
	}
}

// regroupIndex publishes the result of runIndex.regroup. The manifest on disk does not change.
func (s *Store) regroupIndex() error {
	before := s.manifest.Load().index
	regrouped, err := before.regroup(s.options.limits)
	if err != nil {
		return err
	}
	if regrouped.frontiers != before.frontiers {
		s.manifestMutex.Lock()
		next := *s.manifest.Load()
		next.index = regrouped.withRuns(next.runs)
		s.manifest.Store(&next)
		s.manifestMutex.Unlock()
	}
	s.directory.saveGroupsIfDue(regrouped) //nolint:errcheck // The file only makes Open faster.
	return nil
}

// splitRuns returns the runs up to the newest partition, and the later ones.
func (m *manifest) splitRuns(thresholds *limits) (old, young []*run) {
	oldCount := len(m.runs)
	for oldCount > 0 && !m.runs[oldCount-1].isPartition(thresholds) {
		oldCount--
	}
	return m.runs[:oldCount], m.runs[oldCount:]
}

// selectMergeInputs returns adjacent runs that are due to be merged, if there are any.
func (m *manifest) selectMergeInputs(thresholds *limits) []*run {
	old, young := m.splitRuns(thresholds)
	for i, last := range young {
		if last.end-young[0].start >= thresholds.partitionSize {
			return young[:i+1]
		}
	}
	var inputs []*run
	newerEntryCount := 0
	for i, candidate := range slices.Backward(young) {
		if newerEntryCount >= mergeRatio*candidate.entryCount {
			inputs = young[i:]
		}
		newerEntryCount += candidate.entryCount
	}
	if len(inputs) > 0 || m.isConverting() {
		return inputs
	}
	return m.selectShrunkenPartitions(old, thresholds)
}

// selectShrunkenPartitions returns adjacent partitions of which pruning has left so little that
// they have the entries of one flush and the segments of one partition. Without their merge, each
// partition with a key that is never pruned would stay forever.
func (m *manifest) selectShrunkenPartitions(partitions []*run, thresholds *limits) []*run {
	for ; len(partitions) > 1; partitions = partitions[1:] {
		var count, entryCount int
		var logSize Position
		for _, next := range partitions {
			if entryCount += next.entryCount; uint64(entryCount) > thresholds.maxFlushEntryCount {
				break
			}
			if logSize += m.measureLog(next.start, next.end); logSize > thresholds.partitionSize {
				break
			}
			count++
		}
		if count > 1 {
			return partitions[:count]
		}
	}
	return nil
}

// startJob returns the function that background work calls after each small step.
// It paces the work, and returns errClosed once the store closes.
func (s *Store) startJob() (step func() error) {
	job := s.options.Pacing.StartJob()
	return func() error {
		job.RecordStep()
		if s.isClosing() {
			return errClosed
		}
		return nil
	}
}

// replaceRuns merges one or more adjacent runs into one, without superseded and droppable entries.
// No input may be a legacy run.
func (s *Store) replaceRuns(inputs []*run) error {
	current, step := s.manifest.Load(), s.startJob()
	if first := slices.Index(current.runs, inputs[0]); first < 0 || !slices.Equal(inputs, current.runs[first:min(first+len(inputs), len(current.runs))]) {
		return fmt.Errorf("the %d runs to merge from position %d are not adjacent in the manifest", len(inputs), inputs[0].start)
	}
	created, err := s.directory.writeRun(inputs[0].start, inputs[len(inputs)-1].end, func(writer *runWriter) error {
		for _, input := range inputs {
			writer.run.oldestReplaced = min(writer.run.oldestReplaced, input.oldestReplaced)
			if err := writer.joinTimes(input); err != nil {
				return err
			}
		}
		return mergeRuns(inputs, func(next *runEntry) error {
			if err := step(); err != nil || current.isEntryDroppable(&next.entry) {
				return err
			}
			return writer.addEntry(next)
		})
	})
	if err != nil {
		return err
	}
	err = s.installRuns(created, func(next *manifest) {
		first := slices.Index(next.runs, inputs[0])
		next.setRuns(slices.Concat(next.runs[:first], created, next.runs[first+len(inputs):]))
	})
	if err != nil {
		return err
	}
	s.compactorSignal.notify() // The inputs may have been in a group.
	return s.directory.discardRuns(inputs)
}
