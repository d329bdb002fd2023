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
	return selectReclaimable(candidates, m.getLogSize(), maxDeadPercent-thresholds.deadPercentJitter), nil
}

// findOutdatedSegments returns the bases of the segments to measure, and the unprunedCounts that apply afterwards.
// A merge keeps the entry of a pruned record while the log has it, because nothing else would lead a later prune to that segment.
func (p *prunePlanner) findOutdatedSegments(m *manifest, thresholds *limits, step func() error) (map[Position]bool, map[uint64]int, error) {
	isOutdated, unprunedCounts := map[Position]bool{}, map[uint64]int{}
	for _, listed := range m.runs {
		// A legacy run has no counts. A small run is cheap to read, and most of its log may be overwritten records.
		if !listed.isLegacy && uint64(listed.entryCount) >= thresholds.minFlushEntryCount {
			count, err := listed.countUnpruned(m.pruned)
			if err = cmp.Or(err, step()); err != nil {
				return nil, nil, err
			}
			previousCount, isKnown := p.unprunedCounts[listed.salt]
			if !isKnown {
				previousCount = listed.entryCount
			}
			entriesPerSegment := listed.entryCount / max(len(m.segments.selectRange(listed.start, listed.end)), 1)
			if previousCount-count <= min(entriesPerSegment, previousCount)/remeasureDivisor {
				unprunedCounts[listed.salt] = previousCount
				continue
			}
			unprunedCounts[listed.salt] = count
		}
		for _, source := range m.segments.selectRange(listed.start, listed.end) {
			isOutdated[source.base] = true
		}
	}
	return isOutdated, unprunedCounts, nil
}

// measureSegments returns a size per segment. It is an upper bound of the live bytes before the
// checkpoint if isSelected has the segment's base, because every run that overlaps such a segment is read.
func (m *manifest) measureSegments(isSelected map[Position]bool, step func() error) ([]Position, error) {
	inputs := slices.DeleteFunc(slices.Clone(m.runs), func(listed *run) bool {
		return !slices.ContainsFunc(m.segments.selectRange(listed.start, listed.end), func(source segment) bool { return isSelected[source.base] })
	})
	liveSizes := make([]Position, len(m.segments))
	return liveSizes, mergeRuns(inputs, m.segments, func(latest *runEntry) error {
		if !m.pruned.Contains(latest.getKey()) {
			liveSizes[m.segments.findIndex(latest.position)] += Position(latest.getSize())
		}
		return step()
	})
}

// planRunRewrites returns the runs that are worth rewriting without the entries whose records are gone. It reads nothing.
func (m *manifest) planRunRewrites(thresholds *limits) []fileUsage[*run] {
	var candidates []fileUsage[*run]
	for _, listed := range m.runs {
		if logSize := m.segments.measureRange(listed.start, listed.end); !listed.isLegacy && logSize < listed.logSize {
			size := Position(listed.getFileSize())
			candidates = append(candidates, fileUsage[*run]{listed, size, Position(float64(size) * float64(logSize) / float64(listed.logSize))})
		}
	}
	// Dead entries may take a smaller share of the store than dead records. They reach it only after
	// about half of all keys are pruned, when a rewrite costs under 5% of the freed bytes.
	return selectReclaimable(candidates, m.getLogSize()+Position(sumFileSizes(m.runs)), (maxDeadPercent-thresholds.deadPercentJitter)/3)
}
