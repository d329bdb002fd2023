package atomicfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/wilhaven/qcmesh/internal/base/fileowner"
)

// Create is Write for a file that must not exist: otherwise its error wraps
// fs.ErrExist. A crash never leaves a partial file at path.
func Create(path string, content []byte, mode fs.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(mode))
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer file.Cleanup() //nolint:errcheck // It removes only the temporary name.
	fileowner.InheritFromDirectory(file.File)
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if os.Link(file.Name(), path) == nil {
		return nil
	}
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: syscall.EEXIST}
	}
	// The file system has no hard links, as on a FAT-formatted USB drive.
	return file.CloseAtomicallyReplace()
}
