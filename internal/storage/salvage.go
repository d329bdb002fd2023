package storage

import (
	"cmp"
	"errors"
	"io"
	"slices"
)

// salvageGap separates new positions from those of any lost suffix of the log.
const salvageGap = 1 << 40

// salvageStore keeps the records that verify in the damaged segments and after the checkpoint. Without
// a manifest the checkpoint is 0. It changes no byte of any segment: damaged ranges become holes, so the
// surviving records keep their positions. The manifest on disk does not change either, so after a crash
// the markers cause the same salvage, which reads the new segments as part of the log after the checkpoint.
func (r *recovery) salvageStore() error {
	m := r.manifest
	if m.version <= unjournaledFormatVersion {
		if err := r.files.checkOneLog(); err != nil {
			return err
		}
		if count := len(r.files.segments); count > 0 {
			r.directory.id = getStoreID(r.files.segments[count-1].salt)
		}
	}
	previous := slices.Clone(m.segments)
	known := slices.Concat(r.files.segments, previous)
	if err := r.salvageSegments(); err != nil {
		return err
	}
	if err := r.salvageJournal(known); err != nil {
		return err
	}
	lostRuns, err := r.recoverIndex()
	if err != nil {
		return err
	}
	var highest Position
	for _, listed := range slices.Concat(known, m.segments) {
		highest = max(highest, listed.end)
	}
	if err := r.advanceCheckpoint(highest + salvageGap); err != nil {
		return err
	}
	m.origin = OriginSalvaged
	return r.writeTombstones(m.selectAffectedRuns(previous, lostRuns))
}

// salvageSegments reads the damaged segments again, and every segment from the one with the checkpoint, listed or not.
func (r *recovery) salvageSegments() error {
	m := r.manifest
	var tailBase Position
	if len(m.segments) > 0 {
		tailBase = m.findSegment(m.checkpoint, 0).base
	}
	needsSalvage := func(s segment) bool { return s.base >= tailBase || r.files.damaged[s.getName()] }
	previous := map[string]segment{}
	for _, listed := range m.segments {
		if needsSalvage(listed) {
			previous[listed.getName()] = listed
			if listed.file != nil {
				listed.file.Close()
			}
		}
	}
	m.segments = slices.DeleteFunc(m.segments, needsSalvage)
	written := slices.DeleteFunc(slices.Clone(r.files.segments), func(s segment) bool { return !isWritten(s) })
	for i, found := range written {
		listed, isListed := previous[found.getName()]
		if !isListed && found.base < tailBase {
			continue
		}
		if i+1 < len(written) {
			found.end = min(found.end, written[i+1].base)
		}
		found.holes = listed.holes
		if err := r.salvageSegment(found); err != nil {
			return err
		}
	}
	return nil
}

// salvageJournal copies the frames after the last salvaged record, if they belong to one of the
// known segments, to a segment of their own.
func (r *recovery) salvageJournal(known []segment) error {
	frames, err := r.readJournals(func(file retryingFile) File { return newSalvageFile(file) })
	if err != nil {
		return err
	}
	start := r.manifest.checkpoint
	if len(r.manifest.segments) > 0 {
		last := r.manifest.getActiveSegment()
		start = max(start, last.end, last.base+1)
	}
	frames = slices.DeleteFunc(selectFrames(frames, start), func(f frame) bool {
		return !slices.ContainsFunc(known, func(owner segment) bool { return owner.salt == f.segmentSalt })
	})
	if len(frames) == 0 {
		return nil
	}
	// The records verify only with their own segment's salt.
	last := frames[len(frames)-1]
	frames = slices.DeleteFunc(frames, func(f frame) bool { return f.segmentSalt != last.segmentSalt })
	created := segment{base: frames[0].start, end: last.getEnd(), salt: last.segmentSalt}
	file, err := r.directory.createDurableFile(created.getName())
	if err != nil {
		return err
	}
	for _, next := range frames {
		err = errors.Join(err, r.directory.writeAt(file, next.data, int64(next.start-created.base)))
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return err
	}
	return r.salvageSegment(created)
}

// salvageSegment adds found to the manifest if it has a valid record. A segment with unreadable
// sectors is added in any case, so that its file is not deleted.
func (r *recovery) salvageSegment(found segment) error {
	content, _, err := r.directory.openDurableContent(found.getName())
	if err != nil {
		return err
	}
	defer content.Close()
	source := newSalvageFile(content)
	found.file = source
	if err := found.findValidRecords(); err != nil || !isWritten(found) && len(source.unreadableOffsets) == 0 {
		return err
	}
	found.file = r.directory.newPooledFile(found.getName())
	index, _ := slices.BinarySearchFunc(r.manifest.segments, found, func(a, b segment) int { return cmp.Compare(a.base, b.base) })
	r.manifest.segments = slices.Insert(r.manifest.segments, index, found)
	return nil
}

// findValidRecords adds each damaged range to the segment's holes, and lowers its end to that of its last valid record.
func (s *segment) findValidRecords() error {
	reader, holes := newSegmentReader(*s, s.base), slices.Clone(s.holes)
	s.end = s.base
	for {
		next, skipped, err := reader.readNextValid()
		if errors.Is(err, io.EOF) {
			s.holes = joinHoles(slices.DeleteFunc(holes, func(h hole) bool { return h.start >= s.end }))
			return nil
		}
		if err != nil {
			return err
		}
		if skipped != (hole{}) {
			holes = append(holes, skipped)
		}
		s.end = next.getEnd()
	}
}

// joinHoles returns the union of holes as ascending holes that do not touch.
func joinHoles(holes []hole) (joined []hole) {
	slices.SortFunc(holes, func(a, b hole) int { return cmp.Compare(a.start, b.start) })
	for _, next := range holes {
		if last := len(joined) - 1; last >= 0 && next.start <= joined[last].end {
			joined[last].end = max(joined[last].end, next.end)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
