package storage

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
)

// HasStoreFiles reports whether directory has a manifest or a log segment.
func HasStoreFiles(directory string) (bool, error) {
	names, err := OSFS{}.ListDirectory(directory)
	return slices.ContainsFunc(names, func(name string) bool {
		_, isSegment := parseSegmentName(name)
		return isSegment || name == manifestName
	}), err
}

// VerifySnapshot checks every checksum of the store in directory, which no process may have open. It needs no
// journal and no write access, and changes no file. It passes each record to visit, replaced ones included; the
// value is valid only during the call. The error wraps ErrCorrupt if Open would salvage the store.
func VerifySnapshot(directory string, visit func(key Key, value []byte) error) error {
	files := newOverlayFS()
	defer files.close()
	locked, err := lockDirectory(files, directory)
	if err != nil {
		return err
	}
	defer locked.releaseLock() //nolint:errcheck // Nothing was written.
	thresholds := drawLimits()
	thresholds.maxVerifiedSize, locked.pool.capacity = 0, thresholds.maxOpenFileCount
	state := recovery{directory: locked, limits: thresholds, manifest: &manifest{}, journals: &journalSet{}}
	defer func() { state.manifest.closeFiles() }()
	if state.files, err = locked.listFiles(); err != nil {
		return err
	}
	if err := state.loadManifest(); err != nil {
		return err
	}
	if err := state.loadStore(); err != nil {
		return err
	}
	for _, listed := range state.manifest.segments {
		err := newSegmentReader(listed, listed.base).visitRecords(func(next record) error { return visit(next.getKey(), next.value) })
		if err != nil {
			return fmt.Errorf("%s: %w", listed.getName(), err)
		}
	}
	for _, listed := range state.manifest.runs {
		if err := verifyRun(listed.runInfo, listed.file, new(pacing.Pacer)); err != nil {
			return fmt.Errorf("%s: %w", listed.getName(), err)
		}
	}
	return nil
}
