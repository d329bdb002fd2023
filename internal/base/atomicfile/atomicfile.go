// Package atomicfile writes small files so that they survive a crash.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/wilhaven/qcmesh/internal/base/fileowner"
)

// Write replaces path atomically. The new name is durable only after SyncDirectory.
func Write(path string, content []byte, mode fs.FileMode) error {
	file, err := NewPendingFile(path, mode)
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It removes only the temporary name.
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// NewPendingFile returns a temporary file that can replace path. It has the mode and
// the owner of the file at path, if there is one.
func NewPendingFile(path string, mode fs.FileMode) (*renameio.PendingFile, error) {
	// By default renameio would probe, and then write to, the shared os.TempDir.
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return nil, fmt.Errorf("write %s: %w", path, err)
	}
	fileowner.Inherit(file.File, path)
	return file, nil
}

// MakeDirectory durably creates directory and its parents, unless they exist.
func MakeDirectory(directory string, mode fs.FileMode) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := MakeDirectory(parent, mode); err != nil {
		return err
	}
	if err := fileowner.MakeDirectories(directory, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the creation and renaming of directory's entries durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// WriteDurably is Write for a private file, followed by a sync of its directory.
func WriteDurably(path string, content []byte) error {
	if err := Write(path, content, 0o600); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// IsPresent reports whether path exists. A dangling symbolic link exists.
func IsPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// IsSameFile reports whether both paths lead to one existing file or directory.
func IsSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
