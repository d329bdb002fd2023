package anchordirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

// moveContent starts or continues a move. It renames no directory, because either may be a mount point.
func moveContent(source, target string) error {
	movingPath := filepath.Join(target, movingFile)
	if !atomicfile.IsPresent(movingPath) {
		if err := errors.Join(ClearMoved(target), checkComplete(source)); err != nil {
			return err
		}
		if err := atomicfile.WriteDurably(movingPath, []byte(source)); err != nil {
			return err
		}
	}
	if !IsMoved(target) {
		if err := copyContent(source, target); err != nil {
			return err
		}
		if err := atomicfile.WriteDurably(filepath.Join(target, movedFile), nil); err != nil {
			return err
		}
	}
	if err := removeContent(source); err != nil {
		return err
	}
	return removeDurably(target, movingFile)
}

// checkComplete fails if source is itself the target of an interrupted move.
func checkComplete(source string) error {
	if atomicfile.IsPresent(filepath.Join(source, movingFile)) {
		return fmt.Errorf("a move to %s was interrupted; start the node once with that setting", source)
	}
	return nil
}

// copyContent replaces the content of target, which is empty or a partial copy.
func copyContent(source, target string) error {
	names, err := listContent(source)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		return fmt.Errorf("%s is empty or missing, but its copy is incomplete", source)
	}
	if err := removeContent(target); err != nil {
		return err
	}
	for _, name := range names {
		if err := filepath.WalkDir(filepath.Join(source, name), func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			relativePath, err := filepath.Rel(source, path)
			if err != nil {
				return err
			}
			return copyEntry(path, filepath.Join(target, relativePath), entry)
		}); err != nil {
			return err
		}
	}
	return nil
}

func copyEntry(source, target string, entry fs.DirEntry) error {
	if entry.IsDir() {
		return atomicfile.MakeDirectory(target, 0o700)
	}
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return atomicfile.WriteDurably(target, content)
}

func removeContent(directory string) error {
	names, err := listContent(directory)
	if err != nil || len(names) == 0 {
		return err
	}
	return removeDurably(directory, names...)
}

func removeDurably(directory string, names ...string) error {
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(directory)
}
