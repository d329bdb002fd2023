package storage

import (
	"errors"
	"strings"
)

const (
	// unknownFileName stands for damage to the journal or the log after the checkpoint. It also
	// stands for any damage that a release with format 2 or 3 found.
	unknownFileName = ""
	// corruptionMarkerName is the marker of unknownFileName, and the extension of all other markers.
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

func getDamagedName(err error) string {
	var damage damageError
	if errors.As(err, &damage) {
		return damage.fileName
	}
	return unknownFileName
}

func getMarkerName(fileName string) string {
	return strings.TrimPrefix(fileName+"."+corruptionMarkerName, ".")
}

// parseMarkerName is the inverse of getMarkerName for the files that can have a marker.
func parseMarkerName(name string) (fileName string, valid bool) {
	if name == corruptionMarkerName {
		return unknownFileName, true
	}
	fileName, hasExtension := strings.CutSuffix(name, "."+corruptionMarkerName)
	if !hasExtension {
		return "", false
	}
	_, isSegment := parseSegmentName(fileName)
	return fileName, isSegment || isRunName(fileName) || fileName == manifestName
}

func isRunName(name string) bool {
	_, valid := parseSaltedName(name, runNameFormat)
	return valid
}

// createCorruptionMarker makes the next Open repair fileName. A marker is empty, so a crash cannot tear it.
func (d *storeDirectory) createCorruptionMarker(fileName string) error {
	file, err := d.createDurableFile(getMarkerName(fileName))
	if err != nil {
		return err
	}
	return file.Close()
}

// recordCorruption makes the next Open repair the damage if err is ErrCorrupt. It returns err.
func (s *Store) recordCorruption(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	fileName := getDamagedName(err)
	if _, isKnown := s.damagedNames.LoadOrStore(fileName, true); isKnown {
		return err
	}
	return errors.Join(err, s.markCorrupt(fileName))
}

// markCorrupt creates the marker of fileName, unless the path leads to another store by now.
func (s *Store) markCorrupt(fileName string) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if err := s.directory.checkManifest(); errors.Is(err, ErrFileChanged) {
		return err
	}
	return s.directory.createCorruptionMarker(fileName)
}
