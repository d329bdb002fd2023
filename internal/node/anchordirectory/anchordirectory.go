// Package anchordirectory creates a node's anchor directory, and moves its content when the
// anchorDirectory setting changes. That content has the only copy of the newest commits.
//
// A move has five durable steps, and the next start finishes an interrupted one:
//
//  1. Write the file "moving", which names the source, to the target.
//  2. Copy the content.
//  3. Write the file "moved".
//  4. Empty the source. An old journal there would match an old backup of data/.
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
)

const (
	movingFile = "moving"
	movedFile  = "moved"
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
	return removeDurably(directory, movedFile)
}

// findSource returns the directory whose content belongs in the node's anchor directory, or "".
func findSource(node *config.Node) (string, error) {
	target := node.GetAnchorDirectory()
	if source, err := os.ReadFile(filepath.Join(target, movingFile)); !errors.Is(err, fs.ErrNotExist) {
		return string(source), err
	}
	if names, err := listContent(target); err != nil || len(names) > 0 {
		return "", err
	}
	for _, source := range listPreviousDirectories(node) {
		names, err := listContent(source)
		if err != nil {
			return "", fmt.Errorf("read the previous anchor directory: %w", err)
		}
		if len(names) > 0 {
			return filepath.Abs(source)
		}
	}
	return "", nil
}

// listContent returns the names in directory that a move copies. A missing directory has none.
// A name that starts with a dot is left from an interrupted atomic write.
func listContent(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasPrefix(name, ".") && !slices.Contains([]string{movingFile, movedFile, "lost+found"}, name) {
			names = append(names, name)
		}
	}
	return names, err
}
