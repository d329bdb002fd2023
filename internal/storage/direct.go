package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/storage/uring"
)

// maxDirectSize bounds the bytes between two syncs of a file from OpenDirect.
const maxDirectSize = 256 << 10

// directFile collects writes, and passes them to the device in one request that is durable when it
// completes. With io_uring no thread blocks meanwhile, so Go's scheduler need not start another.
// See journal/decisions/direct-commit.md.
//
// It must not extend the file: before Linux 6.7, ext4 could complete such a write before the new
// size was durable (kernel commit 91562895f803).
type directFile struct {
	file *os.File
	// ring is nil if the process may not use io_uring; ringError says why.
	ring      *uring.Ring
	ringError error
	// pending belongs at offset.
	pending []byte
	offset  int64
}

// OpenDirect implements FS. If O_DIRECT is unavailable, the writes pass the page cache.
func (OSFS) OpenDirect(path string) (WritableFile, error) {
	memory, err := allocateAligned(maxDirectSize)
	if err != nil {
		return nil, fmt.Errorf("prepare %s for direct writes: %w", path, err)
	}
	file, err := openAligned(path, os.O_RDWR|syscall.O_DSYNC, memory[:sectorSize])
	if errors.Is(err, syscall.EINVAL) {
		file, err = openPath(path, os.O_WRONLY|syscall.O_DSYNC)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Munmap(memory))
	}
	if err := waitForLock(file); err != nil {
		return nil, errors.Join(err, file.Close(), unix.Munmap(memory))
	}
	result := &directFile{file: file, pending: memory[:0]}
	result.ring, result.ringError = uring.New()
	return result, nil
}

// waitForLock locks file. A write that a killed process has left in flight keeps that process's
// lock, and could otherwise overwrite a later frame.
func waitForLock(file *os.File) error {
	const lockTimeout, retryInterval = 10 * time.Second, 5 * time.Millisecond
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(retryInterval) {
		err := lockFile(file, syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			return fmt.Errorf("lock %s, which another process may be writing: %w", file.Name(), err)
		}
	}
}

// GetUringError returns why commits do not use io_uring and so block a thread, or nil if they use it.
func (s *Store) GetUringError() error {
	if direct, isDirect := s.writer.journal.direct.(*directFile); isDirect {
		return direct.ringError
	}
	return nil
}

func (f *directFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(f.pending) == 0 {
		f.offset = offset
	}
	if offset != f.offset+int64(len(f.pending)) || len(f.pending)+len(data) > maxDirectSize {
		return 0, fmt.Errorf("write %s: %d bytes at offset %d do not extend the %d pending at offset %d within the limit of %d",
			f.file.Name(), len(data), offset, len(f.pending), f.offset, maxDirectSize)
	}
	f.pending = append(f.pending, data...)
	return len(data), nil
}

// takePending returns the collected writes, which stay valid until the next WriteAt.
func (f *directFile) takePending() []byte {
	data := f.pending
	f.pending = f.pending[:0]
	return data
}

func (f *directFile) Sync() error {
	data := f.takePending()
	if f.ring == nil {
		_, err := f.file.WriteAt(data, f.offset)
		return err
	}
	for written := 0; written < len(data); {
		count, err := f.ring.WriteAt(f.file, data[written:], f.offset+int64(written))
		if err != nil {
			return &fs.PathError{Op: "write", Path: f.file.Name(), Err: err}
		}
		written += count
	}
	return nil
}

func (f *directFile) Close() (err error) {
	if f.ring != nil {
		err = f.ring.Close()
	}
	return errors.Join(err, fileLock{f.file}.Close(), unix.Munmap(f.pending[:maxDirectSize]))
}
