package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// storeID is random per store, and is the upper half of the salt of each file that the store creates.
type storeID uint32

func getStoreID(salt uint64) storeID { return storeID(salt >> 32) }
func (id storeID) drawSalt() uint64  { return uint64(id)<<32 | uint64(rand.Uint32()) }

// listing is a store's files in a directory. It has no file whose name the store cannot produce.
type listing struct {
	hasManifest, hasProbe bool
	// damaged has the names that the corruption markers stand for.
	damaged map[string]bool
	// segments are ascending and unopened. Each end is the end of the file.
	segments       []segment
	runs           []*run          // Only with their salts.
	legacyJournals []legacyJournal // Only with their salts.
}

func isWritten(found segment) bool { return found.end > found.base }

func (l *listing) containsStore() bool {
	return l.hasManifest || len(l.damaged) > 0 || slices.ContainsFunc(l.segments, isWritten)
}

// getWrittenEnd returns the highest end of the files of the written segments from the active one of loaded on, or 0.
func (l *listing) getWrittenEnd(loaded *manifest) (end Position) {
	for _, found := range l.segments {
		if isWritten(found) && len(loaded.segments) > 0 && found.base >= loaded.getActiveSegment().base {
			end = max(end, found.end)
		}
	}
	return end
}

func (l *listing) removeSegment(target segment) {
	l.segments = slices.DeleteFunc(l.segments, func(found segment) bool { return found.getName() == target.getName() })
}

// setSegmentEnd records the new size of the file of target.
func (l *listing) setSegmentEnd(target segment, end Position) {
	l.removeSegment(target)
	l.segments = append(l.segments, segment{base: target.base, end: end, salt: target.salt})
	slices.SortFunc(l.segments, func(a, b segment) int { return strings.Compare(a.getName(), b.getName()) })
}

func (l *listing) getRunNames() (names []string) {
	for _, found := range l.runs {
		names = append(names, found.getName())
	}
	return names
}

func (l *listing) getNames() []string {
	names := l.getRunNames()
	for _, found := range l.segments {
		names = append(names, found.getName())
	}
	for _, found := range l.legacyJournals {
		names = append(names, found.getName())
	}
	return names
}

func parseSaltedName(name, format string) (salt uint64, valid bool) {
	_, err := fmt.Sscanf(name, format, &salt)
	return salt, err == nil && fmt.Sprintf(format, salt) == name
}

func (d *storeDirectory) listFiles() (*listing, error) {
	names, err := d.fs.ListDirectory(d.path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	result := &listing{
		hasManifest: slices.Contains(names, manifestName),
		damaged:     map[string]bool{},
		hasProbe:    slices.Contains(names, probeName),
	}
	for _, name := range names {
		if damagedName, valid := parseMarkerName(name); valid {
			result.damaged[damagedName] = true
		} else if salt, valid := parseSaltedName(name, runNameFormat); valid {
			result.runs = append(result.runs, &run{runInfo: runInfo{salt: salt}})
		} else if salt, valid := parseSaltedName(name, journalNameFormat); valid {
			result.legacyJournals = append(result.legacyJournals, legacyJournal{salt: salt})
		} else if found, valid := parseSegmentName(name); valid {
			file, size, err := d.openFile(name, 0)
			if err != nil {
				return nil, err
			}
			file.Close()
			found.end += Position(size)
			result.segments = append(result.segments, found)
		}
	}
	return result, nil
}

// excludeForeignFiles drops the files of other stores from the listing, so that recovery neither
// reads nor deletes them. It fails if the manifest owner is itself the foreign file.
func (l *listing) excludeForeignFiles(owner *manifest) error {
	isListed := owner.getNames()
	isForeign := func(salt uint64, name string) bool { return getStoreID(salt) != owner.id && !isListed[name] }
	if len(l.segments) > 0 && !slices.ContainsFunc(l.segments, func(s segment) bool { return !isForeign(s.salt, s.getName()) }) {
		return fmt.Errorf("%s does not belong to the log segments, such as %s; move %[1]s out of the directory to keep the segments' records",
			manifestName, l.segments[0].getName())
	}
	if owner.version == unjournaledFormatVersion {
		return nil // Its unlisted files have no store ID.
	}
	l.segments = slices.DeleteFunc(l.segments, func(s segment) bool { return isForeign(s.salt, s.getName()) })
	l.runs = slices.DeleteFunc(l.runs, func(r *run) bool { return isForeign(r.salt, r.getName()) })
	l.legacyJournals = slices.DeleteFunc(l.legacyJournals, func(j legacyJournal) bool { return isForeign(j.salt, j.getName()) })
	return nil
}

// checkOneLog fails if two segments start at the same position and belong to different stores.
// Without a manifest, nothing says which of them to salvage.
func (l *listing) checkOneLog() error {
	written := slices.DeleteFunc(slices.Clone(l.segments), func(s segment) bool { return !isWritten(s) })
	for i := 1; i < len(written); i++ {
		if previous, next := written[i-1], written[i]; previous.base == next.base && getStoreID(previous.salt) != getStoreID(next.salt) {
			return fmt.Errorf("%s and %s belong to different stores; move the other store's files out of the directory", previous.getName(), next.getName())
		}
	}
	return nil
}
