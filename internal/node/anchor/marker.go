package anchor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// markerSuffixFormat has an incarnation and a position.
const markerSuffixFormat = "%d-%d"

// marker is an empty file whose name has the anchor's progress. A tool that writes an older copy of the
// directory over the anchor has no file of that name, and so leaves it in place.
type marker struct {
	isLoaded, hasFailed bool
	// path is empty while no marker exists.
	path     string
	progress wire.Progress
	// loaded has the values of the markers that this process has found or retained, and lowerPaths the files of all but the highest.
	loaded     []wire.Progress
	lowerPaths []string
}

func (f *File) getMarkerPrefix() string {
	return fmt.Sprintf("%s.%x-%d.", f.path, f.owner.GenesisHash[:4], f.owner.Node)
}

func (f *File) getMarkerPath(progress wire.Progress) string {
	return f.getMarkerPrefix() + fmt.Sprintf(markerSuffixFormat, progress.Incarnation, progress.Position)
}

func parseProgress(text string) (progress wire.Progress, isValid bool) {
	_, err := fmt.Sscanf(text, markerSuffixFormat, &progress.Incarnation, &progress.Position)
	return progress, err == nil
}

// loadMarkers raises highest to the markers. A booted backup may have brought the highest
// one, so the others, and stored, the value in the anchor, stay until the disk covers them.
func (f *File) loadMarkers(stored wire.Progress) {
	m := &f.marker
	m.isLoaded = true
	directory, prefix := filepath.Split(f.getMarkerPrefix())
	entries, err := os.ReadDir(filepath.Clean(directory))
	f.logMarkerError(err)
	for _, entry := range entries {
		suffix, isMarker := strings.CutPrefix(entry.Name(), prefix)
		progress, isValid := parseProgress(suffix)
		if !isMarker || !isValid {
			continue
		}
		lowerPath := directory + entry.Name()
		if m.progress.IsBefore(progress) {
			lowerPath, m.path, m.progress = m.path, lowerPath, progress
		}
		if lowerPath != "" {
			m.lowerPaths = append(m.lowerPaths, lowerPath)
		}
		m.loaded = append(m.loaded, progress)
	}
	f.highest = f.highest.Join(m.progress)
	f.retainDisplacedValue(stored, f.highest)
}

// retainDisplacedValue gives value a marker of its own if successor, which this process has not
// written, has a later incarnation. Only the disk can tell whether successor continues value.
func (f *File) retainDisplacedValue(value, successor wire.Progress) {
	m, path := &f.marker, f.getMarkerPath(value)
	if value.Incarnation == 0 || value.Incarnation >= successor.Incarnation || slices.Contains(m.lowerPaths, path) {
		return
	}
	if m.path == path {
		m.path = ""
	}
	m.lowerPaths, m.loaded = append(m.lowerPaths, path), append(m.loaded, value)
	f.logMarkerError(errors.Join(os.WriteFile(path, nil, 0o600), syncDirectory(filepath.Dir(path))))
}

func (f *File) deleteLowerMarkers() {
	for _, path := range f.marker.lowerPaths {
		f.logMarkerError(os.Remove(path))
	}
	f.marker.lowerPaths, f.marker.loaded = nil, nil
}

// ListMarkers returns the values of the markers that Open has found or retained, until a Write raises the anchor.
func (f *File) ListMarkers() []wire.Progress {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.marker.loaded
}

// raiseMarker durably renames the marker to highest. It runs before Write returns, so no acknowledgement is ahead of the marker.
// It also repeats a failed rename, and replaces a deleted marker.
func (f *File) raiseMarker() {
	m := &f.marker
	if !m.progress.IsBefore(f.highest) && !m.isDeleted() {
		return
	}
	path := f.getMarkerPath(f.highest)
	err := os.Rename(m.path, path)
	if errors.Is(err, os.ErrNotExist) {
		err = os.WriteFile(path, nil, 0o600)
	}
	if err == nil {
		m.path, err = path, syncDirectory(filepath.Dir(path))
	}
	if err == nil {
		m.progress = f.highest
	}
	f.logMarkerError(err)
}

func (m *marker) isDeleted() bool {
	_, err := os.Lstat(m.path)
	return m.path != "" && errors.Is(err, os.ErrNotExist)
}

// logMarkerError logs only the first error. The anchor works without its marker, as in a directory that is read-only or full.
func (f *File) logMarkerError(err error) {
	if err != nil && !f.marker.hasFailed {
		f.marker.hasFailed = true
		f.logger.Warn("cannot keep the anchor's marker, so an overwritten anchor can hide a rollback", "path", f.path, "error", err)
	}
}
