// Package anchordirectory creates a node's anchor directory, and moves its content when the
// anchorDirectory setting changes. That content has the only copy of the newest commits.
//
// A move has five durable steps, and the next start repeats an interrupted one:
//
//  1. Write the file "moving", which names the source, to the target.
//  2. Copy the content.
//  3. Write the file "moved".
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
	return removeFiles(directory, []string{movedFile})
}

// findSource returns the directory whose content belongs in the node's anchor directory, or "".
func findSource(node *config.Node) (string, error) {
	target := node.GetAnchorDirectory()
	recorded, err := os.ReadFile(filepath.Join(target, movingFile))
	candidates := listLastDirectory(node) // It differs from the recorded source if the node has moved elsewhere since.
	if errors.Is(err, fs.ErrNotExist) {
		if paths, err := listContent(target); err != nil || len(paths) > 0 {
			return "", err
		}
		candidates = append(candidates, getAnchorDirectory(node, ""))
	} else if err != nil {
		return "", err
	}
	for _, source := range candidates {
		paths, err := listContent(source, target)
		if err != nil {
			return "", fmt.Errorf("read the previous anchor directory: %w", err)
		}
		if len(paths) > 0 {
			return filepath.Abs(source)
		}
	}
	return string(recorded), nil
}

// listContent returns the relative paths of the files that a move copies from directory. A missing directory has none.
// It omits the files of excludedDirectories, and names that start with a dot, which an interrupted atomic write leaves.
func listContent(directory string, excludedDirectories ...string) (paths []string, err error) {
	if slices.ContainsFunc(excludedDirectories, func(excluded string) bool { return atomicfile.IsSameFile(directory, excluded) }) {
		return nil, nil
	}
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case strings.HasPrefix(name, ".") || slices.Contains([]string{movingFile, movedFile, "lost+found"}, name):
		case entry.IsDir():
			children, err := listContent(filepath.Join(directory, name), excludedDirectories...)
			if err != nil {
				return nil, err
			}
			for _, child := range children {
				paths = append(paths, filepath.Join(name, child))
			}
		default:
			paths = append(paths, name)
		}
	}
	return paths, err
}
