package eventloop

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// An obsolete store moves to a subdirectory of the data directory, which may be a
// mount point and so cannot be renamed itself. The subdirectory has a fixed name
// until all files are in it. A start after a crash finishes the move, because a
// partial store would be salvaged without the log that shows it to be obsolete.
const (
	pendingSetAsideName = "set-aside.tmp"
	setAsideTimeLayout  = "set-aside-20060102T150405.000Z"
)

// beginSetAside makes the next finishSetAside move the store in dataDirectory.
func beginSetAside(fileSystem storage.FS, dataDirectory string) error {
	return fileSystem.MakeDirectory(filepath.Join(dataDirectory, pendingSetAsideName))
}

// finishSetAside returns the directory to which it has moved the store, or "" if
// no move was begun. The store must be closed.
func finishSetAside(fileSystem storage.FS, dataDirectory string, now time.Time) (string, error) {
	pendingDirectory := filepath.Join(dataDirectory, pendingSetAsideName)
	if _, err := os.Stat(pendingDirectory); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	lock, err := fileSystem.LockDirectory(dataDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := moveFiles(fileSystem, dataDirectory, pendingDirectory); err != nil {
		return "", fmt.Errorf("set the obsolete store in %s aside: %w", dataDirectory, err)
	}
	finalDirectory := filepath.Join(dataDirectory, now.UTC().Format(setAsideTimeLayout))
	if err := fileSystem.Rename(pendingDirectory, finalDirectory); err != nil {
		return "", err
	}
	return finalDirectory, fileSystem.SyncDirectory(dataDirectory)
}

// moveFiles durably moves every entry of source that is not a directory.
func moveFiles(fileSystem storage.FS, source, destination string) error {
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.IsDir() {
			continue
		}
		if err := fileSystem.Rename(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(fileSystem.SyncDirectory(destination), fileSystem.SyncDirectory(source))
}
