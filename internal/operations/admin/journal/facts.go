package journal

import (
	"bytes"
	"os"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
)

// getSiblingPath returns the path of the entry's file with another suffix.
func (e Entry) getSiblingPath(suffix string) string {
	return strings.TrimSuffix(e.Path, journalSuffix) + suffix
}

// IsResolved reports whether the operator has repeated the entry's facts.
func (e Entry) IsResolved() bool {
	_, err := os.Stat(e.getSiblingPath(resolvedSuffix))
	return err == nil
}

// WriteFacts saves the update of entry as a registry file, at its GetFactsPath.
func (j *Journal) WriteFacts(entry Entry) error {
	_, update, err := j.ReadEntry(entry.Path)
	if err != nil {
		return err
	}
	update.GroupCount, update.Drains, update.Revocations, update.Restores = 0, nil, nil, nil
	for index := range update.Committees {
		update.Committees[index].Restored = false
	}
	var content bytes.Buffer
	if err := registryfile.Write(&content, update); err != nil {
		return err
	}
	return atomicfile.WriteDurably(entry.getSiblingPath(factsSuffix), content.Bytes())
}

// GetFactsPath returns the path of the file that WriteFacts writes.
func (e Entry) GetFactsPath() string { return e.getSiblingPath(factsSuffix) }

// GetResolvedPath returns the path of the file with which the operator resolves the entry.
func (e Entry) GetResolvedPath() string { return e.getSiblingPath(resolvedSuffix) }
