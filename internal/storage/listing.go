package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// storeID is random per store, and is the upper half of the salt of each file that the store creates.
type storeID uint32

func getStoreID(salt uint64) storeID { return storeID(salt >> 32) }
func (id storeID) drawSalt() uint64  { return uint64(id)<<32 | uint64(rand.Uint32()) }

// listing is a store's files in a directory. It has no file whose name the store cannot produce.
type listing struct {
	hasManifest, hasProbe bool
	// damaged has the names of the files with a corruption marker.
	damaged map[string]bool
	// sizes has the size of each segment, run and journal, by name.
	sizes map[string]int64
	// segments are ascending and unopened. Each end is the end of the file.
	segments []segment
	runs     []*run    // Only with their salts.
	journals []journal // Only with their salts.
}

func isWritten(found segment) bool { return found.end > found.base }

func (l *listing) containsStore() bool {
	return l.hasManifest || len(l.damaged) > 0 || slices.ContainsFunc(l.segments, isWritten)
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
	for _, found := range l.journals {
		names = append(names, found.getName())
	}
	return names
}

func parseSaltedName(name, format string) (salt uint64, valid bool) {
	digits, _, _ := strings.Cut(name, ".")
	if len(digits) != 16 {
		return 0, false
	}
	salt, err := strconv.ParseUint(digits, 16, 64)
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
		sizes:       make(map[string]int64, len(names)),
		hasProbe:    slices.Contains(names, probeName),
	}
	for _, name := range names {
		if fileName, valid := parseMarkerName(name); valid {
			result.damaged[fileName] = true
			continue
		}
		found, isSegment := parseSegmentName(name)
		runSalt, isRun := parseSaltedName(name, runNameFormat)
		journalSalt, isJournal := parseSaltedName(name, journalNameFormat)
		if !isSegment && !isRun && !isJournal {
			continue
		}
		if result.sizes[name], err = d.fs.GetFileSize(d.getPath(name)); err != nil {
			return nil, err
		}
		switch {
		case isSegment:
			found.end += Position(result.sizes[name])
			result.segments = append(result.segments, found)
		case isRun:
			result.runs = append(result.runs, &run{salt: runSalt})
		default:
			result.journals = append(result.journals, journal{salt: journalSalt})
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
	l.journals = slices.DeleteFunc(l.journals, func(j journal) bool { return isForeign(j.salt, j.getName()) })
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
