package anchordirectory

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

// moveContent starts or continues a move. It renames no directory, because either may be a mount point.
//
// The node may have run on the source since an interrupted move, and that move may have removed a part of the
// source. So each attempt copies every file that it removes, and removes no file from the target.
func moveContent(source, target string) error {
	paths, err := listMovableContent(source, target)
	if err != nil {
		return err
	}
	if err := beginMove(source, target); err != nil {
		return err
	}
	if len(paths) == 0 && !IsMoved(target) {
		return fmt.Errorf("%s is empty or missing, but its copy is incomplete", source)
	}
	// A file may be in both already, if the directories share their received updates through a link or a mount.
	paths = slices.DeleteFunc(paths, func(path string) bool {
		return atomicfile.IsSameFile(filepath.Dir(filepath.Join(source, path)), filepath.Dir(filepath.Join(target, path)))
	})
	for _, path := range paths {
		if err := copyFile(filepath.Join(source, path), filepath.Join(target, path)); err != nil {
			return err
		}
	}
	if err := atomicfile.WriteDurably(filepath.Join(target, movedFile), nil); err != nil {
		return err
	}
	if len(paths) > 0 { // Otherwise an interrupted attempt has saved it, or source is target.
		if err := saveMovePointer(source, target); err != nil {
			return err
		}
	}
	if err := removeFiles(source, paths); err != nil {
		return err
	}
	return removeFiles(target, []string{movingFile})
}

// beginMove names source in the target's movingFile, unless that names it already.
func beginMove(source, target string) error {
	movingPath := filepath.Join(target, movingFile)
	if recorded, err := os.ReadFile(movingPath); err == nil && string(recorded) == source {
		return nil
	}
	if err := errors.Join(ClearMoved(target), checkComplete(source)); err != nil {
		return err
	}
	return atomicfile.WriteDurably(movingPath, []byte(source))
}

// checkComplete fails if source is itself the target of an interrupted move.
func checkComplete(source string) error {
	if atomicfile.IsPresent(filepath.Join(source, movingFile)) {
		return fmt.Errorf("a move to %s was interrupted; start the node once with that setting", source)
	}
	return nil
}

// copyFile keeps the content of target if that extends the content of source, which a crash can leave partial.
func copyFile(source, target string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if existing, err := os.ReadFile(target); err == nil && bytes.HasPrefix(existing, content) {
		content = existing
	}
	if err := atomicfile.MakeDirectory(filepath.Dir(target), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteDurably(target, content)
}

// removeFiles durably removes the files at paths, which are relative to directory, and then their empty parents below it.
func removeFiles(directory string, paths []string) error {
	parents := map[string]bool{}
	for _, path := range paths {
		if err := os.Remove(filepath.Join(directory, path)); err != nil {
			return err
		}
		parents[filepath.Dir(path)] = true
	}
	for parent := range parents {
		if err := atomicfile.SyncDirectory(filepath.Join(directory, parent)); err != nil {
			return err
		}
		if parent != "." {
			_ = os.Remove(filepath.Join(directory, parent)) // A directory that remains is no content.
		}
	}
	return nil
}
