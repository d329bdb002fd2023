// Package outputfile writes to paths that users name. A mistyped path must not
// destroy a key or a store, so only an earlier output of the same kind is replaced.
package outputfile

import (
	"cmp"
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

// StandardOutput is the path that selects standard output, where a command permits that. It never names a file.
const StandardOutput = "-"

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
	return err == nil && path != StandardOutput && !isStream(path) && (info.IsDir() || info.Size() > 0)
}

// Check returns the error that Write would return before it writes any content.
func (f Format) Check(path string) error {
	if isStream(path) {
		return nil
	}
	target, err := resolveTarget(path)
	if err != nil {
		return err
	}
	file, err := f.createPendingFile(path, target)
	if err != nil {
		return err
	}
	return file.Cleanup()
}

// Write atomically and durably replaces path with what write produces. It fails
// if path is a non-empty file of another format. It appends to a stream.
// No other process replaces the file meanwhile, so write may read and extend its content.
func (f Format) Write(path string, write func(io.Writer) error) error {
	if isStream(path) {
		stream, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(stream), stream.Close())
	}
	target, err := resolveTarget(path)
	if err != nil {
		return err
	}
	return atomicfile.WithFileLock(target, func() error {
		file, err := f.createPendingFile(path, target)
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
		return atomicfile.SyncDirectory(filepath.Dir(target))
	})
}

func (f Format) createPendingFile(path, target string) (*renameio.PendingFile, error) {
	if HasContent(path) {
		if err := f.Recognize(path); err != nil {
			return nil, fmt.Errorf("refusing to overwrite %s, which is not %s; choose another output path, or move the file: %w", path, f.Name, err)
		}
	}
	return atomicfile.NewPendingFile(target, 0o644)
}

// resolveTarget follows symbolic links, also dangling ones, because a rename would replace the link itself.
func resolveTarget(path string) (string, error) {
	if path == StandardOutput {
		return "", fmt.Errorf("the output path is %q, expected the path of a file", path)
	}
	if target, err := filepath.EvalSymlinks(path); !errors.Is(err, fs.ErrNotExist) {
		return target, err
	}
	directory, name := filepath.Split(path)
	if link, err := os.Readlink(path); err == nil {
		if !filepath.IsAbs(link) {
			link = cmp.Or(directory, "./") + link
		}
		return resolveTarget(link)
	}
	directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
	if err != nil {
		return "", fmt.Errorf("write %s: %w", path, err)
	}
	return filepath.Join(directory, name), nil
}
