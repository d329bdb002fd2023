package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"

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
	*salvager
	// missing has the records that the log has lost, superseded ones included.
	missing []entry
	// hasFoundCause means that a record or a run has failed its checksum. Otherwise the salvage had
	// another cause, such as an intact file from another history of the store.
	hasFoundCause bool
	end           Position
}

// canLocateDamage must precede every change of a salvage. It is false if the manifest does not say what the store had.
func (r *recovery) canLocateDamage() bool {
	previous := r.manifest
	if !previous.hasStoreID() || previous.origin != OriginFormatted || previous.logVersion.hash != 0 && r.journals.current == nil {
		return false
	}
	// Without a clean shutdown a manifest of version 3 lacks the end of the log, so nothing may suggest a loss there.
	return previous.legacyJournal.size == 0 || len(r.files.damaged) == 0 && r.checkLegacyJournal(previous) == nil
}

// findMissingRecords needs the salvaged segments, and the previous runs. It returns nil on any doubt or
// error, which leaves an ordinary salvage.
func (s *salvager) findMissingRecords() *damageLocator {
	l := &damageLocator{salvager: s, hasFoundCause: s.hasCorruptFooter, end: s.previous.getActiveSegment().end}
	unnamed, err := l.compareSegments()
	if err == nil && len(unnamed) > 0 {
		err = l.addIndexedRecords(unnamed)
	}
	if err != nil || !l.hasFoundCause && len(unnamed) == 0 && !slices.ContainsFunc(s.runs, l.isCorruptRun) {
		return nil
	}
	for _, kept := range s.salvaged {
		l.end = max(l.end, kept.end)
	}
	return l
}

// isCorruptRun verifies the device's copy of a run that has a marker.
func (l *damageLocator) isCorruptRun(listed *run) bool {
	if !l.files.isDamaged(listed.getName()) {
		return false
	}
	file, err := l.directory.openUncached(listed.getName())
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(verifyRun(listed.runInfo, file, new(pacing.Pacer)), ErrCorrupt)
}

// compareSegments adds the lost records that have headers, and returns the other missing ranges in ascending order.
func (l *damageLocator) compareSegments() (unnamed []hole, err error) {
	remaining := l.salvaged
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
		if found.end == end && slices.Equal(found.holes, listed.holes) {
			continue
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
		if !isValid || header.getEnd() > missing.end || len(l.missing) >= maxMissingRecordCount {
			return errUnidentified
		}
		l.missing, reader.position, l.hasFoundCause = append(l.missing, header), header.getEnd(), true
	}
}

// addIndexedRecords adds the records in holes. The index omits only superseded and pruned ones.
func (l *damageLocator) addIndexedRecords(holes []hole) error {
	if len(l.runs) < len(l.previous.runs) || holes[len(holes)-1].end > l.previous.checkpoint {
		return errUnidentified
	}
	for _, source := range l.runs {
		if !slices.ContainsFunc(holes, func(missing hole) bool { return source.overlaps(missing.start, missing.end) }) {
			continue
		}
		lost, err := l.listLostEntries(source)
		if err != nil {
			return err
		}
		for _, next := range lost {
			l.missing = append(l.missing, next.entry)
		}
	}
	return nil
}

// describeDamage selects the missing records that are neither pruned nor superseded. It needs the salvaged index.
func (l *damageLocator) describeDamage() *Damage {
	var buffer blockBuffer
	lost := map[Key]Summary{}
	for _, missing := range l.missing {
		key := missing.getKey()
		if l.previous.pruned.Contains(key) || lost[key].Position > missing.position {
			continue
		}
		kept, isKept, err := l.manifest.findEntry(key, readBlocking, &buffer)
		if !isKept || kept.position <= missing.position {
			lost[key] = missing.getSummary()
		}
		if err != nil || len(lost) > MaxLostRecordCount {
			return nil
		}
	}
	return &Damage{End: l.end, Lost: slices.SortedFunc(maps.Values(lost), func(a, b Summary) int { return cmp.Compare(a.Position, b.Position) })}
}
