package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
)

// MaxLostRecordCount is the most records that a Damage lists.
const MaxLostRecordCount = 256

var errUnidentified = errors.New("storage: the lost records are unknown")

// Damage is the whole difference between a salvaged store and what Open would have found without the corruption.
type Damage struct {
	// End is the end of the log before the salvage. All other records keep their positions.
	End Position
	// Lost has, in log order, the latest version of each key that is missing and not pruned.
	Lost []Summary
}

// GetDamage returns nil unless Open has salvaged the store, and has identified all that it lost.
// It is not stored, so the caller must write what it needs before ClearOrigin.
func (s *Store) GetDamage() *Damage { return s.damage }

// damageLocator compares a salvaged store with its previous manifest. It names a lost record by
// its header or, where a whole sector is gone, by the previous index.
type damageLocator struct {
	directory *storeDirectory
	previous  *manifest
	salvaged  *manifest
	// runs are the previous ones, which stay readable after their removal. hasIndex means that all could be opened.
	runs     []*run
	hasIndex bool
	lost     map[Key]Summary
	// hasFoundCause means that a record or a run has failed its checksum. Otherwise the salvage had
	// another cause, such as an intact file from another history of the store.
	hasFoundCause bool
}

// newDamageLocator must precede every change of a salvage. It returns nil if the manifest does not say what the store had.
func (r *recovery) newDamageLocator() *damageLocator {
	previous := r.manifest
	if !previous.hasStoreID() || previous.origin != OriginFormatted || previous.logVersion.hash != 0 && r.journals.current == nil {
		return nil
	}
	// Without a clean shutdown a manifest of version 3 lacks the end of the log, so nothing may suggest a loss there.
	if previous.legacyJournal.size > 0 && (r.files.hasCorruptionMarker || r.checkLegacyJournal(previous) != nil) {
		return nil
	}
	l := &damageLocator{directory: r.directory, previous: previous, lost: map[Key]Summary{}}
	for _, listed := range previous.runs {
		file, _, err := r.directory.openFile(listed.getName(), listed.getFileSize())
		if err != nil {
			return l
		}
		opened := &run{salt: listed.salt, entryCount: listed.entryCount, spaceCount: listed.spaceCount, file: file}
		if l.runs = append(l.runs, opened); opened.loadFooter() != nil {
			l.hasFoundCause = true
			return l
		}
	}
	l.hasIndex = true
	return l
}

func (l *damageLocator) closeFiles() { (&manifest{runs: l.runs}).closeFiles() }

// locateDamage returns nil on any doubt or error, which leaves an ordinary salvage.
func (l *damageLocator) locateDamage(salvaged *manifest) *Damage {
	l.salvaged = salvaged
	unnamed, err := l.compareSegments()
	if err == nil && len(unnamed) > 0 {
		err = l.addIndexedRecords(unnamed)
	}
	isCorrupt := func(opened *run) bool { return errors.Is(verifyRun(opened, new(pacing.Pacer)), ErrCorrupt) }
	if err != nil || !l.hasFoundCause && len(unnamed) == 0 && !slices.ContainsFunc(l.runs, isCorrupt) {
		return nil
	}
	damage := &Damage{End: l.previous.getActiveSegment().end}
	for _, kept := range salvaged.segments {
		damage.End = max(damage.End, kept.end)
	}
	damage.Lost = slices.SortedFunc(maps.Values(l.lost), func(a, b Summary) int { return cmp.Compare(a.Position, b.Position) })
	return damage
}

// compareSegments adds the lost records that have headers, and returns the other missing ranges in ascending order.
func (l *damageLocator) compareSegments() (unnamed []hole, err error) {
	remaining := l.salvaged.segments
	for index, listed := range l.previous.segments {
		found := segment{base: listed.base, end: listed.base}
		if len(remaining) > 0 && remaining[0].getName() == listed.getName() {
			found, remaining = remaining[0], remaining[1:]
		}
		end := listed.end
		switch {
		case index < len(l.previous.segments)-1:
		case len(remaining) == 1 && remaining[0].salt == listed.salt && remaining[0].base >= end && len(remaining[0].holes) == 0:
			end, remaining = remaining[0].base, nil // The journal's frames continue the active segment.
		case found.end < end && l.previous.legacyJournal.size > 0:
			return nil, errUnidentified
		default:
			end = max(end, found.end)
		}
		if found.end > end || hasReturnedRecords(listed, found) {
			return nil, errUnidentified
		}
		missing := found.holes
		if found.end < end {
			missing = append(slices.Clip(missing), hole{found.end, end})
		}
		for _, next := range missing {
			if l.addRecordsByHeader(listed, next) != nil {
				unnamed = append(unnamed, next)
			}
		}
	}
	if len(remaining) > 0 {
		return nil, errUnidentified
	}
	return unnamed, nil
}

// hasReturnedRecords reports whether found may have a record in a hole of listed, which scans have skipped.
func hasReturnedRecords(listed, found segment) bool {
	return slices.ContainsFunc(listed.holes, func(old hole) bool {
		return old.start < found.end && !slices.ContainsFunc(found.holes, func(now hole) bool { return now.start <= old.start && now.end >= old.end })
	})
}

// addRecordsByHeader fails unless missing has only padding, earlier holes, and records with valid headers.
func (l *damageLocator) addRecordsByHeader(listed segment, missing hole) error {
	content, _, err := l.directory.openDurableContent(listed.getName())
	if err != nil {
		return err
	}
	defer content.Close()
	listed.file, listed.end = newSalvageFile(content), alignToSector(missing.end)
	for reader := newSegmentReader(listed, missing.start); ; {
		if err := reader.skipToRecord(); err != nil || reader.position >= missing.end {
			return err
		}
		data, err := reader.peekBytes(headerSize)
		if err != nil || len(data) < headerSize {
			return errUnidentified
		}
		header, isValid := decodeHeader(data, listed.salt, reader.position)
		if !isValid || header.getEnd() > missing.end {
			return errUnidentified
		}
		if err := l.addRecord(&header); err != nil {
			return err
		}
		reader.position, l.hasFoundCause = header.getEnd(), true
	}
}

// addIndexedRecords adds the records in holes. The index omits only superseded and pruned ones.
func (l *damageLocator) addIndexedRecords(holes []hole) error {
	if !l.hasIndex || holes[len(holes)-1].end > l.previous.checkpoint {
		return errUnidentified
	}
	return mergeRuns(l.runs, func(indexed *entry) error {
		index := sort.Search(len(holes), func(index int) bool { return holes[index].end > indexed.position })
		if index == len(holes) || indexed.position < holes[index].start {
			return nil
		}
		return l.addRecord(indexed)
	})
}

// addRecord adds lost unless it is pruned or superseded.
func (l *damageLocator) addRecord(lost *entry) error {
	key := lost.getKey()
	kept, isKept, err := l.salvaged.findEntry(key, readBlocking, new(blockBuffer))
	if err != nil || isKept && kept.position > lost.position || l.previous.pruned.Contains(key) || l.lost[key].Position > lost.position {
		return err
	}
	if l.lost[key] = lost.getSummary(); len(l.lost) > MaxLostRecordCount {
		return errUnidentified
	}
	return nil
}
