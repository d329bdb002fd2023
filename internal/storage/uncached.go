package storage

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// uncachedFile reads with O_DIRECT, which neither uses nor evicts the page cache.
type uncachedFile struct {
	osFile
	aligned alignedFile
}

// OpenUncached implements FS. Without O_DIRECT, it evicts the file from the page cache.
func (OSFS) OpenUncached(path string) (File, error) {
	aligned, err := openAligned(path, os.O_RDONLY, sequentialReadSize+sectorSize)
	if err != nil {
		return nil, err
	}
	if aligned.directError != nil {
		_ = unix.Fadvise(int(aligned.file.Fd()), 0, 0, unix.FADV_DONTNEED) // A file system in memory has no device to read.
	}
	return &uncachedFile{osFile{aligned.file}, aligned}, nil
}

func (f *uncachedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		start := offset + int64(count)
		skipped := int(start % sectorSize)
		sectors := f.aligned.memory[:min(len(f.aligned.memory), int(alignToSector(Position(skipped+len(buffer)-count))))]
		// os.File.ReadAt would continue a short read at an unaligned offset.
		length, err := unix.Pread(int(f.Fd()), sectors, start-int64(skipped))
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return count, &os.PathError{Op: "read", Path: f.Name(), Err: err}
		case length <= skipped:
			return count, io.EOF
		default:
			count += copy(buffer[count:], sectors[skipped:length])
		}
	}
	return count, nil
}

func (f *uncachedFile) Close() error { return f.aligned.Close() }
