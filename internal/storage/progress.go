package storage

// waitUntil blocks until condition, which runs under mutex, holds, or the store fails or closes.
func (s *Store) waitUntil(condition func() bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		switch {
		case s.failure != nil:
			return s.failure
		case s.workers.isClosing():
			return errClosed
		case condition():
			return nil
		}
		s.progress.Wait()
	}
}

func (s *Store) requestCheckpoint(end Position) {
	s.mutex.Lock()
	s.batchTarget = max(s.batchTarget, end)
	s.mutex.Unlock()
	s.Commit()
}

// writeThrough returns once the records up to end are in segments, so that they survive the loss of the journal.
func (s *Store) writeThrough(end Position) error {
	s.requestCheckpoint(end)
	return s.waitUntil(func() bool { return s.getWrittenEnd() >= end })
}

// rotateAndFlush returns once every earlier Put is in a segment that is no longer the
// active one, and is indexed by a run.
func (s *Store) rotateAndFlush() error {
	s.mutex.Lock()
	s.rotationRequested = true
	s.mutex.Unlock()
	s.Commit()
	if err := s.waitUntil(func() bool { return !s.rotationRequested }); err != nil {
		return err
	}
	s.mutex.Lock()
	sequence := s.writtenSequence
	s.mutex.Unlock()
	s.flusher.requestFlush(sequence)
	return s.waitUntil(func() bool { return s.recent.flushed >= sequence })
}
