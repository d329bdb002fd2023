// Package anchordirectory creates a node's anchor directory, and moves its content when the
// anchorDirectory setting changes. That content has the only copy of the newest commits.
//
// A move has five durable steps, and the next start repeats an interrupted one:
//
//  1. Write the file "moving", which names the source, to the target.
//  2. Copy the content.
//  3. Write the file "moved" to the target, and "moved-to", which names the target, to the source.
//     A machine that returns to an image has the old setting, and a restore then follows that file.
//  4. Remove the copied files from the source. An old journal there would match an old backup of data/.
//  5. Remove "moving".
//
// Nothing vouches for the time that the content spent in the source, so "moved" stays until the
// node has completed a recovery.
package anchordirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	movingFile  = "moving"
	movedFile   = "moved"
	movedToFile = "moved-to"
)

// Prepare makes node.GetAnchorDirectory() usable. No other process of the node may run.
func Prepare(node *config.Node) error {
	target := node.GetAnchorDirectory()
	if err := atomicfile.MakeDirectory(target, 0o700); err != nil {
		return fmt.Errorf("create the anchor directory; check anchorDirectory in config.json, and that the node can write there: %w", err)
	}
	source, err := findSource(node)
	if err != nil || source == "" {
		return err
	}
	if err := moveContent(source, target); err != nil {
		return fmt.Errorf("anchorDirectory has changed, so move the content of %s to %s; the node must be able to write to both: %w", source, target, err)
	}
	return nil
}

// IsMoved reports whether Prepare has moved the content of directory since the last ClearMoved.
func IsMoved(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, movedFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// ClearMoved durably records that the node has completed a recovery with its journal in directory.
func ClearMoved(directory string) error {
	if !IsMoved(directory) {
		return nil
	}
	return removeFiles(directory, []string{movedFile})
}

// findSource returns the directory whose content belongs in the node's anchor directory, or "".
func findSource(node *config.Node) (string, error) {
	target := node.GetAnchorDirectory()
	recorded, err := os.ReadFile(filepath.Join(target, movingFile))
	candidates := listLastDirectory(node) // It differs from the recorded source if the node has moved elsewhere since.
	if errors.Is(err, fs.ErrNotExist) {
		if names, err := listFiles(target, "."); err != nil || slices.ContainsFunc(names, isJournal) {
			return "", err
		}
		candidates = append(candidates, getAnchorDirectory(node, ""))
	} else if err != nil {
		return "", err
	}
	for _, source := range candidates {
		paths, err := listMovableContent(source, target)
		if err != nil {
			return "", fmt.Errorf("read the previous anchor directory: %w", err)
		}
		if len(paths) > 0 {
			return filepath.Abs(source)
		}
	}
	return string(recorded), nil
}

// listContent returns the relative paths of the journals, address books and received updates in directory.
// Other files stay where they are. A name that starts with a dot is left from an interrupted atomic write.
func listContent(directory string) ([]string, error) {
	names, err := listFiles(directory, ".")
	names = slices.DeleteFunc(names, func(name string) bool { return !isJournal(name) && !config.IsAddressBookFile(name) })
	updates, updateErr := listFiles(directory, config.ReceivedUpdatesDirectory)
	return slices.Concat(names, updates), errors.Join(err, updateErr)
}

func isJournal(path string) bool { return filepath.Ext(path) == storage.JournalExtension }

// listFiles returns paths that are relative to directory. A missing subdirectory has none.
func listFiles(directory, subdirectory string) (paths []string, err error) {
	entries, err := os.ReadDir(filepath.Join(directory, subdirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			paths = append(paths, filepath.Join(subdirectory, entry.Name()))
		}
	}
	return paths, err
}

// listMovableContent returns nothing if a link or a mount makes source the same directory as target.
func listMovableContent(source, target string) ([]string, error) {
	if atomicfile.IsSameFile(source, target) {
		return nil, nil
	}
	return listContent(source)
}
