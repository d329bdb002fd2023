package storage

import (
	"errors"
	"slices"
)

// runWriter streams ascending entries to a run file, one section at a time.
type runWriter struct {
	directory *storeDirectory
	run       *run
	entries   []runEntry // The current section.
	filters   []filter
	buffer    []byte
	offset    uint64
	// lowestRounds are those of the last row.
	lowestRounds []uint64
	// times must have each space before its first entry is added.
	times spaceTimes
}

// writeRun creates a synced run with the range of info, from the entries that produce adds. The result is empty if there are none.
func (d *storeDirectory) writeRun(info runInfo, times spaceTimes, spans timeline, produce func(*runWriter) error) ([]*run, error) {
	created := &run{runInfo: info, timeline: spans}
	created.spanCount = len(spans)
	var err error
	created.salt, created.file, err = d.createSaltedFile(runNameFormat)
	if err != nil {
		return nil, err
	}
	writer := &runWriter{directory: d, run: created, times: times}
	err = produce(writer)
	if err == nil {
		err = writer.finishRun()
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
	var format leafFormat
	for entries := range slices.Chunk(w.entries, leafEntryCount) {
		format = format.widenFor(entries)
	}
	w.extendFooter(format)
	if err := w.writeBytes(w.encodeSection(format)); err != nil {
		return err
	}
	w.entries = w.entries[:0]
	return nil
}

func (w *runWriter) extendFooter(format leafFormat) {
	spaces := w.run.spaces
	for i := range w.entries {
		next := &w.entries[i]
		if len(spaces) == 0 || spaces[len(spaces)-1].space != next.space {
			w.finishRow(spaces)
			spaces = append(spaces, spaceRow{space: next.space, lowest: next.round, times: w.times[next.space]})
		}
		last := &spaces[len(spaces)-1]
		if len(w.lowestRounds) <= maxLowOutlierCount {
			w.lowestRounds = append(w.lowestRounds, next.round)
		}
		last.frontier, last.endRank = last.join(newFrontier(next.round)), w.run.entryCount+i+1
	}
	w.run.spaces, w.run.spaceCount = spaces, len(spaces)
	w.run.sections = append(w.run.sections, section{w.entries[0].round, w.entries[0].space, format, int(w.offset)})
	w.run.entryCount += len(w.entries)
}

// finishRow completes the last row of spaces, if there is one.
func (w *runWriter) finishRow(spaces spaceTable) {
	if index := len(spaces) - 1; index >= 0 {
		first, end := spaces.getRanks(index)
		spaces[index].outliers, w.lowestRounds = findOutliers(w.lowestRounds, end-first, spaces[index].highest), w.lowestRounds[:0]
	}
}

func (w *runWriter) encodeSection(format leafFormat) []byte {
	layout, salt := computeLayout(0, len(w.entries), format), w.run.salt
	w.buffer = resizeBuffer(w.buffer, layout.end)
	data := w.buffer[:0]
	for entries := range slices.Chunk(w.entries, leafEntryCount) {
		data = sealBlock(format.appendLeaf(data, entries), len(data), salt, w.offset)
	}
	for entries := range slices.Chunk(w.entries, leafEntryCount) {
		data = appendKey(data, entries[0].getKey())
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
	err := w.directory.writeAt(w.run.file, data, int64(w.offset))
	w.offset += uint64(len(data))
	return err
}

func (w *runWriter) finishRun() error {
	if len(w.entries) > 0 {
		if err := w.writeSection(); err != nil {
			return err
		}
	}
	w.finishRow(w.run.spaces)
	footer := w.buffer[:0]
	for _, written := range w.run.sections {
		footer = append(appendKey(footer, written.getFirstKey()), written.format[:]...)
	}
	footer = appendSpaceTable(appendTimeline(footer, w.run.timeline), w.run.spaces)
	w.run.footerOffset = int(w.offset)
	w.run.spaces, w.run.sections = slices.Clone(w.run.spaces), slices.Clone(w.run.sections) // without spare capacity
	if err := w.writeBytes(sealBlock(footer, 0, w.run.salt, w.offset)); err != nil {
		return err
	}
	return w.directory.syncNewFile(w.run.file)
}
