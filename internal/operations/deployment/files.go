package deployment

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func writeDurably(path string, content []byte) error {
	if err := atomicfile.Write(path, content, 0o600); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

// moveAside renames directory, if it exists, to an unused name that has suffix.
func moveAside(directory, suffix string) error {
	if !isPresent(directory) {
		return nil
	}
	target := directory + "." + suffix
	for attempt := 2; isPresent(target); attempt++ {
		target = fmt.Sprintf("%s.%s.%d", directory, suffix, attempt)
	}
	return os.Rename(directory, target)
}
