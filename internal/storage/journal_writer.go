package storage

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// journalWriter appends frames to a journal, and reuses the space of those that a checkpoint has
// covered. It is not safe for concurrent use.
type journalWriter struct {
	*journalFile
	limits *limits
	// direct is a second handle on the file.
	direct WritableFile
	// newest is the last frame that was synced, without its records. The next one copies most of its fields.
	newest frame
	// seed makes the hashes of two starts from one state differ.
	seed uint64
	size int64
	// finalNameID, unless it is 0, is the name that the file gets after the next frame, which is the last.
	finalNameID journalNameID
	// modificationTime is that of the file after the last write.
	modificationTime int64
	// covered has the locations of the frames of the running checkpoint, and uncovered those of later frames.
	covered, uncovered []fileRange
	// wrapTime is when a frame last went to a lower offset than its predecessor.
	wrapTime time.Time
	buffer   []byte // Memory for the next frame.
}

// startJournal makes a frame without records durable that leads from the version of the manifest on
// disk to the log that Open has recovered. So a crash before the next manifest changes no finding.
func (r *recovery) startJournal(owner []byte, stored logVersion) (w *journalWriter, err error) {
	set, segmentSalt := r.journals, r.manifest.getActiveSegment().salt
	w = &journalWriter{limits: r.limits, seed: rand.Uint64(), wrapTime: time.Now()}
	if set.current != nil && set.current.formatVersion != journalFormatVersion {
		if set.current, err = convertJournal(set.directory, set.current, set.findings); err != nil {
			return nil, err
		}
	}
	if set.current != nil {
		// The skipped sequence number is that of a write that a killed process may have left in flight.
		w.newest, w.size = *set.current.newest, set.current.size
		w.newest.sequence, w.newest.stamp.identity, w.newest.records = w.newest.sequence+1, set.current.identity, nil
		frames, _ := set.current.listFrames(stored, w.newest.version)
		for _, next := range slices.Backward(frames) {
			w.addUncovered(next.location)
		}
		w.journalFile, err = reopenJournal(set.directory, set.current)
	} else {
		w.newest, w.size = frame{version: stored}, r.limits.initialJournalSize
		w.newest = w.linkFrame(stored, r.end, nil)
		w.newest.findings, w.newest.segmentSalt = set.findings, segmentSalt
		frames := []frame{w.newest}
		w.journalFile, err = createJournal(set.directory, journalHeader{rand.Uint64() | 1, owner}, frames, w.size)
		w.newest = frames[0]
		w.addUncovered(w.newest.location)
	}
	if err != nil {
		return nil, err
	}
	w.newest.findings, w.newest.segmentSalt = set.findings, segmentSalt
	w.file.WaitUntilThawed()
	nameID := drawNameID(time.Now())
	if set.findings&JournalCopied != 0 {
		nameID = drawPastNameID() // Until a frame has the finding, the change time must keep showing it.
	}
	err = w.rename(nameID)
	if err == nil && set.current != nil {
		err = w.repairPrefix(set.current)
	}
	if err == nil {
		w.direct, err = set.directory.fs.OpenDirect(set.directory.getPath(w.getName()))
	}
	if err == nil && set.current != nil {
		location, _ := w.findSpace(computeFrameSize(0))
		err = w.writeFrame(w.prepareFrame(stored, r.end, nil), location, nil)
	}
	if err == nil {
		err = w.recordWrite()
	}
	if err != nil {
		w.closeFiles()
		return nil, err
	}
	return w, nil
}

// closeFiles ignores errors, because a sync has reported the outcome of every write.
func (w *journalWriter) closeFiles() {
	if w.direct != nil {
		w.direct.Close()
	}
	w.file.Close()
}

// prepareFrame returns the successor of the newest frame, for a log that ends with batch at end.
func (w *journalWriter) prepareFrame(base logVersion, end Position, batch []extent) frame {
	next := w.linkFrame(base, end, batch)
	next.stamp = fileStamp{identity: next.stamp.identity, nameID: cmp.Or(w.finalNameID, w.getNameID()), writeTime: time.Now().UnixNano(), isSealed: w.finalNameID != 0}
	return next
}

// linkFrame is prepareFrame without a new stamp.
func (w *journalWriter) linkFrame(base logVersion, end Position, batch []extent) frame {
	next := w.newest
	next.sequence++
	next.previous, next.version = w.newest.version, logVersion{end, extendHash(w.newest.version.hash, w.seed, batch)}
	next.base, next.fileSize = base, w.size
	return next
}

// getNextLocation returns the range after the newest frame, which may be in use or beyond the file's end.
func (w *journalWriter) getNextLocation(size int64) fileRange {
	return fileRange{w.newest.location.end, w.newest.location.end + size}
}

// findSpace returns the location for a frame of the given size. isFree is false if that extends the file.
// It prefers the offset after the newest frame, so that old frames stay as long as possible.
func (w *journalWriter) findSpace(size int64) (location fileRange, isFree bool) {
	location = w.getNextLocation(size)
	if w.isUnused(location) && (location.end <= w.size || time.Since(w.wrapTime) < w.limits.minJournalWrapInterval && w.canGrow()) {
		return location, location.end <= w.size
	}
	starts := []int64{firstFrameOffset, location.start}
	for _, used := range slices.Concat(w.covered, w.uncovered) {
		starts = append(starts, used.end)
	}
	slices.Sort(starts)
	// Nothing follows the last start, so the search ends there at the latest.
	start := starts[slices.IndexFunc(starts, func(start int64) bool { return w.isUnused(fileRange{start, start + size}) })]
	return fileRange{start, start + size}, start+size <= w.size
}

// isUnused reports whether a write to location leaves the frames that the next Open needs.
func (w *journalWriter) isUnused(location fileRange) bool {
	return !location.overlaps(w.newest.location) && !slices.ContainsFunc(w.covered, location.overlaps) && !slices.ContainsFunc(w.uncovered, location.overlaps)
}

// canGrow reports whether the file may grow for the sake of latency.
func (w *journalWriter) canGrow() bool {
	if w.size >= w.limits.maxJournalSize {
		return false
	}
	freeBytes, err := w.directory.fs.GetFreeBytes(w.directory.path)
	return err != nil || freeBytes >= uint64(minFreeBytesPerJournalByte*w.limits.maxJournalSize)
}

// isHalfFull reports whether the uncovered frames, with one of the given size, fill half of the file.
func (w *journalWriter) isHalfFull(size int64) bool {
	for _, used := range w.uncovered {
		size += used.end - used.start
	}
	return 2*size >= min(w.size, w.limits.maxJournalSize)-firstFrameOffset
}

func (w *journalWriter) addUncovered(location fileRange) {
	if last := len(w.uncovered) - 1; last >= 0 && w.uncovered[last].end == location.start {
		w.uncovered[last].end = location.end
	} else {
		w.uncovered = append(w.uncovered, location)
	}
}

// beginCheckpoint assigns all frames so far to a checkpoint. endCheckpoint frees their space.
func (w *journalWriter) beginCheckpoint() { w.covered, w.uncovered = w.uncovered, nil }
func (w *journalWriter) endCheckpoint()   { w.covered = nil }

// writeFrame makes next and the records of batch durable at location, with one write and one sync, unless it extends the file.
func (w *journalWriter) writeFrame(next frame, location fileRange, batch []extent) error {
	w.file.WaitUntilThawed() // See renameNow.
	target := w.direct
	if location.end > w.size {
		if err := w.extendFile(location.end + w.limits.journalStepSize); err != nil {
			return err
		}
		next.fileSize, target = w.size, w.file
	}
	next.location = location
	data := w.encodeFrame(w.buffer, &next, batch)
	if len(data) <= maxDirectSize {
		w.buffer = data
	} else {
		target = w.file
	}
	if err := w.directory.writeAt(target, data, location.start); err != nil {
		return err
	}
	if err := target.Sync(); err != nil {
		return err
	}
	w.recordFrame(next)
	return w.recordWrite()
}

// extendFile durably appends empty units up to size, and then writes the size record, which the caller must sync.
// With one sync for both, a crash could leave the record without the units, as a truncation does.
func (w *journalWriter) extendFile(size int64) error {
	if err := w.directory.writeAt(w.file, w.encodeEmptyUnits(fileRange{w.size, size}, 0), w.size); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.size = size
	return w.directory.writeAt(w.file, w.encodePrefix(size)[sizeRecordOffset:], sizeRecordOffset)
}

// recordFrame makes written the newest frame.
func (w *journalWriter) recordFrame(written frame) {
	if written.location.start < w.newest.location.start {
		w.wrapTime = time.Now()
	}
	w.newest = written
	w.addUncovered(written.location)
}

// recordWrite notes the modification time. It fails if the last write went to a deleted or truncated file.
func (w *journalWriter) recordWrite() error {
	times, err := w.file.GetTimes()
	w.modificationTime = times.Modification
	size, sizeErr := w.file.GetSize()
	if err = errors.Join(err, sizeErr); err != nil {
		return err
	}
	if size < w.size {
		return w.newOverwriteError()
	}
	return w.checkLink()
}

// isModified reports whether another program may have written to the file since the last frame.
func (w *journalWriter) isModified() (bool, error) {
	times, err := w.file.GetTimes()
	return times.Modification != w.modificationTime, err
}

// verifyContent reads the file from the device. It returns ErrLaterFrame or errJournalChanged
// unless the file ends with the newest frame, and has all frames since the checkpoint of current.
func (w *journalWriter) verifyContent(current *manifest) error {
	times, err := w.file.GetTimes()
	if err != nil {
		return err
	}
	content, err := w.readFromDevice()
	switch {
	case err != nil:
		return err
	case content.newest == nil || content.newest.sequence < w.newest.sequence:
		return w.newOverwriteError()
	case content.newest.version != w.newest.version:
		return ErrLaterFrame
	case content.size < w.size || content.mayLackFrames:
		return w.newOverwriteError()
	}
	w.modificationTime = times.Modification
	return w.checkFrames(content, current, w.newest.version)
}
