package storage

import "slices"

// A run is merged with all newer runs once they hold mergeRatio times its entries.
// See journal/decisions/storage-index.md.
const mergeRatio = 3

// compactor is the goroutine that merges, converts and prunes. No other removes runs and segments.
type compactor struct {
	store        *Store
	signal       signal
	groupFilters groupFilterSet
}

// compactStore does the pending work.
func (c *compactor) compactStore() error {
	for _, work := range [...]func() error{c.compactIndex, c.store.pruner.pruneIfRequested, c.updateGroupFilters, c.convertPartition} {
		if err := work(); err != nil {
			return err
		}
	}
	return nil
}

// compactIndex does all merges that are due.
func (c *compactor) compactIndex() error {
	for inputs := c.selectMergeInputs(); len(inputs) > 0; inputs = c.selectMergeInputs() {
		if err := c.replaceRuns(inputs); err != nil {
			return err
		}
	}
	return nil
}

// hasFreeSpace is also true if the free size is unknown.
func (d *storeDirectory) hasFreeSpace(size int64) bool {
	freeBytes, err := d.fs.GetFreeBytes(d.path)
	return err != nil || freeBytes >= uint64(size)
}

func sumFileSizes(runs []*run) (size int64) {
	for _, listed := range runs {
		size += listed.getFileSize()
	}
	return size
}

func countEntries(runs []*run) (count int) {
	for _, listed := range runs {
		count += listed.entryCount
	}
	return count
}

// computeMaxMergedSize bounds the size of one run with the entries of runs. It may need wider fields than they do.
func computeMaxMergedSize(runs []*run) int64 {
	size := computeSectionsSize(countEntries(runs), widestLeafFormat)
	for _, listed := range runs {
		_, footerSize := listed.locateFooter()
		size += footerSize
	}
	return int64(size)
}

// selectRunsThatFit returns the longest suffix of runs for whose copy the volume has room. Lookups need no
// merge, and one that filled the volume would stop the store, at every start again.
func (c *compactor) selectRunsThatFit(runs []*run) []*run {
	for len(runs) > 0 && !c.store.directory.hasFreeSpace(computeMaxMergedSize(runs)) {
		runs = runs[1:]
	}
	return runs
}

// splitRuns returns the runs up to the newest partition, and the later ones.
func splitRuns(runs []*run, thresholds *limits) (old, young []*run) {
	oldCount := len(runs)
	for oldCount > 0 && !runs[oldCount-1].isPartition(thresholds) {
		oldCount--
	}
	return runs[:oldCount], runs[oldCount:]
}

// selectMergeInputs returns two or more adjacent runs that are due to be merged, or none.
func (c *compactor) selectMergeInputs() []*run {
	current, thresholds := c.store.manifest.Load(), c.store.options.limits
	old, young := splitRuns(current.listMergeableRuns(), thresholds)
	if inputs := selectYoungRuns(c.selectRunsThatFit(young), thresholds); len(inputs) > 0 || current.isConverting() {
		return inputs
	}
	if inputs := c.selectRunsThatFit(current.selectShrunkenPartitions(old, thresholds)); len(inputs) > 1 {
		return inputs
	}
	return nil
}

// selectYoungRuns returns the first runs that complete a partition, or else the longest suffix that mergeRatio allows.
func selectYoungRuns(young []*run, thresholds *limits) (inputs []*run) {
	for i, last := range young {
		if last.end-young[0].start >= thresholds.partitionSize {
			return young[:i+1]
		}
	}
	newerEntryCount := 0
	for i, candidate := range slices.Backward(young) {
		if newerEntryCount >= mergeRatio*candidate.entryCount {
			inputs = young[i:]
		}
		newerEntryCount += candidate.entryCount
	}
	return inputs
}

// selectShrunkenPartitions returns adjacent partitions of which pruning has left so little that
// they have the entries of one flush and the segments of one partition. Without their merge, each
// partition with a key that is never pruned would stay forever.
func (m *manifest) selectShrunkenPartitions(partitions []*run, thresholds *limits) []*run {
	for ; len(partitions) > 1; partitions = partitions[1:] {
		var count, entryCount int
		for _, next := range partitions {
			if entryCount += next.entryCount; uint64(entryCount) > thresholds.maxFlushEntryCount ||
				m.segments.measureRange(partitions[0].start, next.end) > thresholds.partitionSize {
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

// replaceRuns merges one or more adjacent runs into one, without the entries that are superseded or whose records
// are gone. No input may be a legacy run.
func (c *compactor) replaceRuns(inputs []*run) error {
	s := c.store
	created, err := s.directory.writeMergedRun(inputs, s.manifest.Load().segments, inputs[0].start, getIndexedEnd(inputs), s.workers.startJob())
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
	return s.directory.discardRuns(inputs)
}
