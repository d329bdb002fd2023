package node

import (
	"crypto/sha256"
	"fmt"
	"syscall"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// receivedArchive implements host.Archive in received-updates/.
type receivedArchive struct{ config *config.Node }

func (a receivedArchive) SaveEntry(entry *registry.Entry) error {
	for _, signed := range entry.Updates {
		if err := saveReceivedFile(a.config, formatUpdateName(signed), signed); err != nil {
			return err
		}
	}
	if len(entry.Evidence) == 0 {
		return nil
	}
	content := codec.Append(nil, &registry.Entry{Evidence: entry.Evidence})
	return saveReceivedFile(a.config, fmt.Sprintf("%x%s", sha256.Sum256(content), receivedProofsSuffix), content)
}

// describeArchiveSpace says so if the volume of directory has no room for the largest update, before a write fails.
// It returns "" for a file system that reports no size.
func describeArchiveSpace(directory string) string {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(directory, &stat); err != nil {
		return fmt.Sprintf("statfs %s: %v", directory, err)
	}
	if freeBytes := stat.Bavail * uint64(stat.Frsize); stat.Blocks > 0 && freeBytes < registry.MaxUpdateBytes {
		return fmt.Sprintf("%s has %d bytes free, expected at least %d", directory, freeBytes, registry.MaxUpdateBytes)
	}
	return ""
}
