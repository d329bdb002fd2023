package anchor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// markerInterval limits the renames, and bounds the rollback that a marker can miss.
const markerInterval = 100 * time.Millisecond

// markerSuffixFormat has an incarnation and a position.
const markerSuffixFormat = "%d-%d"

// marker is an empty file whose name has the anchor's progress. A tool that writes an older copy of the
// directory over the anchor has no file of that name, and so leaves it in place. It is not synced, so it can only lag.
type marker struct {
	isLoaded, hasFailed bool
	// path is empty while no marker exists.
	path       string
	progress   wire.Progress
	nextRename time.Time
}

func (f *File) getMarkerPrefix() string {
	return fmt.Sprintf("%s.%x-%d.", f.path, f.owner.GenesisHash[:4], f.owner.Node)
}

// loadMarkers raises highest to the markers, and deletes all but the highest. If the anchor was deleted, it deletes all.
func (f *File) loadMarkers(hasAnchor bool) {
	f.marker.isLoaded = true
	directory, prefix := filepath.Split(f.getMarkerPrefix())
	entries, err := os.ReadDir(filepath.Clean(directory))
	for _, entry := range entries {
		suffix, isMarker := strings.CutPrefix(entry.Name(), prefix)
		var progress wire.Progress
		if _, err := fmt.Sscanf(suffix, markerSuffixFormat, &progress.Incarnation, &progress.Position); !isMarker || err != nil {
			continue
		}
		obsoletePath := directory + entry.Name()
		if hasAnchor && f.marker.progress.IsBefore(progress) {
			obsoletePath, f.marker.path, f.marker.progress = f.marker.path, obsoletePath, progress
		}
		if obsoletePath != "" {
			err = errors.Join(err, os.Remove(obsoletePath))
		}
	}
	f.highest = f.highest.Join(f.marker.progress)
	f.logMarkerError(err)
}

// raiseMarker renames the marker for a new incarnation at once, and otherwise once per markerInterval.
func (f *File) raiseMarker() {
	m, now := &f.marker, time.Now()
	if !m.progress.IsBefore(f.highest) || m.progress.Incarnation == f.highest.Incarnation && now.Before(m.nextRename) {
		return
	}
	path := f.getMarkerPrefix() + fmt.Sprintf(markerSuffixFormat, f.highest.Incarnation, f.highest.Position)
	err := os.Rename(m.path, path)
	if errors.Is(err, os.ErrNotExist) {
		err = os.WriteFile(path, nil, 0o600)
	}
	if err == nil {
		m.path = path
	}
	m.progress, m.nextRename = f.highest, now.Add(markerInterval)
	f.logMarkerError(err)
}

// logMarkerError logs only the first error. The anchor works without its marker, as in a directory that is read-only or full.
func (f *File) logMarkerError(err error) {
	if err != nil && !f.marker.hasFailed {
		f.marker.hasFailed = true
		f.logger.Warn("cannot keep the anchor's marker, so an overwritten anchor can hide a rollback", "path", f.path, "error", err)
	}
}
