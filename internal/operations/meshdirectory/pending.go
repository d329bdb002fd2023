package meshdirectory

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// pendingFiles are the files of an admin directory by which a command finishes or supersedes an interrupted one.
type pendingFiles struct{ directory string }

func (m *Mesh) getPendingFiles() pendingFiles { return pendingFiles{GetAdminDirectory(m.Directory)} }

func (p pendingFiles) getVersionPath() string {
	return filepath.Join(p.directory, pendingVersionFile)
}

func (p pendingFiles) getAdditionPath() string {
	return filepath.Join(p.directory, pendingAdditionFile)
}

// readAddition returns the zero addition if none was interrupted.
func (p pendingFiles) readAddition() (pending addition, err error) {
	path := p.getAdditionPath()
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return pending, nil
	} else if err != nil {
		return pending, err
	}
	if json.Unmarshal(content, &pending) != nil || pending.FormatVersion != additionFormatVersion || pending.FirstNode < 1 {
		return pending, fmt.Errorf("%s is damaged or not in format version %d; delete it, and check `qcmesh topology`", path, additionFormatVersion)
	}
	return pending, nil
}

func (p pendingFiles) removeAddition() error {
	if err := os.Remove(p.getAdditionPath()); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(p.directory)
}

// getGenerationPath names the file that holds a replacement's key generation until the address book has it.
func (p pendingFiles) getGenerationPath(id topology.NodeID) string {
	return filepath.Join(p.directory, id.String()+"-key-generation.pending")
}

// getUnlistedGenerationPath names the file with the highest key generation of any node ID that the address book may lack.
func (p pendingFiles) getUnlistedGenerationPath() string {
	return filepath.Join(p.directory, "unlisted-key-generation")
}

func (p pendingFiles) recordUnlistedGeneration(generation topology.KeyGeneration) error {
	if generation <= readGeneration(p.getUnlistedGenerationPath()) {
		return nil
	}
	return writeGeneration(p.getUnlistedGenerationPath(), generation)
}

func writeGeneration(path string, generation topology.KeyGeneration) error {
	return atomicfile.WriteDurably(path, fmt.Append(nil, uint64(generation)))
}

// readGeneration returns 0 if the file at path is missing or damaged.
func readGeneration(path string) topology.KeyGeneration {
	content, _ := os.ReadFile(path)
	generation, err := strconv.ParseUint(string(content), 10, 32)
	if err != nil {
		return 0
	}
	return topology.KeyGeneration(generation)
}

func (p pendingFiles) getNextKeyPath() string {
	return filepath.Join(p.directory, nextAuthorityKeyFile)
}

func (p pendingFiles) adoptNextKey() error {
	return errors.Join(os.Rename(p.getNextKeyPath(), filepath.Join(p.directory, authorityKeyFile)), atomicfile.SyncDirectory(p.directory))
}

// getDiscardedGroupPath names the empty file which records that a rotation has yet to retire group.
func (p pendingFiles) getDiscardedGroupPath(group topology.GroupID) string {
	return filepath.Join(p.directory, fmt.Sprintf("group-%d.discarded", group))
}

// recordDiscardedGroups must precede the address book that makes groups the admin directory's own.
func (p pendingFiles) recordDiscardedGroups(groups []topology.GroupID) error {
	for _, group := range groups {
		if err := atomicfile.WriteDurably(p.getDiscardedGroupPath(group), nil); err != nil {
			return err
		}
	}
	return nil
}
