package storage

import (
	"errors"
	"slices"
)

const (
	// A run is merged with all newer runs once they hold mergeRatio times its entries.
	// See journal/decisions/storage-index.md.
	mergeRatio = 3
	// cursorLeafCount is the number of leaf blocks that a merge reads from a run at once.
	cursorLeafCount = 32
)

// compactStore does the pending work of the compactor goroutine, the only one that removes runs
// and segments.
func (s *Store) compactStore() error {
	if err := s.compactIndex(); err != nil {
		return err
	}
	return s.pruneIfRequested()
}

func (s *Store) compactIndex() error {
	return s.replaceRuns(selectMergeInputs(s.selectRunsThatFit(s.manifest.Load().listMergeableRuns())))
}

// selectRunsThatFit returns the longest suffix of runs for whose copy the volume has room. Lookups need no
// merge, and one that filled the volume would stop the store, at every start again. An unknown free size limits nothing.
func (s *Store) selectRunsThatFit(runs []*run) []*run {
	freeBytes, err := s.directory.fs.GetFreeBytes(s.directory.path)
	if err != nil {
		return runs
	}
	var byteCount uint64
	for index, candidate := range slices.Backward(runs) {
		if byteCount += uint64(candidate.getFileSize()); byteCount > freeBytes {
			return runs[index+1:]
		}
	}
	return runs
}

// selectMergeInputs returns the longest suffix of runs that mergeRatio allows.
func selectMergeInputs(runs []*run) []*run {
	var inputs []*run
	newerEntryCount := 0
	for i, candidate := range slices.Backward(runs) {
		if newerEntryCount >= mergeRatio*candidate.entryCount {
			inputs = runs[i:]
		}
		newerEntryCount += candidate.entryCount
	}
	return inputs
}

// replaceRuns merges adjacent runs into one, without superseded and pruned entries.
func (s *Store) replaceRuns(inputs []*run) error {
	if len(inputs) == 0 {
		return nil
	}
	pruned, job := s.manifest.Load().pruned, s.options.Pacing.StartJob()
	produce := func(writer *runWriter) error {
		return mergeRuns(inputs, func(next *entry) error {
			job.RecordStep()
			if len(writer.entries) == 0 && s.isClosing() {
				return errClosed
			}
			if pruned.Contains(next.getKey()) {
				return nil
			}
			return writer.addEntry(next)
		})
	}
	err := s.installRun(produce, func(next *manifest, created []*run) {
		first := slices.Index(next.runs, inputs[0])
		next.setRuns(slices.Concat(next.runs[:first], created, next.runs[first+len(inputs):]))
	})
	if err != nil {
		return err
	}
	for _, replaced := range inputs {
		err = errors.Join(err, s.directory.discardFile(replaced.file, replaced.getName()))
	}
	return err
}

// runCursor iterates over the entries of a run.
type runCursor struct {
	run       *run
	age       int // 0 for the newest input.
	current   entry
	readCount int
	leaf      []byte // Verified entries after current.
	blocks    []byte // Unverified leaf blocks after leaf.
	buffer    []byte
}

// advance moves current to the next entry, and reports whether there is one.
func (c *runCursor) advance() (bool, error) {
	if c.readCount == c.run.entryCount {
		return false, nil
	}
	if len(c.leaf) == 0 {
		if err := c.loadLeaf(); err != nil {
			return false, err
		}
	}
	c.current, c.leaf = decodeEntry(c.leaf), c.leaf[entrySize:]
	c.readCount++
	return true, nil
}

func (c *runCursor) loadLeaf() (err error) {
	layout := c.run.getLayout(c.readCount / partitionEntryCount)
	offset, size := layout.locateLeaves(c.readCount%partitionEntryCount/leafEntryCount, cursorLeafCount)
	if len(c.blocks) == 0 {
		c.buffer = resizeBuffer(c.buffer, size)
		if err := c.run.readBytes(readBlocking, c.buffer, offset); err != nil {
			return err
		}
		c.blocks = c.buffer
	}
	size = min(size, leafBlockSize)
	c.leaf, err = c.run.getPayload(c.blocks[:size], offset)
	c.blocks = c.blocks[size:]
	return err
}

func (c *runCursor) isBefore(other *runCursor) bool {
	key, otherKey := c.current.getKey(), other.current.getKey()
	return key.IsLess(otherKey) || key == otherKey && c.age < other.age
}

// advanceFirst advances cursors[0] and restores the order of cursors. With rising rounds, one run
// supplies many consecutive entries, so this usually takes one comparison.
func advanceFirst(cursors []*runCursor) ([]*runCursor, error) {
	if hasEntry, err := cursors[0].advance(); !hasEntry {
		return cursors[1:], err
	}
	for i := 1; i < len(cursors) && cursors[i].isBefore(cursors[i-1]); i++ {
		cursors[i-1], cursors[i] = cursors[i], cursors[i-1]
	}
	return cursors, nil
}

// mergeRuns calls emit with the newest entry of each key, in key order. inputs are oldest first.
func mergeRuns(inputs []*run, emit func(*entry) error) (err error) {
	var cursors []*runCursor
	for i, input := range inputs {
		cursors, err = advanceFirst(slices.Insert(cursors, 0, &runCursor{run: input, age: len(inputs) - 1 - i}))
		if err != nil {
			return err
		}
	}
	var lastKey Key
	for isFirst := true; len(cursors) > 0; isFirst = false {
		if next := &cursors[0].current; isFirst || next.getKey() != lastKey {
			lastKey = next.getKey()
			if err := emit(next); err != nil {
				return err
			}
		}
		cursors, err = advanceFirst(cursors)
		if err != nil {
			return err
		}
	}
	return nil
}
