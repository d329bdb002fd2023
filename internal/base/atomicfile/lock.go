package atomicfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockTimeout       = 30 * time.Second
	lockRetryInterval = 5 * time.Millisecond
	lockFileMode      = 0o666
)

// WithDirectoryLock runs action while it excludes other processes that call
// WithDirectoryLock for directory. It creates no file, and waits at most lockTimeout.
func WithDirectoryLock(directory string, action func() error) error {
	lock, err := acquireLock(directory, os.O_RDONLY, time.Now().Add(lockTimeout))
	// NFS reports EBADF, because it locks only files that are open for writing.
	if err != nil && !errors.Is(err, syscall.EBADF) {
		return err
	}
	defer lock.Close()
	return action()
}

// WithFileLock is WithDirectoryLock for one path, which action may create or replace.
// The lock is a hidden file beside path, which is removed afterwards.
func WithFileLock(path string, action func() error) error {
	lockPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".qclock")
	for deadline := time.Now().Add(lockTimeout); ; {
		if err := createLockFile(lockPath); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("write %s: %w", path, err)
		}
		lock, err := acquireLock(lockPath, os.O_RDWR, deadline)
		if errors.Is(err, fs.ErrPermission) {
			lock, err = acquireLock(lockPath, os.O_RDONLY, deadline)
		}
		// The holder has removed the file, or its creator has not set its mode yet.
		isTransient := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) && isWritableDirectory(filepath.Dir(path))
		if isTransient && time.Now().Before(deadline) {
			time.Sleep(lockRetryInterval)
			continue
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", path, err)
		}
		if isLinked(lock) {
			defer lock.Close()
			defer os.Remove(lockPath) //nolint:errcheck // A remaining lock file is reused.
			return action()
		}
		if err := lock.Close(); err != nil {
			return err
		}
	}
}

// createLockFile creates an empty file that every user can open, whatever the umask, because
// a process that is killed leaves it behind.
func createLockFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, lockFileMode)
	if err != nil {
		return err
	}
	_ = file.Chmod(lockFileMode) // fails on a file system without modes
	return file.Close()
}

func isWritableDirectory(directory string) bool {
	const writeAndSearch = 0o3
	return syscall.Access(directory, writeAndSearch) == nil
}

// isLinked reports false if the previous holder has removed the file that lock has open.
func isLinked(lock *flock.Flock) bool {
	opened, openedErr := lock.Stat()
	current, currentErr := os.Stat(lock.Path())
	return openedErr == nil && currentErr == nil && os.SameFile(opened, current)
}

func acquireLock(path string, openFlags int, deadline time.Time) (*flock.Flock, error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	lock := flock.New(path, flock.SetFlag(openFlags))
	_, err := lock.TryLockContext(ctx, lockRetryInterval)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("another process has held the lock of %s for %s; repeat the command once that process has ended", path, lockTimeout)
	}
	return lock, err
}
