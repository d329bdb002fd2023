package storage

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/storage/committhread"
)

// maxDirectSize bounds the bytes between two syncs of a file from OpenDirect.
const maxDirectSize = 256 << 10

// directFile collects writes, and passes them to the device in one request that is durable when it
// completes. It also implements CommitThread. See journal/decisions/direct-commit.md.
//
// It must not extend the file: before Linux 6.7, ext4 could complete such a write before the new
// size was durable (kernel commit 91562895f803).
type directFile struct {
	*committhread.Thread
	file *os.File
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
	result := &directFile{file: file, pending: memory[:0]}
	if err = waitForLock(file); err == nil {
		result.Thread, err = committhread.New(file)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), unix.Munmap(memory))
	}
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

func (f *directFile) GetBuffer() []byte { return f.pending[:0] }

func (f *directFile) Sync() error {
	_, err := f.file.WriteAt(f.pending, f.offset)
	f.pending = f.pending[:0]
	return err
}

func (f *directFile) Close() error {
	f.Thread.Close()
	return errors.Join(fileLock{f.file}.Close(), unix.Munmap(f.pending[:maxDirectSize]))
}
