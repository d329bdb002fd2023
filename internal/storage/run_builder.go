package storage

import (
	"errors"
	"slices"
)

// runBuilder turns consecutive records of the log into runs.
type runBuilder struct {
	directory *storeDirectory
	manifest  *manifest
	getTimes  func(Key, []byte) Times
	sorter    *entrySorter
	// start is that of the next run, and times and spans are those of its records.
	start Position
	times spaceTimes
	spans timeline
	runs  []*run
}

func (b *runBuilder) addRecord(next record) error {
	if b.times == nil {
		b.times = spaceTimes{}
	}
	if len(b.sorter.entries)%spanRecordCount == 0 {
		b.spans = append(b.spans, span{})
	}
	times, last := b.getTimes(next.getKey(), next.value), &b.spans[len(b.spans)-1]
	b.sorter.entries, *last = append(b.sorter.entries, next.entry), span{next.getEnd(), max(last.last, times.Period.Last)}
	b.times.add(next.space, times)
	return nil
}

// finishRun adds the synced run of the records up to end, unless there are none.
func (b *runBuilder) finishRun(end Position) error {
	info := runInfo{start: b.start, end: end, logSize: b.manifest.segments.measureRange(b.start, end)}
	created, err := b.directory.writeRun(info, b.times, b.spans.mergeSpans(info, b.manifest.segments), b.sorter.drainEntries)
	b.runs, b.start, b.times, b.spans = append(b.runs, created...), end, nil, nil
	return err
}

// partitionBuilder indexes sealed parts of the log, for a salvage or a conversion.
type partitionBuilder struct {
	directory *storeDirectory
	manifest  *manifest
	limits    *limits
	getTimes  func(Key, []byte) Times
	// workerCount segments are read at once.
	workerCount int
	// startJob is like workerGroup.startJob.
	startJob func() (step func() error)
}

// buildPartition returns the synced run of the log from start up to the end of the segment that completes a
// partition, or else up to limit. It returns none if that has no records.
func (b *partitionBuilder) buildPartition(start, limit Position) (created []*run, end Position, err error) {
	sources := b.manifest.segments.selectRange(start, limit)
	end = limit
	if index := slices.IndexFunc(sources, func(source segment) bool { return source.end >= start+b.limits.partitionSize }); index >= 0 {
		sources, end = sources[:index+1], min(sources[index].end, limit)
	}
	parts := make([][]*run, len(sources))
	err = runConcurrently(len(sources), b.workerCount, func(index int) (err error) {
		parts[index], err = b.indexSegment(sources[index], start, end)
		return err
	})
	temporary := slices.Concat(parts...)
	if err == nil && len(temporary) > 0 {
		// The range has no salvage gap at its end, which would make a small run count as a partition.
		created, err = b.directory.writeMergedRun(temporary, b.manifest.segments, start, temporary[len(temporary)-1].end, b.startJob())
	}
	if err = errors.Join(err, b.directory.discardRuns(temporary)); err != nil {
		return nil, 0, errors.Join(err, b.directory.discardRuns(created))
	}
	return created, end, nil
}

// indexSegment returns temporary runs for the part of source from start to end, also after an error.
// It reads the device's copy, which evicts nothing from the page cache.
func (b *partitionBuilder) indexSegment(source segment, start, end Position) ([]*run, error) {
	if start, source.end = max(start, source.base), min(end, source.end); start >= source.end {
		return nil, nil
	}
	file, err := b.directory.openUncached(source.getName())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	source.file = file
	builder, step := runBuilder{directory: b.directory, manifest: b.manifest, getTimes: b.getTimes, sorter: new(entrySorter), start: start}, b.startJob()
	err = newSegmentReader(source, start).visitRecords(func(next record) error {
		if uint64(len(builder.sorter.entries)) >= b.limits.maxFlushEntryCount {
			if err := builder.finishRun(next.position); err != nil {
				return err
			}
		}
		return errors.Join(builder.addRecord(next), step())
	})
	if err == nil {
		err = builder.finishRun(source.end)
	}
	return builder.runs, err
}
