package meshdirectory

import (
	"fmt"
	"os"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

// moveAside renames directory, if it exists, to an unused name that has suffix.
func moveAside(directory, suffix string) error {
	if !atomicfile.IsPresent(directory) {
		return nil
	}
	target := directory + "." + suffix
	for attempt := 2; atomicfile.IsPresent(target); attempt++ {
		target = fmt.Sprintf("%s.%s.%d", directory, suffix, attempt)
	}
	return os.Rename(directory, target)
}

// ReplaceDirectory makes target a copy of source. On a stopped node's data
// directory, it takes a backup or rolls the disk back to one.
func ReplaceDirectory(target, source string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	return os.CopyFS(target, os.DirFS(source))
}
