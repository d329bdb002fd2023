package storage

import (
	"errors"
	"slices"
)

// runWriter streams ascending entries to a run file, one section at a time.
type runWriter struct {
	run     *run
	entries []runEntry // The current section.
	filters []filter
	buffer  []byte
	offset  uint64

	// The footer so far.
	sectionKeys []Key
	spaces      spaceTable
	times       map[uint32]TimeRange
}

// writeRun creates a synced run for the log from start to end, with the entries that produce adds.
// The result is empty if there are none.
func (d *storeDirectory) writeRun(start, end Position, produce func(*runWriter) error) ([]*run, error) {
	created := &run{start: start, end: end}
	var err error
	created.salt, created.file, err = d.createSaltedFile(runNameFormat)
	if err != nil {
		return nil, err
	}
	err = fillRun(created, produce)
	if err == nil && created.entryCount > 0 {
		d.bytesWritten.Add(uint64(created.getFileSize()))
		err = d.syncNewFile(created.file)
	}
	if err != nil || created.entryCount == 0 {
		return nil, errors.Join(err, d.discardFile(created.file, created.getName()))
	}
	created.file = d.addToPool(created.getName(), created.file)
	return []*run{created}, nil
}

func (d *storeDirectory) discardRuns(runs []*run) (err error) {
	for _, discarded := range runs {
		err = errors.Join(err, d.discardFile(discarded.file, discarded.getName()))
	}
	return err
}

// fillRun writes the entries that produce adds to the empty file of target.
func fillRun(target *run, produce func(*runWriter) error) error {
	target.oldestReplaced = target.start
	writer := &runWriter{run: target, times: map[uint32]TimeRange{}}
	if err := produce(writer); err != nil {
		return err
	}
	return writer.finishRun()
}

// joinTimes makes the times of source a part of the new run's.
func (w *runWriter) joinTimes(source *run) error {
	table, err := source.readSpaces(readBlocking)
	for i := range table {
		w.times[table[i].space] = w.times[table[i].space].Join(table[i].times)
	}
	return err
}

func (w *runWriter) addEntry(added *runEntry) error {
	w.entries = append(w.entries, *added)
	if len(w.entries) < sectionEntryCount {
		return nil
	}
	if err := w.writeSection(); err != nil {
		return err
	}
	// A log commit can queue behind the unsynced bytes of a run, so they are kept few.
	return w.run.file.Sync()
}

func (w *runWriter) writeSection() error {
	w.extendFooter()
	if err := w.writeBytes(w.encodeSection()); err != nil {
		return err
	}
	w.entries = w.entries[:0]
	return nil
}

func (w *runWriter) extendFooter() {
	for i := range w.entries {
		next := &w.entries[i]
		if len(w.spaces) == 0 || w.spaces[len(w.spaces)-1].space != next.space {
			w.spaces = append(w.spaces, spaceRow{space: next.space, runMask: 1, lowest: next.round, times: w.times[next.space]})
		}
		last := &w.spaces[len(w.spaces)-1]
		last.frontier = last.join(newFrontier(next.round))
		last.entryCount++
		last.sum += next.delta
	}
	w.sectionKeys = append(w.sectionKeys, w.entries[0].getKey())
	w.run.entryCount += len(w.entries)
}

func (w *runWriter) encodeSection() []byte {
	layout, salt := computeLayout(0, len(w.entries), entrySize), w.run.salt
	w.buffer = resizeBuffer(w.buffer, layout.end)
	data := w.buffer[:0]
	for leaf := range slices.Chunk(w.entries, leafEntryCount) {
		start := len(data)
		for i := range leaf {
			w.run.sum += leaf[i].delta
			data = appendEntry(data, &leaf[i].entry, w.run.sum)
		}
		data = sealBlock(data, start, salt, w.offset)
	}
	for leaf := range slices.Chunk(w.entries, leafEntryCount) {
		data = appendKey(data, leaf[0].getKey())
	}
	data = sealBlock(data, layout.fenceOffset, salt, w.offset)

	w.filters = resizeBuffer(w.filters, layout.filterCount)
	clear(w.filters)
	for i := range w.entries {
		hash := hashKey(w.entries[i].getKey(), salt)
		w.filters[selectFilter(hash, len(w.filters))].addHash(hash)
	}
	for i := range w.filters {
		data = sealBlock(append(data, w.filters[i][:]...), len(data), salt, w.offset)
	}
	return data
}

func (w *runWriter) writeBytes(data []byte) error {
	_, err := w.run.file.WriteAt(data, int64(w.offset))
	w.offset += uint64(len(data))
	return err
}

func (w *runWriter) finishRun() error {
	if len(w.entries) > 0 {
		if err := w.writeSection(); err != nil {
			return err
		}
	}
	footer := w.buffer[:0]
	for _, key := range w.sectionKeys {
		footer = appendKey(footer, key)
	}
	w.run.sectionKeys.Store(new(slices.Clone(w.sectionKeys)))
	w.run.spaces.Store(new(slices.Clone(w.spaces)))
	w.run.spaceCount = len(w.spaces)
	return w.writeBytes(sealBlock(appendSpaceTable(footer, w.spaces), 0, w.run.salt, w.offset))
}
