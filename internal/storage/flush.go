package storage

import (
	"slices"
	"weak"
)

// indexFlusher moves durable entries from memory to runs.
type indexFlusher struct {
	store  *Store
	signal signal
	// target is the highest argument of requestFlush. Store.mutex guards it.
	target uint64
	// sorter is weak, so that a busy store reuses its buffers and an idle one releases them.
	sorter weak.Pointer[entrySorter]
}

// requestFlush asks for the entries below sequence, whose records must be in segments, to be written to a run.
func (f *indexFlusher) requestFlush(sequence uint64) {
	f.store.mutex.Lock()
	f.target = max(f.target, sequence)
	f.store.mutex.Unlock()
	f.signal.notify()
}

// flushIndex writes the segments' entries after the checkpoint to a run, and advances the checkpoint.
// It writes nothing if an earlier flush has satisfied every request.
func (f *indexFlusher) flushIndex() error {
	s := f.store
	s.mutex.Lock()
	first, limit, checkpoint, target := s.recent.flushed, s.writtenSequence, s.getWrittenEnd(), f.target
	s.mutex.Unlock()
	if first >= target {
		return nil
	}
	sorter := f.sorter.Value()
	if sorter == nil {
		sorter = &entrySorter{}
		f.sorter = weak.Make(sorter)
	}
	// The records come from the log, because the recent index lacks their times.
	current := s.manifest.Load()
	builder := runBuilder{directory: s.directory, manifest: current, getTimes: s.options.GetTimes, sorter: sorter, start: current.checkpoint}
	sorter.entries = slices.Grow(sorter.entries[:0], int(limit-first))
	if err := current.visitLog(current.checkpoint, checkpoint, builder.addRecord); err != nil {
		return err
	}
	if err := builder.finishRun(checkpoint); err != nil {
		return err
	}
	err := s.installRuns(builder.runs, func(next *manifest) {
		next.setRuns(slices.Concat(next.runs, builder.runs))
		next.checkpoint = checkpoint
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.recent.flushed = limit
	s.mutex.Unlock()
	s.progress.Broadcast()
	s.compactor.signal.notify()
	return nil
}

// installRuns is updateManifest for a change that lists the runs in created.
func (s *Store) installRuns(created []*run, change func(next *manifest)) error {
	err := s.updateManifest(change)
	if err != nil {
		// The manifest on disk may list the run, so only the next Open can remove it.
		for _, unpublished := range created {
			unpublished.file.Close()
		}
	}
	return err
}

// entrySorter turns entries in log order into the content of a run.
type entrySorter struct {
	entries, scratch []entry
}

// drainEntries passes the last entry of each key to writer, in key order, and empties the sorter.
func (s *entrySorter) drainEntries(writer *runWriter) error {
	s.sortEntries()
	entries := s.entries
	s.entries = entries[:0]
	for i := range entries {
		if i+1 == len(entries) || entries[i].getKey() != entries[i+1].getKey() {
			last := runEntry{entries[i], i > 0 && entries[i-1].getKey() == entries[i].getKey()}
			if err := writer.addEntry(&last); err != nil {
				return err
			}
		}
	}
	return nil
}

// getKeyByte returns a byte of the key, counted from the least significant.
func (e *entry) getKeyByte(index uint) byte {
	if index < 8 {
		return byte(e.round >> (index * 8))
	}
	return byte(e.space >> (index % 4 * 8))
}

// sortEntries is a stable radix sort that skips the key bytes on which all entries agree.
func (s *entrySorter) sortEntries() {
	source, target := s.entries, resizeBuffer(s.scratch, len(s.entries))
	var varying entry
	for i := range source {
		varying.round |= source[i].round ^ source[0].round
		varying.space |= source[i].space ^ source[0].space
	}
	for index := range uint(keySize) {
		if varying.getKeyByte(index) == 0 {
			continue
		}
		var offsets [256]int
		for i := range source {
			offsets[source[i].getKeyByte(index)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for i := range source {
			digit := source[i].getKeyByte(index)
			target[offsets[digit]] = source[i]
			offsets[digit]++
		}
		source, target = target, source
	}
	s.entries, s.scratch = source, target
}
