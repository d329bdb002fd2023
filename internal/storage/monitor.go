package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrFileChanged reports that another program deleted, replaced or truncated a file of an open
// store. The next Open decides what the directory then holds.
var ErrFileChanged = errors.New("storage: a file was changed from outside")

// evictExpired frees the values and index entries that a burst has left in memory. Puts evict them
// too, but an idle store has none.
func (s *Store) evictExpired() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.buffer.evictPages(now, s.getWrittenEnd())
	if next := *s.recent.window.Load(); s.recent.evictChunks(&next, now) > 0 {
		next.chunks = slices.Clone(next.chunks) // the old array refers to the evicted chunks
		s.recent.window.Store(&next)
	}
	return nil
}

// fileMonitor notices when the next Open would not find the store's files. Writes to a deleted file
// succeed, so nothing else reveals that they will be lost.
type fileMonitor struct {
	store     *Store
	nextIndex int // Among the segments, followed by the runs.
}

// checkFiles checks the manifest, the active segment, and the next monitorBatchCount of all files.
func (c *fileMonitor) checkFiles() error {
	s := c.store
	s.manifestMutex.Lock()
	current, err := s.manifest.Load(), s.directory.checkManifest()
	s.manifestMutex.Unlock()
	if err != nil {
		return err
	}
	err = s.checkActiveSegment()
	fileCount := len(current.segments) + len(current.runs)
	for range min(monitorBatchCount, fileCount) {
		index := c.nextIndex % fileCount
		if c.nextIndex = index + 1; index < len(current.segments) {
			listed := current.segments[index]
			err = errors.Join(err, s.directory.checkFile(listed.file, listed.getName(), int64(listed.end-listed.base)))
		} else {
			listed := current.runs[index-len(current.segments)]
			err = errors.Join(err, s.directory.checkFile(listed.file, listed.getName(), listed.getFileSize()))
		}
	}
	if s.manifest.Load() != current {
		return nil // Compaction may have removed a file; a later call checks again.
	}
	return err
}

// checkFile returns ErrFileChanged unless name refers to file and file has at least minSize bytes.
func (d *storeDirectory) checkFile(file File, name string, minSize int64) error {
	isLinked, err := file.IsLinkedAt(d.getPath(name))
	if err != nil {
		return err
	}
	if !isLinked {
		return fmt.Errorf("%w: %s was deleted or replaced", ErrFileChanged, d.getPath(name))
	}
	size, err := file.GetSize()
	if err == nil && size < minSize {
		return fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrFileChanged, d.getPath(name), size, minSize)
	}
	return err
}

// checkManifest returns ErrFileChanged unless the path of the directory still leads to the
// manifest that writeManifest wrote last, if there is one. It requires Store.manifestMutex.
func (d *storeDirectory) checkManifest() error {
	written := &d.writtenManifest
	if written.file == nil {
		return nil
	}
	if err := d.checkFile(written.file, manifestName, written.size); err != nil {
		return err
	}
	checksum, err := readAvailable(written.file, make([]byte, checksumSize), written.size-checksumSize)
	if err == nil && !bytes.Equal(checksum, written.checksum[:]) {
		return fmt.Errorf("%w: %s was overwritten", ErrFileChanged, d.getPath(manifestName))
	}
	return err
}
