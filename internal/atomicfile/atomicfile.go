// Package atomicfile writes small files so that they survive a crash.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Write replaces path atomically. The new name is durable only after SyncDirectory.
func Write(path string, content []byte, mode fs.FileMode) error {
	// By default renameio would probe, and then write to, the shared os.TempDir.
	return renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path)))
}

// SyncDirectory makes the creation and renaming of directory's entries durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
