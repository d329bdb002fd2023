// Package anchor has a node's references for detecting a rollback, other than its journal: the
// Hypervisor's signals, the PauseDetector, the CommitCounter, and the anchor file of earlier releases.
//
// That file has two copies of one record. Integers are little-endian.
//
//	"qcmeshan" | version (4) | node (4) | genesis hash (32) | incarnation (8) | position (8) | CRC-32C (4)
//
// The name of an empty file beside it, a marker, repeats the incarnation and the position.
package anchor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	magic         = "qcmeshan"
	legacyVersion = 1
	// retiredVersion has no progress. Earlier releases refuse it.
	retiredVersion = 2

	versionOffset     = 8
	nodeOffset        = 12
	genesisOffset     = 16
	incarnationOffset = 48
	positionOffset    = 56
	checksumOffset    = 64
	recordSize        = 68
	copyCount         = 2
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// LegacyFile is the content of the anchor file of an earlier release.
type LegacyFile struct {
	// Values has the progress in the file and in its markers.
	Values []wire.Progress
	// IsRetired means that the node has completed a recovery since the upgrade, so a store of an earlier release is stale.
	IsRetired bool

	path  string
	owner host.Identity
	// isValid means that the file has a record of legacyVersion.
	isValid bool
	// companionPaths are the markers and the list of earlier values.
	companionPaths []string
}

// ReadLegacyFile reads the anchor file of owner at path. A missing or damaged file has only its markers.
// It fails for the file of another node or mesh.
func ReadLegacyFile(path string, owner host.Identity) (*LegacyFile, error) {
	f := &LegacyFile{path: path, owner: owner}
	content, err := readPrefix(path, copyCount*recordSize)
	if err == nil {
		err = f.decodeContent(content)
	}
	if err == nil {
		err = f.readMarkers()
	}
	if err != nil {
		return nil, fmt.Errorf("anchor %s: %w", path, err)
	}
	return f, nil
}

func readPrefix(path string, maxSize int64) (content []byte, err error) {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		content, err = io.ReadAll(io.LimitReader(file, maxSize))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (f *LegacyFile) decodeContent(content []byte) error {
	var highest wire.Progress
	for ; len(content) >= recordSize; content = content[recordSize:] {
		if string(content[:versionOffset]) != magic || byteOrder.Uint32(content[checksumOffset:]) != crc32.Checksum(content[:checksumOffset], checksumTable) {
			continue
		}
		version := byteOrder.Uint32(content[versionOffset:])
		if version != legacyVersion && version != retiredVersion {
			return fmt.Errorf("it has format version %d, this release reads versions %d and %d", version, legacyVersion, retiredVersion)
		}
		actual := host.Identity{GenesisHash: [32]byte(content[genesisOffset:]), Node: topology.NodeID(byteOrder.Uint32(content[nodeOffset:]))}
		if err := actual.CheckOwner(f.owner); err != nil {
			return fmt.Errorf("it %w; move it back to its owner or aside, and leave the data directory as it is", err)
		}
		f.isValid, f.IsRetired = f.isValid || version == legacyVersion, f.IsRetired || version == retiredVersion
		highest = highest.Join(wire.Progress{
			Incarnation: quorum.Incarnation(byteOrder.Uint64(content[incarnationOffset:])),
			Position:    storage.Position(byteOrder.Uint64(content[positionOffset:])),
		})
	}
	if highest.Incarnation != 0 {
		f.Values = append(f.Values, highest)
	}
	return nil
}

func (f *LegacyFile) readMarkers() error {
	directory, prefix := filepath.Split(fmt.Sprintf("%s.%x-%d.", f.path, f.owner.GenesisHash[:4], f.owner.Node))
	entries, err := os.ReadDir(filepath.Clean(directory))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EACCES) { // Earlier releases worked without markers there.
		return nil
	}
	for _, entry := range entries {
		suffix, isCompanion := strings.CutPrefix(entry.Name(), prefix)
		var value wire.Progress
		if _, err := fmt.Sscanf(suffix, "%d-%d", &value.Incarnation, &value.Position); isCompanion && err == nil {
			f.Values = append(f.Values, value)
		} else if !isCompanion || suffix != "earlier-v1" {
			continue
		}
		f.companionPaths = append(f.companionPaths, directory+entry.Name())
	}
	return err
}

// Retire durably overwrites the file with retiredVersion, and deletes its markers. It does nothing if
// the node had neither.
func (f *LegacyFile) Retire() error {
	if !f.isValid && len(f.companionPaths) == 0 {
		return nil
	}
	// The directory may be read-only, so the file is not replaced.
	file, err := fileowner.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Repeat(encodeRecord(retiredVersion, f.owner, wire.Progress{}), copyCount))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	for _, path := range f.companionPaths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	f.isValid, f.companionPaths = false, nil
	return atomicfile.SyncDirectory(filepath.Dir(f.path))
}

func encodeRecord(version uint32, owner host.Identity, progress wire.Progress) []byte {
	record := make([]byte, recordSize)
	copy(record, magic)
	byteOrder.PutUint32(record[versionOffset:], version)
	byteOrder.PutUint32(record[nodeOffset:], uint32(owner.Node))
	copy(record[genesisOffset:], owner.GenesisHash[:])
	byteOrder.PutUint64(record[incarnationOffset:], uint64(progress.Incarnation))
	byteOrder.PutUint64(record[positionOffset:], uint64(progress.Position))
	byteOrder.PutUint32(record[checksumOffset:], crc32.Checksum(record[:checksumOffset], checksumTable))
	return record
}
