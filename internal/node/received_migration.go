package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// migrateReceivedUpdates moves the files of earlier releases to the anchor directory, which may be on another file system.
// It removes a file only once its copy is durable, so the next start finishes an interrupted move. It also
// merges a directory that returns with a machine's image. Files that it cannot move stay readable where they are.
func migrateReceivedUpdates(node *config.Node) error {
	var failures []error
	for _, source := range node.ListEarlierReceivedUpdatesDirectories() {
		failures = append(failures, moveReceivedFiles(source, node.GetReceivedUpdatesDirectory()))
	}
	return errors.Join(failures...)
}

func moveReceivedFiles(source, target string) error {
	files, err := os.ReadDir(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, atomicfile.MakeDirectory(target, 0o700)); err != nil {
		return err
	}
	if atomicfile.IsSameFile(source, target) {
		return nil
	}
	var failures []error
	var copied []string
	for _, file := range files {
		if err := copyReceivedFile(source, target, file.Name()); err != nil {
			failures = append(failures, err)
		} else {
			copied = append(copied, filepath.Join(source, file.Name()))
		}
	}
	if err := atomicfile.SyncDirectory(target); err != nil {
		return err
	}
	for _, path := range copied {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	if len(failures) > 0 {
		return errors.Join(failures...)
	}
	return os.Remove(source)
}

// copyReceivedFile keeps the longer of two versions. A name determines its content, but a crash can leave an entry's file partial.
// It omits temporary files, and receivedCompleteFile, which describes only its own directory.
func copyReceivedFile(source, target, name string) error {
	if name == receivedCompleteFile || strings.HasPrefix(name, ".") {
		return nil
	}
	content, err := os.ReadFile(filepath.Join(source, name))
	if err != nil {
		return err
	}
	path := filepath.Join(target, name)
	if existing, err := os.ReadFile(path); err == nil && len(existing) > len(content) {
		content = existing
	}
	return atomicfile.Write(path, content, 0o600)
}
