package storage

import (
	"io/fs"
	"time"

	"github.com/wilhaven/qcmesh/internal/storage/committhread"
)

// CommitThread is the part of committhread.Thread that SubmitCommit needs. A file from FS.OpenDirect may implement it.
type CommitThread interface {
	GetDescriptor() int
	Start(request *committhread.Request)
	TakeResult() (result committhread.Result, isDone bool)
	WaitForResult() committhread.Result
	// GetBuffer returns the memory for Request.Data, with a capacity of maxDirectSize.
	GetBuffer() []byte
}

// submission is the state of SubmitCommit. logWriter.mutex guards it.
type submission struct {
	// thread is nil if the file system has none.
	thread     CommitThread
	isInFlight bool
	// These describe the commit in flight, whose records are logWriter.extents.
	commit    commit
	frame     frame
	request   committhread.Request
	startTime time.Time
	// result is valid if hasResult, which leaves the rest of the commit to the writer goroutine.
	result    committhread.Result
	hasResult bool
	// The request's paths are those of these.
	journalNames *[2]string
	manifest     *manifest
}

// GetCommitDescriptor returns an eventfd, for an edge-triggered epoll set, that signals when CollectCommit
// has work. It is valid until Close. hasDescriptor is false if the writer goroutine makes all commits.
func (s *Store) GetCommitDescriptor() (descriptor int, hasDescriptor bool) {
	if thread := s.writer.submission.thread; thread != nil {
		return thread.GetDescriptor(), true
	}
	return 0, false
}

// SubmitCommit is Commit for an event loop, and wakes no goroutine for an ordinary commit. It does nothing while
// another commit runs. So after each signal of GetCommitDescriptor and each Options.OnIdle, the caller
// must call CollectCommit and then SubmitCommit. It makes no system call that can block.
func (s *Store) SubmitCommit() {
	w := s.writer
	if !w.mutex.TryLock() {
		return
	}
	isHandled := w.submission.isInFlight || w.submitRecords()
	w.mutex.Unlock()
	if !isHandled {
		s.Commit()
	}
}

// CollectCommit ends a submitted commit that is durable, and returns its end in place of Options.OnDurable. Otherwise
// it returns 0. It makes no system call that can block.
func (s *Store) CollectCommit() (end Position) {
	w := s.writer
	if !w.mutex.TryLock() {
		return 0
	}
	submitted := &w.submission
	if submitted.isInFlight && !submitted.hasResult {
		if result, isDone := submitted.thread.TakeResult(); isDone {
			w.recordResult(result)
		}
	}
	needsWriter := submitted.hasResult && submitted.result.Outcome != committhread.Checked
	if submitted.hasResult && !needsWriter && w.finishSubmission() == nil { // An error is the store's failure.
		end = submitted.commit.end
	}
	w.mutex.Unlock()
	if needsWriter {
		s.Commit()
	} else if end != 0 {
		s.progress.Broadcast()
	}
	return end
}

// submitRecords starts a commit of any new records. It returns false if that takes more than one direct write.
func (w *logWriter) submitRecords() (isHandled bool) {
	s, submitted := w.store, &w.submission
	s.mutex.Lock()
	size := s.buffer.getUncutSize()
	location := w.journal.getNextLocation(computeFrameSize(size))
	canSubmit := size > 0 && w.canSubmit(commit{start: s.buffer.end - size, end: s.buffer.end}, location)
	if canSubmit {
		submitted.commit = w.cutCommit()
	}
	s.mutex.Unlock()
	if !canSubmit {
		return size == 0
	}
	w.sealRecords(submitted.commit, false)
	current := s.manifest.Load()
	submitted.frame = w.journal.prepareFrame(current.logVersion, submitted.commit.end, w.extents)
	submitted.frame.location, submitted.isInFlight = location, true
	// As in writeFrame, the frame is fixed before this check.
	if s.options.GetDisruptionMarker() != w.disruptionMarker {
		submitted.result, submitted.hasResult = committhread.Result{Outcome: committhread.Skipped}, true
		return false
	}
	w.prepareRequest(current)
	submitted.startTime = time.Now()
	submitted.thread.Start(&submitted.request)
	return true
}

// canSubmit reports whether next needs only a direct write to location. It requires Store.mutex.
func (w *logWriter) canSubmit(next commit, location fileRange) bool {
	s, journal := w.store, w.journal
	return w.submission.thread != nil && s.failure == nil && !s.workers.isClosing() && journal.newest.findings == 0 && !w.isJournalUnused &&
		s.origin == s.manifest.Load().origin && s.bulkEnd <= s.buffer.cut && !w.isCheckpointDue(next) && (w.checkpointDone == nil || !journal.isHalfFull(0)) &&
		location.end-location.start <= maxDirectSize && location.end <= journal.size && journal.isUnused(location)
}

func (w *logWriter) prepareRequest(current *manifest) {
	submitted, journal := &w.submission, w.journal
	request := &submitted.request
	if names := journal.names.Load(); names != submitted.journalNames {
		submitted.journalNames, request.Journal = names, describeFile(journal.file, journal.directory.getPath(names[0]), 0)
	}
	if active := current.getActiveSegment(); current != submitted.manifest {
		submitted.manifest, request.Segment = current, describeFile(active.file, w.store.directory.getPath(active.getName()), int64(active.end-active.base))
	}
	request.Data = journal.encodeFrame(submitted.thread.GetBuffer(), &submitted.frame, w.extents)
	request.Offset, request.ModificationTime, request.Journal.MinSize = submitted.frame.location.start, journal.modificationTime, journal.size
	request.Counter = w.store.options.PrepareIncrement()
}

func describeFile(file File, path string, minSize int64) committhread.File {
	return committhread.File{Path: append([]byte(path), 0), ID: file.GetID(), MinSize: minSize}
}

// recordResult discards the thread's checks after a slow write, because they may have run before that ended.
func (w *logWriter) recordResult(result committhread.Result) {
	if result.Outcome == committhread.Checked && time.Since(w.submission.startTime) > w.store.options.limits.maxCheckAge {
		result.Outcome = committhread.Written
	}
	w.submission.result, w.submission.hasResult = result, true
}

// awaitSubmission ends the commit in flight, if there is one, on the writer goroutine.
func (w *logWriter) awaitSubmission() error {
	submitted := &w.submission
	if !submitted.isInFlight {
		return nil
	}
	if !submitted.hasResult {
		w.recordResult(submitted.thread.WaitForResult())
	}
	if err := w.finishSubmission(); err != nil {
		return err
	}
	w.reportDurable(submitted.commit.end)
	return nil
}

// finishSubmission repeats the steps that the thread has not passed. Without any, it does no I/O.
func (w *logWriter) finishSubmission() (err error) {
	submitted, journal := &w.submission, w.journal
	submitted.isInFlight, submitted.hasResult = false, false
	defer clear(w.extents)
	outcome := submitted.result.Outcome
	switch outcome {
	case committhread.Skipped:
		if err = w.verifyJournalIfDue(); err == nil {
			err = journal.writeFrame(submitted.frame, submitted.frame.location, w.extents)
		}
	case committhread.Failed:
		err = &fs.PathError{Op: "write", Path: journal.directory.getPath(journal.getName()), Err: submitted.result.Errno}
	case committhread.Written, committhread.Checked:
		journal.directory.bytesWritten.Add(uint64(len(submitted.request.Data)))
		journal.recordFrame(submitted.frame)
		if outcome == committhread.Checked {
			journal.modificationTime = submitted.result.ModificationTime
			return w.publishCommit(submitted.commit)
		}
		err = journal.recordWrite()
	}
	if err != nil {
		return err
	}
	return w.confirmCommit(submitted.commit)
}
