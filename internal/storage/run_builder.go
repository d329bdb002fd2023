package storage

import "errors"

// runBuilder turns the records of a range of the log into a run.
type runBuilder struct {
	directory *storeDirectory
	getTimes  func(Key, []byte) TimeRange // May be nil.
	// older supplies the versions that the records replace, from its runs that end at or before start.
	older runIndex
	start Position
	// step, if set, follows each record and entry. Its error ends the work.
	step func() error
	// maxSortedCount, unless 0, bounds the entries in memory. The others are in temporary runs.
	maxSortedCount int

	sorter    *entrySorter // May be set, to reuse its memory.
	times     map[uint32]TimeRange
	temporary []*run
}

// lookupError is a failed read of one of the older runs.
type lookupError struct{ error }

func (e lookupError) Unwrap() error { return e.error }

// addRecord adds the next record in log order.
func (b *runBuilder) addRecord(next record) error {
	if b.sorter == nil {
		b.sorter = new(entrySorter)
	}
	if b.times == nil {
		b.times = map[uint32]TimeRange{}
	}
	b.sorter.entries = append(b.sorter.entries, next.entry)
	if b.getTimes != nil && !next.isTombstone() {
		b.times[next.space] = b.times[next.space].Join(b.getTimes(next.getKey(), next.value))
	}
	if len(b.sorter.entries) == b.maxSortedCount {
		if err := b.writeTemporaryRun(); err != nil {
			return err
		}
	}
	return b.recordStep()
}

func (b *runBuilder) recordStep() error {
	if b.step == nil {
		return nil
	}
	return b.step()
}

// writeTemporaryRun empties the sorter into a run without deltas and times.
func (b *runBuilder) writeTemporaryRun() error {
	created, err := b.directory.writeRun(b.start, b.start, func(writer *runWriter) error {
		return b.sorter.drainEntries(func(next *entry) error { return writer.addEntry(&runEntry{entry: *next}) })
	})
	b.temporary = append(b.temporary, created...)
	return err
}

// buildRun returns the synced run of the records that source has from start to end, which must be
// durable. The result is empty if there are none.
func (b *runBuilder) buildRun(source *manifest, end Position) ([]*run, error) {
	if err := source.visitLog(b.start, end, b.addRecord); err != nil {
		return nil, errors.Join(err, b.discardTemporaryRuns())
	}
	return b.finishRun(end)
}

// finishRun is buildRun for the records of addRecord.
func (b *runBuilder) finishRun(end Position) (created []*run, err error) {
	if len(b.temporary) > 0 {
		err = b.writeTemporaryRun()
	}
	if err == nil {
		created, err = b.directory.writeRun(b.start, end, b.writeEntries)
	}
	if err = errors.Join(err, b.discardTemporaryRuns()); err != nil {
		return nil, errors.Join(err, b.directory.discardRuns(created))
	}
	return created, nil
}

// discardTemporaryRuns must follow addRecord if finishRun does not.
func (b *runBuilder) discardTemporaryRuns() error {
	defer func() { b.temporary = nil }()
	return b.directory.discardRuns(b.temporary)
}

func (b *runBuilder) writeEntries(writer *runWriter) error {
	writer.times = b.times
	switch {
	case len(b.temporary) > 0:
		return b.copyEntries(writer, b.temporary)
	case b.sorter != nil:
		return b.sorter.drainEntries(b.newDeltaWriter(writer, len(b.sorter.entries)))
	}
	return nil
}

func (b *runBuilder) copyEntries(writer *runWriter, inputs []*run) error {
	entryCount := 0
	for _, input := range inputs {
		entryCount += input.entryCount
	}
	write := b.newDeltaWriter(writer, entryCount)
	return mergeRuns(inputs, func(next *runEntry) error { return write(&next.entry) })
}

// newDeltaWriter returns a function that adds each of about entryCount ascending entries to writer, with its delta.
func (b *runBuilder) newDeltaWriter(writer *runWriter, entryCount int) func(*entry) error {
	reader := newIndexReader(b.older, nil)
	return func(next *entry) error {
		added := runEntry{*next, next.computeHash()}
		if replaced, found := reader.findEntryBefore(next.getKey(), writer.run.start, entryCount); found {
			added.delta -= replaced.computeHash()
			writer.run.oldestReplaced = min(writer.run.oldestReplaced, replaced.position)
		}
		if reader.err != nil {
			return lookupError{reader.err}
		}
		if err := b.recordStep(); err != nil {
			return err
		}
		return writer.addEntry(&added)
	}
}

// correctDeltas returns a copy of source whose deltas refer to b.older. A run needs that if an older one
// that ends after its oldestReplaced was rebuilt with another sum, because a part of the log is gone.
func (b *runBuilder) correctDeltas(source *run) ([]*run, error) {
	return b.directory.writeRun(source.start, source.end, func(writer *runWriter) error {
		if err := writer.joinTimes(source); err != nil {
			return err
		}
		return b.copyEntries(writer, []*run{source})
	})
}
