package signinghistory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/wilhaven/qcmesh/internal/base/fileowner"
)

const (
	formatName  = "format"
	lockName    = "lock"
	pendingName = "pending"
	formatLine  = "qcmesh-signing-history/2\n"
	// versionOneFormatLine marks a history without indexes.
	versionOneFormatLine = "qcmesh-signing-history/1\n"

	directoryMode     = 0o700
	fileMode          = 0o600
	lockRetryInterval = 2 * time.Millisecond
)

var shardNames = strings.Split("0123456789abcdef", "")

func getRecordPath(directory, name string) string { return filepath.Join(directory, name[:1], name) }

// runLocked runs action while it excludes all other callers. The lock ends with its process.
func runLocked(ctx context.Context, directory string, action func() error) error {
	// NFS locks only files that are open for writing.
	lock := fileowner.NewLock(filepath.Join(directory, lockName), flock.SetFlag(os.O_RDWR|os.O_CREATE), flock.SetPermissions(fileMode))
	defer lock.Close()
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return fmt.Errorf("acquire the lock: %w", err)
	}
	return action()
}

// openDirectory checks the history in directory, or creates it.
func openDirectory(ctx context.Context, directory string) (isNew bool, err error) {
	if err := fileowner.MakeDirectories(directory, directoryMode); err != nil {
		return false, err
	}
	err = runLocked(ctx, directory, func() error {
		if _, err := os.Lstat(filepath.Join(directory, formatName)); errors.Is(err, fs.ErrNotExist) {
			isNew = true
			if err := createHistory(directory); err != nil {
				return err
			}
		}
		return checkCreatedDirectory(directory)
	})
	return isNew, err
}

// openExistingDirectory is openDirectory for a directory that must have a history.
func openExistingDirectory(ctx context.Context, directory string) (isNew bool, err error) {
	if _, err := os.Lstat(filepath.Join(directory, formatName)); errors.Is(err, fs.ErrNotExist) {
		return false, ErrMissing
	} else if err != nil {
		return false, err
	}
	return false, runLocked(ctx, directory, func() error { return checkCreatedDirectory(directory) })
}

// checkCreatedDirectory upgrades a history of version 1. It also syncs directory, whose creator may have been killed between the rename of the format file and its sync.
func checkCreatedDirectory(directory string) error {
	if content, err := os.ReadFile(filepath.Join(directory, formatName)); err == nil && string(content) == versionOneFormatLine {
		return upgradeVersionOne(directory)
	}
	if err := checkDirectory(directory); err != nil {
		return err
	}
	return syncDirectory(directory)
}

// checkDirectory checks the version, and that no shard is lost.
func checkDirectory(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, formatName))
	if err != nil {
		return markMissingAsDamaged(err)
	}
	if string(content) != formatLine {
		return fmt.Errorf("%w, or is from a later release: its file %q has %.40q, expected %q", ErrDamaged, formatName, content, formatLine)
	}
	for _, name := range shardNames {
		if _, err := os.Stat(getIndexPath(directory, name)); err != nil {
			return markMissingAsDamaged(err)
		}
	}
	return nil
}

func markMissingAsDamaged(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// createHistory creates a history of version 1. It writes the format file last, so that file implies that all directories are durable.
func createHistory(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, existing := range entries {
		if !isAllowedBeforeCreation(directory, existing.Name()) {
			return fmt.Errorf("%w, or the directory is not one: it has %q but no file %q", ErrDamaged, existing.Name(), formatName)
		}
	}
	for _, name := range shardNames {
		if err := fileowner.MakeDirectories(filepath.Join(directory, name), directoryMode); err != nil {
			return err
		}
	}
	if err := errors.Join(syncDirectory(directory), syncAncestors(directory)); err != nil {
		return err
	}
	return writeDurably(filepath.Join(directory, formatName), []byte(versionOneFormatLine))
}

// isAllowedBeforeCreation reports whether a killed createHistory or a new volume explains the entry name.
func isAllowedBeforeCreation(directory, name string) bool {
	if slices.Contains(shardNames, name) {
		records, err := os.ReadDir(filepath.Join(directory, name))
		return err == nil && len(records) == 0
	}
	return name == lockName || name == pendingName || name == "lost+found"
}

// syncAncestors syncs all ancestors, because a process that was killed may have created any of them.
func syncAncestors(directory string) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	for directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
		// Open created nothing in an ancestor that belongs to another user or to a read-only file system.
		err := syncDirectory(directory)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}

// writeDurably replaces path atomically, and syncs the file and its directory. The caller holds the lock.
// Package atomicfile does not build for Windows, and would leave a temporary file for each kill.
func writeDurably(path string, content []byte) error {
	pendingPath := filepath.Join(filepath.Dir(path), pendingName)
	// The file is not truncated, because after a crash during a rename it may be a link to a record.
	if err := os.Remove(pendingPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := fileowner.OpenFile(pendingPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameDurably(pendingPath, path)
}
