package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const dataDirectoryName = "data"

// copies is what a directory and its descendants hold. It includes incomplete copies, which must be reported.
type copies struct {
	backupPaths, storePaths, danglingLinks []string
	// isVisited has the paths without links of the directories that were read.
	isVisited map[string]bool
}

// findCopies follows symbolic links, because a snapshot is often on another volume.
func findCopies(directory string) (*copies, error) {
	c := &copies{isVisited: map[string]bool{}}
	return c, c.addDirectory(directory)
}

func (c *copies) addDirectory(directory string) error {
	resolved, err := filepath.EvalSymlinks(directory)
	if err == nil {
		resolved, err = filepath.Abs(resolved)
	}
	if err != nil {
		return err
	}
	isStore, err := storage.HasStoreFiles(directory)
	if err != nil {
		return err
	}
	// A node's data directory without a store is a copy that has failed.
	if _, err := topology.ParseNodeID(filepath.Base(filepath.Dir(directory))); isStore || err == nil && filepath.Base(directory) == dataDirectoryName {
		c.storePaths = append(c.storePaths, directory)
		return nil
	}
	if c.isVisited[resolved] {
		return nil
	}
	c.isVisited[resolved] = true
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	if hasBackupFile(entries) {
		c.backupPaths = append(c.backupPaths, directory)
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() || entry.Name() == "lost+found" {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		switch info, err := os.Stat(path); {
		case errors.Is(err, fs.ErrNotExist):
			c.danglingLinks = append(c.danglingLinks, path)
		case err != nil:
			return err
		case info.IsDir():
			if err := c.addDirectory(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasBackupFile ignores the address book of a node's directory or of an admin directory.
func hasBackupFile(entries []fs.DirEntry) bool {
	hasFile := func(name string) bool {
		return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == name })
	}
	return hasFile(manifestName) || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return isLogName(entry.Name()) }) ||
		hasFile(config.AddressBookFile) && !hasFile(config.SettingsFile)
}
