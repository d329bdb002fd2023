package storage

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/storage/committhread"
)

// FS is the file system under a store. Implementations must be safe for concurrent use.
// Create, Rename and Remove are durable only after SyncDirectory.
type FS interface {
	// MakeDirectory durably creates directory and its parents, unless they exist.
	MakeDirectory(directory string) error
	// LockDirectory takes an exclusive lock, or fails if it is held. Closing the result releases it.
	LockDirectory(directory string) (io.Closer, error)
	// ListDirectory returns the names of the files in directory.
	ListDirectory(directory string) ([]string, error)
	SyncDirectory(directory string) error
	GetFreeBytes(directory string) (uint64, error)
	// Create opens an empty file for reading and writing, truncating any existing one.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenDirect opens an existing file for writes that need not pass the page cache. Those between
	// two syncs must be consecutive, cover whole sectors, and total at most maxDirectSize bytes.
	// None may extend the file. It first waits for the writes of an earlier process to end.
	// The result is not safe for concurrent use.
	OpenDirect(path string) (WritableFile, error)
	// OpenUncached opens an existing file for reads that return what the device has, whatever the
	// page cache has. The result is not safe for concurrent use.
	OpenUncached(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
}

// WritableFile is an open file whose writes are durable only after Sync.
type WritableFile interface {
	io.WriterAt
	io.Closer
	Sync() error
}

// File is an open file. All methods, Close included, must be safe for concurrent use.
// Truncate is durable only after Sync.
type File interface {
	io.ReaderAt
	WritableFile
	Truncate(size int64) error
	GetSize() (int64, error)
	GetTimes() (FileTimes, error)
	GetIdentity() (FileIdentity, error)
	// WaitUntilThawed blocks while the file system is frozen, and changes nothing.
	WaitUntilThawed()
	// GetID does no I/O.
	GetID() committhread.FileID
	// IsLinkedAt reports whether path refers to this file.
	IsLinkedAt(path string) (bool, error)
	// ReadCachedAt fills buffer only if that needs no wait for the disk, and reports whether it did.
	ReadCachedAt(buffer []byte, offset int64) bool
	// Prefetch may start to read size bytes from offset into the page cache.
	Prefetch(offset, size int64)
	// WriteBack may pass size written bytes from offset to the device, and wait for that. It makes nothing
	// durable. It may report a failed write in place of the next Sync.
	WriteBack(offset, size int64) error
}

// FileTimes has a file's timestamps, in nanoseconds since the Unix epoch.
type FileTimes struct {
	Modification, Change int64
}

// OSFS is the operating system's file system, and the default FS.
type OSFS struct{}

// MakeDirectory implements FS.
func (OSFS) MakeDirectory(directory string) error { return atomicfile.MakeDirectory(directory, 0o700) }

// LockDirectory implements FS with flock.
func (OSFS) LockDirectory(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file, syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", directory, err)
	}
	return fileLock{file}, nil
}

func lockFile(file *os.File, operation int) error {
	for {
		if err := syscall.Flock(int(file.Fd()), operation); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

type fileLock struct{ file *os.File }

// Close unlocks explicitly, because a child process between fork and exec shares the descriptor.
func (l fileLock) Close() error {
	return errors.Join(lockFile(l.file, syscall.LOCK_UN), l.file.Close())
}

// ListDirectory implements FS.
func (OSFS) ListDirectory(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

// SyncDirectory implements FS.
func (OSFS) SyncDirectory(directory string) error { return atomicfile.SyncDirectory(directory) }

// GetFreeBytes implements FS.
func (OSFS) GetFreeBytes(directory string) (uint64, error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(directory, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return stat.Bavail * uint64(stat.Frsize), nil
}

// Create implements FS.
func (OSFS) Create(path string) (File, error) { return openOSFile(path, os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OSFS) Open(path string) (File, error) { return openOSFile(path, 0) }

// Rename implements FS.
func (OSFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OSFS) Remove(path string) error { return os.Remove(path) }

type osFile struct {
	*os.File
	id committhread.FileID
}

// newOSFile closes file if it fails.
func newOSFile(file *os.File) (osFile, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return osFile{}, errors.Join(&fs.PathError{Op: "stat", Path: file.Name(), Err: err}, file.Close())
	}
	return osFile{file, committhread.FileID{Device: status.Dev, Inode: status.Ino}}, nil
}

func openPath(path string, flags int) (*os.File, error) {
	return fileowner.OpenFile(path, flags, 0o600)
}

func openOSFile(path string, flags int) (File, error) {
	// An access time update can make a read wait for the file system's journal.
	// Only the file's owner may turn it off.
	file, err := openPath(path, flags|os.O_RDWR|syscall.O_NOATIME)
	if errors.Is(err, syscall.EPERM) {
		file, err = openPath(path, flags|os.O_RDWR)
	}
	if err != nil {
		return nil, err
	}
	return newOSFile(file)
}

func (f osFile) GetID() committhread.FileID { return f.id }

func (f osFile) Sync() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = syscall.EINTR
	for errors.Is(syncErr, syscall.EINTR) {
		if err := connection.Control(func(fd uintptr) { syncErr = syscall.Fdatasync(int(fd)) }); err != nil {
			return err
		}
	}
	if syncErr != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: syncErr}
	}
	return nil
}

// ReadCachedAt always reports false on a file system without RWF_NOWAIT. After any other error, the
// caller's blocking read reports it.
func (f osFile) ReadCachedAt(buffer []byte, offset int64) (isFilled bool) {
	connection, err := f.SyscallConn()
	return err == nil && connection.Control(func(fd uintptr) {
		count, err := unix.Preadv2(int(fd), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
		isFilled = err == nil && count == len(buffer)
	}) == nil && isFilled
}

// WaitUntilThawed writes no byte. The next real write reports any error.
func (f osFile) WaitUntilThawed() {
	if connection, err := f.SyscallConn(); err == nil {
		_ = connection.Control(func(fd uintptr) { _, _ = unix.Pwrite(int(fd), nil, 0) })
	}
}

func (f osFile) Prefetch(offset, size int64) {
	if connection, err := f.SyscallConn(); err == nil {
		_ = connection.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, size, unix.FADV_WILLNEED) })
	}
}

func (f osFile) WriteBack(offset, size int64) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := connection.Control(func(fd uintptr) {
		err = unix.SyncFileRange(int(fd), offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}); controlErr != nil {
		return controlErr
	}
	// A sandbox or a seccomp filter may lack the call.
	if err == nil || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EINTR) {
		return nil
	}
	return &fs.PathError{Op: "sync_file_range", Path: f.Name(), Err: err}
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) GetTimes() (FileTimes, error) {
	info, err := f.Stat()
	if err != nil {
		return FileTimes{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return FileTimes{status.Mtim.Nano(), status.Ctim.Nano()}, nil
}

// GetIdentity omits an attribute that the file system lacks, or whose system call a kernel or a seccomp filter denies.
func (f osFile) GetIdentity() (identity FileIdentity, err error) {
	connection, err := f.SyscallConn()
	if err != nil {
		return identity, err
	}
	err = connection.Control(func(fd uintptr) {
		var status unix.Statx_t
		if unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) == nil && status.Mask&unix.STATX_BTIME != 0 {
			identity.BirthTime = uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
		}
		if handle, _, err := unix.NameToHandleAt(int(fd), "", unix.AT_EMPTY_PATH); err == nil {
			hash := fnv.New64a()
			hash.Write(handle.Bytes())
			identity.HandleHash, identity.HandleType = hash.Sum64(), uint64(handle.Type())
		}
	})
	return identity, err
}

func (f osFile) IsLinkedAt(path string) (bool, error) {
	linked, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	opened, err := f.Stat()
	return err == nil && os.SameFile(opened, linked), err
}
