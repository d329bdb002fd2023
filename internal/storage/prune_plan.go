package storage

import (
	"cmp"
	"slices"
)

// fileUsage is the size of a segment or run, and the size of its live part, in bytes.
type fileUsage[T any] struct {
	file           T
	size, liveSize Position
}

func (u fileUsage[T]) getLivePercent() float64 {
	return 100 * float64(u.liveSize) / float64(max(u.size, 1))
}

// selectReclaimable returns the files that are nearly dead, and further ones while the dead bytes
// exceed maxDeadPercent of totalSize. The lowest live share comes first, which needs the least free space.
func selectReclaimable[T any](files []fileUsage[T], totalSize, maxDeadPercent Position) []fileUsage[T] {
	slices.SortStableFunc(files, func(a, b fileUsage[T]) int { return cmp.Compare(a.getLivePercent(), b.getLivePercent()) })
	var deadSize Position
	for _, usage := range files {
		deadSize += usage.size - usage.liveSize
	}
	for i, usage := range files {
		if usage.getLivePercent() > maxLivePercent && deadSize*100 <= totalSize*maxDeadPercent {
			return files[:i]
		}
		deadSize -= usage.size - usage.liveSize
		totalSize -= usage.size - usage.liveSize
	}
	return files
}

// prunePlanner selects the segments to remove. It keeps its measurements between prunes, so that it
// reads a run again only after more of it was pruned. Only the compactor uses it.
type prunePlanner struct {
	// unprunedCounts has the number of unpruned entries that a run had when its segments were measured,
	// by its salt. A pointer would keep a deleted run in memory.
	unprunedCounts map[uint64]int
	// liveSizes has an upper bound of the live bytes of a segment, by its base. A dead record
	// never becomes live again, so a bound stays valid.
	liveSizes map[Position]Position
}

// planRemovals returns the segments of m that are worth removing. It writes nothing.
// Each unpruned key of a segment with liveSize 0 has a newer record before the checkpoint of m.
func (p *prunePlanner) planRemovals(m *manifest, thresholds *limits, step func() error) ([]fileUsage[segment], error) {
	isOutdated, unprunedCounts, err := p.findOutdatedSegments(m, thresholds, step)
	if err != nil {
		return nil, err
	}
	measuredSizes, err := m.measureSegments(isOutdated, step)
	if err != nil {
		return nil, err
	}
	var candidates []fileUsage[segment]
	liveSizes := map[Position]Position{}
	for i, sealed := range m.getSealedSegments() {
		liveSize, isKnown := p.liveSizes[sealed.base]
		if isOutdated[sealed.base] {
			liveSize, isKnown = measuredSizes[i], true
		}
		// A salvage lists a segment without records to keep its unreadable file.
		if isKnown && isWritten(sealed) && sealed.end <= m.checkpoint {
			liveSizes[sealed.base] = liveSize
			candidates = append(candidates, fileUsage[segment]{sealed, sealed.end - sealed.base, liveSize})
		}
	}
	p.unprunedCounts, p.liveSizes = unprunedCounts, liveSizes
	return selectReclaimable(candidates, m.getLogSize(0), maxDeadPercent-thresholds.deadPercentJitter), nil
}

// findOutdatedSegments returns the bases of the segments to measure, and the unprunedCounts that apply afterwards.
// It relies on the rule of isEntryDroppable: a run counts its pruned records for as long as the log has them.
func (p *prunePlanner) findOutdatedSegments(m *manifest, thresholds *limits, step func() error) (map[Position]bool, map[uint64]int, error) {
	isOutdated, unprunedCounts := map[Position]bool{}, map[uint64]int{}
	for _, listed := range m.runs {
		// A legacy run has no counts. A small run is cheap to read, and most of its log may be overwritten records.
		if !listed.isLegacy && uint64(listed.entryCount) >= thresholds.minFlushEntryCount {
			count, err := m.index.countUnpruned(listed, m.pruned)
			if err = cmp.Or(err, step()); err != nil {
				return nil, nil, err
			}
			previousCount, isKnown := p.unprunedCounts[listed.salt]
			if !isKnown {
				previousCount = listed.entryCount
			}
			entriesPerSegment := float64(listed.entryCount) * float64(thresholds.segmentSize) / float64(listed.end-listed.start)
			if float64(previousCount-count) <= min(entriesPerSegment, float64(previousCount))/remeasureDivisor {
				unprunedCounts[listed.salt] = previousCount
				continue
			}
			unprunedCounts[listed.salt] = count
		}
		for _, source := range m.selectSegments(listed.start, listed.end) {
			isOutdated[source.base] = true
		}
	}
	return isOutdated, unprunedCounts, nil
}

// measureSegments returns a size per segment. It is an upper bound of the live bytes before the
// checkpoint if isSelected has the segment's base, because every run that overlaps such a segment is read.
func (m *manifest) measureSegments(isSelected map[Position]bool, step func() error) ([]Position, error) {
	inputs := slices.DeleteFunc(slices.Clone(m.runs), func(listed *run) bool {
		return !slices.ContainsFunc(m.selectSegments(listed.start, listed.end), func(source segment) bool { return isSelected[source.base] })
	})
	liveSizes := make([]Position, len(m.segments))
	return liveSizes, mergeRuns(inputs, func(latest *runEntry) error {
		if !m.pruned.Contains(latest.getKey()) {
			if index := m.findSegmentIndex(latest.position); latest.position >= m.segments[index].base {
				liveSizes[index] += Position(latest.getSize())
			}
		}
		return step()
	})
}

// isEntryDroppable reports whether a merge may omit candidate. The entry of a pruned key stays while
// the log has its record, because nothing else would lead a later prune to that segment.
func (m *manifest) isEntryDroppable(candidate *entry) bool {
	return m.pruned.Contains(candidate.getKey()) && !m.hasRecord(candidate.position)
}

// planRunRewrites returns the runs that are worth rewriting without their droppable entries.
func (m *manifest) planRunRewrites(thresholds *limits, step func() error) (rewrites []fileUsage[*run], err error) {
	var candidates []fileUsage[*run]
	totalSize := m.getLogSize(0)
	for _, listed := range m.runs {
		size := Position(listed.entryCount * entrySize)
		totalSize += size
		logPercent := 100 * float64(m.measureLog(listed.start, listed.end)) / float64(listed.end-listed.start)
		if listed.isLegacy || logPercent == 100 {
			continue
		}
		count, err := m.index.countUnpruned(listed, m.pruned)
		if err = cmp.Or(err, step()); err != nil {
			return nil, err
		}
		// A much larger share of the log means that the log still has most pruned records.
		usage := fileUsage[*run]{listed, size, Position(count * entrySize)}
		if count < listed.entryCount && logPercent <= usage.getLivePercent()+maxDeadPercent/2 {
			candidates = append(candidates, usage)
		}
	}
	// Dead entries may take a smaller share of the store than dead records. They reach it only after
	// about half of all keys are pruned, when a rewrite costs under 5% of the freed bytes.
	for _, usage := range selectReclaimable(candidates, totalSize, (maxDeadPercent-thresholds.deadPercentJitter)/3) {
		// logPercent is low also in a run that an earlier prune has rewritten.
		var droppableSize Position
		err := mergeRuns([]*run{usage.file}, func(next *runEntry) error {
			if m.isEntryDroppable(&next.entry) {
				droppableSize += entrySize
			}
			return step()
		})
		if err != nil {
			return nil, err
		}
		if 2*droppableSize >= usage.size-usage.liveSize {
			rewrites = append(rewrites, usage)
		}
	}
	return rewrites, nil
}

// selectRewriteInputs returns the run of usage, unless an earlier rewrite has replaced it. If the later runs are
// no larger than its live part, they follow, so that a relocated record does not keep two entries.
func (m *manifest) selectRewriteInputs(usage fileUsage[*run], thresholds *limits) []*run {
	index := slices.Index(m.runs, usage.file)
	if index < 0 {
		return nil
	}
	var laterSize Position
	for _, later := range m.runs[index+1:] {
		laterSize += Position(later.entryCount * entrySize)
	}
	if laterSize <= usage.liveSize && !m.isConverting() && m.checkpoint-usage.file.start < thresholds.partitionSize {
		return m.runs[index:]
	}
	return m.runs[index : index+1]
}
