package storage

import (
	"errors"
	"strings"
	"sync"
)

const (
	// allFiles takes the place of a file's name if the damage may be anywhere.
	allFiles = ""
	// corruptionMarkerName is the marker of allFiles, and the extension of all other markers.
	corruptionMarkerName = "CORRUPT"
)

// damageError is an ErrCorrupt in a known file.
type damageError struct {
	error
	fileName string
}

func (e damageError) Unwrap() error { return e.error }

// attributeDamage attaches fileName to err, which is ErrCorrupt.
func attributeDamage(fileName string, err error) error { return damageError{err, fileName} }

// getDamagedName returns the segment or run that has caused err, or else allFiles.
func getDamagedName(err error) string {
	if damage, isAttributed := errors.AsType[damageError](err); isAttributed && isLogOrIndexName(damage.fileName) {
		return damage.fileName
	}
	return allFiles
}

func isLogOrIndexName(name string) bool {
	_, isSegment := parseSegmentName(name)
	_, isRun := parseSaltedName(name, runNameFormat)
	return isSegment || isRun
}

func getMarkerName(fileName string) string {
	return strings.TrimPrefix(fileName+"."+corruptionMarkerName, ".")
}

// parseMarkerName is the inverse of getMarkerName.
func parseMarkerName(name string) (fileName string, valid bool) {
	if name == corruptionMarkerName {
		return allFiles, true
	}
	fileName, hasExtension := strings.CutSuffix(name, "."+corruptionMarkerName)
	return fileName, hasExtension && isLogOrIndexName(fileName)
}

// isDamaged reports whether a marker covers fileName.
func (l *listing) isDamaged(fileName string) bool { return l.damaged[fileName] || l.damaged[allFiles] }

// createCorruptionMarker makes the next Open salvage fileName. A marker is empty, so a crash cannot tear it.
func (d *storeDirectory) createCorruptionMarker(fileName string) error {
	file, err := d.createDurableFile(getMarkerName(fileName))
	if err != nil {
		return err
	}
	return file.Close()
}

func (r *recovery) markDamaged(fileName string) error {
	r.files.damaged[fileName] = true
	return r.directory.createCorruptionMarker(fileName)
}

// corruptionMarkers records the damage that an open store finds. It is safe for concurrent use.
type corruptionMarkers struct {
	directory     *storeDirectory
	manifestMutex *sync.Mutex
	damagedNames  sync.Map // The set of the files in which recordCorruption has seen damage.
}

// recordCorruption makes the next Open salvage if err is ErrCorrupt. It returns err.
func (m *corruptionMarkers) recordCorruption(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	fileName := getDamagedName(err)
	if _, isKnown := m.damagedNames.LoadOrStore(fileName, true); isKnown {
		return err
	}
	return errors.Join(err, m.markCorrupt(fileName))
}

// createMarkers repeats the attempts of recordCorruption, which may have failed.
func (m *corruptionMarkers) createMarkers() (err error) {
	for name := range m.damagedNames.Range {
		err = errors.Join(err, m.markCorrupt(name.(string)))
	}
	return err
}

// markCorrupt creates the marker of fileName, unless the path leads to another store by now.
func (m *corruptionMarkers) markCorrupt(fileName string) error {
	m.manifestMutex.Lock()
	defer m.manifestMutex.Unlock()
	if err := m.directory.checkManifest(); errors.Is(err, ErrFileChanged) {
		return err
	}
	return m.directory.createCorruptionMarker(fileName)
}
