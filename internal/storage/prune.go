package storage

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Commits wait while the file system frees a segment's blocks. So a deletion of minPausingSize bytes or more is followed by a
// pause of deletionPauseRatio times its duration, up to maxDeletionPause. See journal/decisions/proportional-pruning.md.
const (
	minPausingSize     = 1 << 20
	deletionPauseRatio = 9
	maxDeletionPause   = time.Second
)

// pruner frees the space of pruned keys, on the compactor's goroutine.
type pruner struct {
	store   *Store
	planner prunePlanner
	delay   pruneDelay
	// relocationEnd is the result of GetRelocationEnd.
	relocationEnd atomic.Uint64

	// mutex guards the fields below, but keys may be read without it.
	mutex         sync.Mutex
	keys          atomic.Pointer[KeySet]
	isRequested   bool
	isInterrupted bool // Open found a pending prune, and Prune has not been called since.
}

// Prune drops keys. Get and GetFingerprint report them as absent from now on; scans may return their
// records until the space is freed, in the background. Ranges only grow, and repeating one does no I/O.
// If no journal continued the store at Open, the space is freed only after ReleaseJournal.
//
// The first call also resumes a prune that a restart interrupted. Open does not, because relocated
// records would raise the end of the log before the caller has compared it with its anchor.
func (s *Store) Prune(keys KeySet) {
	p := &s.pruner
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if union := s.getPruned().Union(keys); p.isInterrupted || !slices.Equal(union, s.getPruned()) {
		p.keys.Store(&union)
		p.isRequested, p.isInterrupted = true, false
		s.compactor.signal.notify()
	}
}

// getPruned returns the pruned keys, of which the manifest may still lack some.
func (s *Store) getPruned() KeySet { return *s.pruner.keys.Load() }

// GetRelocationEnd returns how far a scan must continue to see the keys of the segments that
// pruning has removed since Open: at least the end of the last record that was relocated from such a
// segment, or that superseded one of its records; 0 before any removal. The position is durable,
// and it is raised before the segment vanishes from scans.
func (s *Store) GetRelocationEnd() Position { return Position(s.pruner.relocationEnd.Load()) }

func (p *pruner) pruneIfRequested() error {
	s := p.store
	p.mutex.Lock()
	if !p.isRequested || s.manifest.Load().fork != nil {
		p.mutex.Unlock()
		return nil
	}
	p.isRequested = false
	pruned := s.getPruned()
	p.mutex.Unlock()

	// The rotation comes first, so that the Puts before Prune are durable before any effect of Prune is.
	if !slices.Equal(pruned, s.manifest.Load().pruned) {
		if err := s.rotateAndFlush(); err != nil {
			return err
		}
		flushed := s.manifest.Load()
		prunedTime, err := p.computePrunedTime(flushed, pruned, flushed.checkpoint)
		if err != nil {
			return err
		}
		if err := s.updateManifest(func(next *manifest) { next.pruned, next.prunedTime, next.prunePending = pruned, prunedTime, true }); err != nil {
			return err
		}
	}
	return p.freePrunedSpace()
}

// freePrunedSpace removes segments and rewrites runs. It returns early if another call will follow.
func (p *pruner) freePrunedSpace() error {
	s := p.store
	planned := s.manifest.Load()
	targets, err := p.planner.planRemovals(planned, s.options.limits, s.workers.startJob())
	if err != nil || p.postponeRemovals(targets) {
		return err
	}
	for len(targets) > 0 {
		count := countRemovalBatch(targets, planned.segmentSize)
		if err := p.removeSegments(targets[:count], planned.checkpoint); err != nil {
			return err
		}
		targets = targets[count:]
		// A newer range restarts the pass, which would otherwise relocate its records.
		if err := s.compactor.compactIndex(); err != nil || p.isPruneRequested() {
			return err
		}
	}
	p.delay = pruneDelay{}
	// The index is rewritten last, because its new runs need the disk space that the segments freed.
	for _, usage := range s.manifest.Load().planRunRewrites(s.options.limits) {
		inputs := s.compactor.selectRunsThatFit([]*run{usage.file})
		if len(inputs) == 0 {
			return nil // The prune remains pending, so the next one or the next start repeats this step.
		}
		if err := s.compactor.replaceRuns(inputs); err != nil {
			return err
		}
	}
	s.compactor.signal.notify() // The shrunken runs may be due for a merge.
	return s.updateManifest(func(next *manifest) { next.prunePending = false })
}

func (p *pruner) isPruneRequested() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRequested
}

// countRemovalBatch returns the number of targets in the next batch, at least 1. A nearly full disk must
// hold a batch's relocated records, so those are few, and the segments without any are deleted before.
func countRemovalBatch(targets []fileUsage[segment], segmentSize Position) int {
	relocatedSize := targets[0].liveSize
	for count := 1; count < min(len(targets), maxRemovalBatchCount); count++ {
		relocatedSize += targets[count].liveSize
		if relocatedSize > segmentSize/2 || relocatedSize > 0 && targets[0].liveSize == 0 {
			return count
		}
	}
	return min(len(targets), maxRemovalBatchCount)
}

// removeSegments relocates the live records of targets, and deletes them once the segments have every record that
// replaces one of theirs. It does not read a segment without live records. checkpoint is the one that planRemovals saw.
func (p *pruner) removeSegments(targets []fileUsage[segment], checkpoint Position) error {
	s := p.store
	replacementEnd, isTarget := s.GetRelocationEnd(), map[Position]bool{}
	for _, target := range targets {
		end := checkpoint
		if isTarget[target.file.base] = true; target.liveSize > 0 {
			var err error
			if end, err = p.relocateSegment(target.file); err != nil {
				return err
			}
		}
		replacementEnd = max(replacementEnd, end)
	}
	if err := s.writeThrough(replacementEnd); err != nil {
		return err
	}
	p.relocationEnd.Store(uint64(replacementEnd))
	err := s.updateManifest(func(next *manifest) {
		next.segments = slices.DeleteFunc(next.segments, func(listed segment) bool { return isTarget[listed.base] })
	})
	if err != nil {
		return err
	}
	for _, target := range targets {
		start := time.Now()
		err = errors.Join(err, s.directory.discardFile(target.file.file, target.file.getName()))
		if target.size >= minPausingSize {
			_ = s.workers.sleepUntil(time.Now().Add(min(deletionPauseRatio*time.Since(start), maxDeletionPause))) // Close only ends the pauses.
		}
	}
	return err
}

// relocateSegment appends the live records of target again. It returns the end of the last record that replaces one of them.
func (p *pruner) relocateSegment(target segment) (replacementEnd Position, err error) {
	s := p.store
	var block blockBuffer
	step := s.workers.startJob()
	err = newSegmentReader(target, target.base).visitRecords(func(next record) error {
		end, err := p.relocateRecord(next, &block)
		replacementEnd = max(replacementEnd, end)
		if err != nil || replacementEnd < s.getDurable()+relocationBatchSize {
			return cmp.Or(err, step())
		}
		s.Commit()
		return s.waitUntil(func() bool { return s.getDurable() >= replacementEnd })
	})
	return replacementEnd, err
}

// relocateRecord appends source again if it is the latest record of its key. It returns the end
// of the key's latest record, or 0 if the key is pruned.
func (p *pruner) relocateRecord(source record, block *blockBuffer) (Position, error) {
	s := p.store
	// Only the manifest's pruned ranges apply here. A crash would forget a newer range, and
	// its records must then still exist.
	key, pruned := source.getKey(), s.manifest.Load().pruned
	for {
		before := s.recent.window.Load()
		latest, found, err := s.findEntry(key, pruned, readBlocking, block)
		switch {
		case err != nil || !found:
			return 0, err
		case latest.position != source.position:
			return latest.getEnd(), nil
		}
		// A Put since the lookup is in the recent index, unless entries have been evicted meanwhile.
		s.mutex.Lock()
		newest := s.recent.findLatest(key)
		if s.recent.window.Load().first == before.first && (newest == nil || newest.position == source.position) {
			end := s.putLocked(key, source.fingerprint, source.value)
			s.mutex.Unlock()
			return end, nil
		}
		s.mutex.Unlock()
	}
}
