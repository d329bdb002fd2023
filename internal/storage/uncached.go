package storage

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// allocateAligned returns page-aligned memory, as O_DIRECT requires. Release it with unix.Munmap.
func allocateAligned(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
}

// openAligned opens path with O_DIRECT. It fails with EINVAL if the file system lacks that, or if the
// device's sectors exceed the length of sector, which is aligned memory.
func openAligned(path string, flags int, sector []byte) (*os.File, error) {
	file, err := openPath(path, flags|syscall.O_DIRECT)
	if err != nil {
		return nil, err
	}
	// Only a transfer checks the alignment. Later transfers report all other errors.
	_, err = unix.Pread(int(file.Fd()), sector, 0)
	if errors.Is(err, syscall.EINVAL) {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// uncachedFile reads with O_DIRECT, which neither uses nor evicts the page cache.
type uncachedFile struct {
	osFile
	sectors []byte
}

// OpenUncached implements FS. If O_DIRECT is unavailable, it evicts the file from the page cache.
func (OSFS) OpenUncached(path string) (File, error) {
	sectors, err := allocateAligned(sequentialReadSize + sectorSize)
	if err != nil {
		return nil, err
	}
	file, err := openAligned(path, os.O_RDONLY, sectors[:sectorSize])
	if errors.Is(err, syscall.EINVAL) {
		if file, err = openPath(path, os.O_RDONLY); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // A file system in memory has no device to read.
		}
	}
	result := &uncachedFile{sectors: sectors}
	if err == nil {
		result.osFile, err = newOSFile(file)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Munmap(sectors))
	}
	return result, nil
}

func (f *uncachedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		start := offset + int64(count)
		skipped := int(start % sectorSize)
		sectors := f.sectors[:min(len(f.sectors), int(alignToSector(Position(skipped+len(buffer)-count))))]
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

func (f *uncachedFile) Close() error { return errors.Join(f.osFile.Close(), unix.Munmap(f.sectors)) }
