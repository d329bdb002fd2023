package storage

import "time"

// zeros is the source of prewritten bytes.
var zeros [256 << 10]byte

// logWriter is the state of the goroutine that writes the log.
type logWriter struct {
	store  *Store
	active segment
	// direct is a second handle on the active segment, or nil before its first use.
	direct WritableFile
	batch  []extent

	// The durable end at the last flush request.
	flushSequence uint64
	flushPosition Position
	flushTime     time.Time
}

func (w *logWriter) runLoop() {
	s := w.store
	defer w.closeDirect()
	for range s.writerSignal {
		isLast := s.isClosing()
		if err := w.commitBatch(); err != nil {
			s.recordFailure(err)
			if s.options.OnFailure != nil && !s.isClosing() {
				s.options.OnFailure(s.getFailure())
			}
			return
		}
		if isLast {
			return
		}
	}
}

// commitBatch makes the buffered records durable, then serves the requests that waited for them.
func (w *logWriter) commitBatch() error {
	s := w.store
	s.mutex.Lock()
	w.batch = s.buffer.cutBatch(w.batch[:0])
	end, sequence, origin, failure := s.buffer.end, s.recent.next, s.origin, s.failure
	rotationRequested, needsPageCache := s.rotationRequested, s.buffer.isFull()
	s.mutex.Unlock()
	if failure != nil {
		return failure
	}

	hasRecords := len(w.batch) > 0
	if hasRecords {
		if err := w.writeBatch(end, needsPageCache); err != nil {
			return err
		}
		if err := w.publishBatch(end, sequence); err != nil {
			return err
		}
		w.requestFlushIfDue(end, sequence)
	}
	if origin != s.manifest.Load().origin {
		if err := s.updateManifest(func(next *manifest) { next.origin = origin }); err != nil {
			return err
		}
	}
	if hasRecords && s.options.OnDurable != nil && !s.isClosing() {
		s.options.OnDurable(end)
	}
	if end >= w.active.base+s.options.limits.segmentSize || rotationRequested && end > w.active.base {
		if err := w.rotateSegment(alignToSector(end)); err != nil {
			return err
		}
	}
	if rotationRequested {
		s.mutex.Lock()
		s.rotationRequested = false
		s.mutex.Unlock()
	}
	s.progress.Broadcast()
	return nil
}

// selectFile returns the handle for the batch up to end. A direct write is cheaper, but it must not
// extend the file, and a log that outgrows its buffer needs the page cache to serve its recent records.
func (w *logWriter) selectFile(end Position, needsPageCache bool) (WritableFile, error) {
	if needsPageCache || int64(end-w.active.base) > w.store.activeFileSize.Load() {
		return w.active.file, nil
	}
	if w.direct == nil {
		directory := w.store.directory
		opened, err := directory.fs.OpenDirect(directory.getPath(w.active.getName()))
		if err != nil {
			return nil, err
		}
		w.direct = opened
	}
	return w.direct, nil
}

func (w *logWriter) closeDirect() {
	if w.direct != nil {
		w.direct.Close() // Sync has reported the outcome of every write
		w.direct = nil
	}
}

func (w *logWriter) writeBatch(end Position, needsPageCache bool) error {
	s, start := w.store, w.batch[0].start
	file, err := w.selectFile(end, needsPageCache)
	if err != nil {
		return err
	}
	for _, next := range w.batch {
		next.seal(w.active.salt, start, end)
		if err := s.directory.writeAt(file, next.data, int64(next.start-w.active.base)); err != nil {
			return err
		}
	}
	clear(w.batch)
	if size := int64(alignToSector(end) - w.active.base); size > s.activeFileSize.Load() {
		// Later batches overwrite the zeros, so their syncs change no file metadata.
		if limits := s.options.limits; int64(end-start) < limits.maxPrewriteBatchSize {
			count := limits.prewriteSize - size%limits.prewriteSize
			if err := s.directory.writeAt(file, zeros[:count], size); err != nil {
				return err
			}
			size += count
		}
		s.activeFileSize.Store(size)
	}
	return file.Sync()
}

func (w *logWriter) publishBatch(end Position, sequence uint64) error {
	s := w.store
	s.syncCount.Add(1)
	s.mutex.Lock()
	failure := s.failure
	if failure == nil {
		s.durableSequence.Store(sequence)
		s.durable.Store(uint64(end))
	}
	s.mutex.Unlock()
	return failure
}

func (w *logWriter) requestFlushIfDue(end Position, sequence uint64) {
	limits, count := w.store.options.limits, sequence-w.flushSequence
	if count >= limits.maxFlushEntryCount || end-w.flushPosition >= limits.maxReplaySize ||
		count >= limits.minFlushEntryCount && time.Since(w.flushTime) >= limits.flushInterval {
		w.flushSequence, w.flushPosition, w.flushTime = sequence, end, time.Now()
		w.store.requestFlush(sequence)
	}
}

// rotateSegment lists the new segment before its first write, so that Open notices its loss.
func (w *logWriter) rotateSegment(base Position) error {
	created, err := w.store.directory.createSegment(base)
	if err != nil {
		return err
	}
	if err := w.store.updateManifest(func(next *manifest) { next.segments = append(next.segments, created) }); err != nil {
		created.file.Close()
		return err
	}
	w.closeDirect()
	w.active = created
	w.store.activeFileSize.Store(0)
	return nil
}
