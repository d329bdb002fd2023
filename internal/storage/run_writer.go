package storage

import (
	"errors"
	"slices"
)

// runWriter streams ascending entries to a run file, one partition at a time.
type runWriter struct {
	directory *storeDirectory
	run       *run
	entries   []entry // The current partition.
	filters   []filter
	buffer    []byte
	offset    uint64
}

// writeRun creates a synced run from the entries that produce adds. The result is empty if there
// are none.
func (d *storeDirectory) writeRun(produce func(*runWriter) error) ([]*run, error) {
	created := &run{}
	var err error
	created.salt, created.file, err = d.createSaltedFile(runNameFormat)
	if err != nil {
		return nil, err
	}
	writer := &runWriter{directory: d, run: created}
	err = produce(writer)
	if err == nil {
		err = writer.finishRun()
	}
	if err != nil || created.entryCount == 0 {
		return nil, errors.Join(err, d.discardFile(created.file, created.getName()))
	}
	return []*run{created}, nil
}

func (w *runWriter) addEntry(added *entry) error {
	w.entries = append(w.entries, *added)
	if len(w.entries) < partitionEntryCount {
		return nil
	}
	if err := w.writePartition(); err != nil {
		return err
	}
	// A log commit can queue behind the unsynced bytes of a run, so they are kept few.
	return w.run.file.Sync()
}

func (w *runWriter) writePartition() error {
	w.extendFooter()
	if err := w.writeBytes(w.encodePartition()); err != nil {
		return err
	}
	w.entries = w.entries[:0]
	return nil
}

func (w *runWriter) extendFooter() {
	spaces := w.run.spaces
	for i := range w.entries {
		next := &w.entries[i]
		if len(spaces) == 0 || spaces[len(spaces)-1].space != next.space {
			spaces = append(spaces, spaceRange{space: next.space, lowest: next.round})
		}
		last := &spaces[len(spaces)-1]
		last.frontier = last.join(newFrontier(next.round))
	}
	w.run.spaces, w.run.spaceCount = spaces, len(spaces)
	w.run.partitionKeys = append(w.run.partitionKeys, w.entries[0].getKey())
	w.run.entryCount += len(w.entries)
}

func (w *runWriter) encodePartition() []byte {
	layout, salt := computeLayout(0, len(w.entries)), w.run.salt
	w.buffer = resizeBuffer(w.buffer, layout.end)
	data := w.buffer[:0]
	for leaf := range slices.Chunk(w.entries, leafEntryCount) {
		start := len(data)
		for i := range leaf {
			data = appendEntry(data, &leaf[i])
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
	err := w.directory.writeAt(w.run.file, data, int64(w.offset))
	w.offset += uint64(len(data))
	return err
}

func (w *runWriter) finishRun() error {
	if len(w.entries) > 0 {
		if err := w.writePartition(); err != nil {
			return err
		}
	}
	footer := w.buffer[:0]
	for _, key := range w.run.partitionKeys {
		footer = appendKey(footer, key)
	}
	for _, bounds := range w.run.spaces {
		footer = littleEndian.AppendUint64(appendKey(footer, Key{Space: bounds.space, Round: bounds.lowest}), bounds.highest)
		footer = littleEndian.AppendUint64(footer, bounds.present)
	}
	if err := w.writeBytes(sealBlock(footer, 0, w.run.salt, w.offset)); err != nil {
		return err
	}
	return w.directory.syncNewFile(w.run.file)
}
