package node

import (
	"crypto/sha256"
	"fmt"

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
