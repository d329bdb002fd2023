// Package outputfile writes to paths that users name. A mistyped path must not
// destroy a key or a store, so only an earlier output of the same kind is replaced.
package outputfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

// Format is a kind of output file.
type Format struct {
	// Name completes the sentence "The file is not ...".
	Name string
	// Recognize returns nil if the non-empty file at path has this format.
	Recognize func(path string) error
}

// isStream reports whether path is a device, a pipe or an open descriptor.
func isStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.IsDir() && !info.Mode().IsRegular() ||
		slices.Contains([]string{"/dev/stdout", "/dev/stderr"}, path) ||
		slices.Contains([]string{"/dev/fd", "/proc/self/fd"}, filepath.Dir(path))
}

// HasContent reports whether Write would replace a non-empty file.
func HasContent(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !isStream(path) && (info.IsDir() || info.Size() > 0)
}

// Check returns the error that Write would return before it writes any content.
func (f Format) Check(path string) error {
	if isStream(path) {
		return nil
	}
	file, _, err := f.createPendingFile(path)
	if err != nil {
		return err
	}
	return file.Cleanup()
}

// Write atomically and durably replaces path with what write produces. It fails
// if path is a non-empty file of another format. It appends to a stream.
func (f Format) Write(path string, write func(io.Writer) error) error {
	if isStream(path) {
		stream, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(stream), stream.Close())
	}
	file, directory, err := f.createPendingFile(path)
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It removes only the temporary name.
	if err := write(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}

func (f Format) createPendingFile(path string) (file *renameio.PendingFile, directory string, err error) {
	if HasContent(path) {
		if err := f.Recognize(path); err != nil {
			return nil, "", fmt.Errorf("refusing to overwrite %s, which is not %s; choose another output path, or move the file: %w", path, f.Name, err)
		}
	}
	// A rename would replace a symbolic link instead of its target.
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		target = path
	} else if err != nil {
		return nil, "", err
	}
	directory = filepath.Dir(target)
	file, err = renameio.NewPendingFile(target, renameio.WithTempDir(directory), renameio.WithPermissions(0o644), renameio.WithExistingPermissions())
	if err != nil {
		return nil, "", fmt.Errorf("write %s: %w", path, err)
	}
	return file, directory, nil
}

// WithLock runs update, which reads path and then writes it, while no other
// process does the same. Otherwise one of two concurrent changes would be lost.
func WithLock(path string, update func() error) error {
	if isStream(path) {
		return update()
	}
	return atomicfile.WithDirectoryLock(filepath.Dir(path), update)
}
