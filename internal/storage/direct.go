package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/storage/uring"
)

// maxDirectSize bounds the bytes between two syncs of a file from OpenDirect.
// They replace prewritten zeros.
const maxDirectSize = len(zeros)

// directFile collects writes, and passes them to the device in one request that is durable when it
// completes. No thread waits for it, so Go's scheduler has none to replace.
// See journal/direct-commit.md.
//
// It must not extend the file: before Linux 6.7, ext4 could complete such a write before the new
// size was durable (kernel commit 91562895f803).
type directFile struct {
	file *os.File
	ring *uring.Ring
	// pending belongs at offset. It is a mapping, because O_DIRECT needs aligned memory.
	pending []byte
	offset  int64
}

// OpenDirect implements FS. It is Open if the device or file system cannot write single
// sectors directly, or if the process may not use io_uring.
func (o OSFS) OpenDirect(path string) (WritableFile, error) {
	if !supportsDirectSectors(path) {
		return o.Open(path)
	}
	ring, err := uring.New()
	if err != nil {
		return o.Open(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0)
	if err != nil {
		return nil, errors.Join(err, ring.Close())
	}
	var memory []byte
	if err = lockFile(file, syscall.LOCK_SH); err == nil { // for waitForDirectWrite
		memory, err = unix.Mmap(-1, 0, maxDirectSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("prepare %s for direct writes: %w", path, err), ring.Close(), file.Close())
	}
	return &directFile{file: file, ring: ring, pending: memory[:0]}, nil
}

func supportsDirectSectors(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &stat) == nil &&
		stat.Mask&unix.STATX_DIOALIGN != 0 && stat.Dio_offset_align != 0 && sectorSize%stat.Dio_offset_align == 0
}

// waitForDirectWrite waits for a write that a killed process left in flight, which could otherwise
// replace later data. The write keeps that process's open file, and so its lock, alive.
func waitForDirectWrite(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := lockFile(file, syscall.LOCK_EX); err != nil {
		return errors.Join(err, file.Close())
	}
	return fileLock{file}.Close()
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

func (f *directFile) Sync() error {
	for written := 0; written < len(f.pending); {
		count, err := f.ring.WriteAt(f.file, f.pending[written:], f.offset+int64(written))
		if err != nil {
			return &fs.PathError{Op: "write", Path: f.file.Name(), Err: err}
		}
		written += count
	}
	f.pending = f.pending[:0]
	return nil
}

func (f *directFile) Close() error {
	return errors.Join(f.ring.Close(), fileLock{f.file}.Close(), unix.Munmap(f.pending[:maxDirectSize]))
}
