package storage

import (
	"errors"
	"io"
)

// salvageGap separates new positions from those of any lost suffix of the log.
const salvageGap = 1 << 40

// salvager rebuilds the manifest and the index from every record that verifies.
type salvager struct {
	*recovery
	sorter entrySorter
}

// salvageStore changes no byte of any segment. Damaged ranges become holes, so the surviving
// records keep their positions.
func (r *recovery) salvageStore() error {
	// After a crash from here on, the marker restarts the salvage.
	if err := r.directory.createCorruptionMarker(); err != nil {
		return err
	}
	r.files.hasCorruptionMarker = true
	highest := r.files.end
	if len(r.manifest.segments) > 0 {
		highest = max(highest, r.manifest.getActiveSegment().end)
	}
	r.manifest.closeFiles()
	r.manifest = &manifest{origin: OriginSalvaged, pruned: r.manifest.pruned, prunePending: len(r.manifest.pruned) > 0}
	r.recent = nil
	if err := r.directory.removeFiles(r.files.runNames); err != nil {
		return err
	}
	state := salvager{recovery: r}
	for i, found := range r.files.segments {
		if i+1 < len(r.files.segments) {
			found.end = min(found.end, r.files.segments[i+1].base)
		}
		if err := state.salvageSegment(found); err != nil {
			return err
		}
	}
	if err := state.flushEntries(); err != nil {
		return err
	}
	r.manifest.setRuns(r.manifest.runs)
	return r.startLog(alignToSector(highest + salvageGap))
}

// salvageSegment adds found to the manifest if it has a valid record.
func (s *salvager) salvageSegment(found segment) (err error) {
	if found.file, _, err = s.directory.openFile(found.getName(), 0); err != nil {
		return err
	}
	if err := s.indexValidRecords(&found); err != nil || found.end == found.base {
		found.file.Close()
		return err
	}
	s.manifest.segments = append(s.manifest.segments, found)
	return nil
}

// indexValidRecords also sets the holes and the end of target, and makes it durable.
func (s *salvager) indexValidRecords(target *segment) error {
	reader := newSegmentReader(*target, target.base)
	lastBatchStart := target.base
	target.end = target.base
	for {
		next, skipped, err := reader.readNextValid()
		if errors.Is(err, io.EOF) {
			return s.rewriteSuffix(target, lastBatchStart)
		}
		if err != nil {
			return err
		}
		if skipped != (hole{}) {
			target.holes = append(target.holes, skipped)
		}
		if next.tag&batchStartFlag != 0 {
			lastBatchStart = next.position
		}
		target.end = next.getEnd()
		s.sorter.entries = append(s.sorter.entries, next.entry)
		if uint64(len(s.sorter.entries)) >= s.limits.maxFlushEntryCount {
			if err := s.flushEntries(); err != nil {
				return err
			}
		}
	}
}

func (s *salvager) flushEntries() error {
	created, err := s.directory.writeRun(s.sorter.drainEntries)
	s.manifest.runs = append(s.manifest.runs, created...)
	return err
}
