package storage

import (
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// GetCached searches at most maxCachedSearchCount runs and group filters, so that a space with random rounds in
// every partition does not delay the event loop.
const maxCachedSearchCount = 32

// runGroup is adjacent runs that share one spaceTable in memory. A table per run would take
// hundreds of megabytes in a store with a thousand partitions.
type runGroup struct {
	runs   []*run     // Oldest first; at most 32.
	spaces spaceTable // nil for a single run, which has its own.
	// isSaved means that the group file has the group. After Open only the compactor uses it.
	isSaved bool
	// filter is nil until missedReadCount, the reads of searches that found nothing, justifies one.
	filter          atomic.Pointer[groupFilter]
	missedReadCount atomic.Int64
}

func newSingleGroup(only *run) *runGroup { return &runGroup{runs: []*run{only}} }

func (g *runGroup) getSpaces(mode readMode) (spaceTable, error) {
	if g.spaces == nil {
		return g.runs[0].getSpaces(mode)
	}
	return g.spaces, nil
}

// selectRuns returns the runs that have the space of row, newest first.
func (g *runGroup) selectRuns(row *spaceRow) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for i := len(g.runs) - 1; i >= 0; i-- {
			if row.runMask>>i&1 != 0 && !yield(g.runs[i]) {
				return
			}
		}
	}
}

// runIndex finds the runs that concern a key or a span. It is immutable. Every runIndex gives
// correct results; regroup makes one small and fast.
type runIndex struct {
	groups    []*runGroup // Oldest first. Each run is in one.
	frontiers *frontierSet
}

// withRuns returns the index of runs. It keeps the groups that are still complete, and does no I/O.
func (x runIndex) withRuns(runs []*run) runIndex {
	previous := make(map[*run]*runGroup, len(runs))
	for _, group := range x.groups {
		for _, member := range group.runs {
			previous[member] = group
		}
	}
	next := runIndex{frontiers: x.frontiers}
	for len(runs) > 0 {
		group := previous[runs[0]]
		if group == nil {
			next.frontiers = next.frontiers.withRun(runs[0])
		}
		if group == nil || !slices.Equal(group.runs, runs[:min(len(runs), len(group.runs))]) {
			group = newSingleGroup(runs[0])
		}
		next.groups = append(next.groups, group)
		runs = runs[len(group.runs):]
	}
	return next
}

// regroup returns an index in which all but the newest partitions are in groups, with every table in memory.
func (x runIndex) regroup(thresholds *limits) (runIndex, error) {
	// The newest runs keep their own tables, because most lookups and comparisons concern them.
	oldCount := len(x.groups)
	for remaining := thresholds.groupSize; oldCount > 0 && remaining > 0 && len(x.groups[oldCount-1].runs) == 1; oldCount-- {
		if x.groups[oldCount-1].runs[0].isPartition(thresholds) {
			remaining--
		}
	}
	var groups []*runGroup
	for i := 0; i < len(x.groups); i++ {
		var members []*run
		for _, candidate := range x.groups[min(i, oldCount):min(i+thresholds.groupSize, oldCount)] {
			if len(candidate.runs) > 1 || candidate.runs[0].isLegacy {
				break
			}
			members = append(members, candidate.runs[0])
		}
		if mayGrow := len(members) < thresholds.groupSize && i+len(members) == oldCount; mayGrow || len(members) < 2 {
			groups = append(groups, x.groups[i])
			continue
		}
		created, err := joinRuns(members)
		if err != nil {
			return x, err
		}
		groups = append(groups, created)
		i += len(members) - 1
	}
	tables, rowCount := make([]spaceTable, len(groups)), 0
	for i, group := range groups {
		var err error
		if tables[i], err = group.getSpaces(readBlocking); err != nil {
			return x, err
		}
		rowCount += len(tables[i])
	}
	if x.frontiers != nil && len(groups) == len(x.groups) && !x.frontiers.isOversized(rowCount) {
		return x, nil
	}
	return runIndex{groups, newFrontierSet(tables)}, nil
}

// joinRuns makes a group of members, and releases their own tables.
func joinRuns(members []*run) (*runGroup, error) {
	tables := make([]spaceTable, len(members))
	for i, member := range members {
		var err error
		if tables[i], err = member.getSpaces(readBlocking); err != nil {
			return nil, err
		}
		member.spaces.Store(nil)
	}
	return &runGroup{runs: members, spaces: joinTables(tables)}, nil
}

// findEntry returns the newest entry for key in the runs, which may be a tombstone.
func (x runIndex) findEntry(key Key, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	if !x.frontiers.mayContain(key) {
		return entry{}, false, nil
	}
	searchCount := 0
	exceedsLimit := func() bool {
		searchCount++
		return mode == readCached && searchCount > maxCachedSearchCount
	}
	for _, group := range slices.Backward(x.groups) {
		table, err := group.getSpaces(mode)
		if err != nil {
			return entry{}, false, err
		}
		rows := table.selectRows(key.Space, key.Space)
		if len(rows) == 0 || !rows[0].coversRound(key.Round) {
			continue
		}
		if group.filter.Load() != nil && exceedsLimit() {
			return entry{}, false, ErrNotCached
		}
		if mayContain, err := group.mayContain(key, mode, buffer); err != nil {
			return entry{}, false, err
		} else if !mayContain {
			continue
		}
		for source := range group.selectRuns(&rows[0]) {
			if exceedsLimit() {
				return entry{}, false, ErrNotCached
			}
			if result, found, err := source.findEntry(key, mode, buffer); found || err != nil {
				return result, found, err
			}
		}
		group.recordMiss(&rows[0])
	}
	return entry{}, false, nil
}

// countUnpruned returns the number of entries of source, which is not a legacy run, outside pruned.
// It reads nothing if pruned is outside the bounds of the run's group.
func (x runIndex) countUnpruned(source *run, pruned KeySet) (int, error) {
	group, _ := x.findRun(source.start)
	table, err := group.getSpaces(readBlocking)
	if err != nil || !slices.ContainsFunc(table, func(row spaceRow) bool { return pruned.Contains(row.getSpan().First) }) {
		return source.entryCount, err
	}
	if table, err = source.readSpaces(readBlocking); err != nil {
		return 0, err
	}
	reader := newIndexReader(runIndex{groups: []*runGroup{{runs: []*run{source}, spaces: table}}}, pruned)
	count := reader.summarizeSpan(locator.SpanSpaces(0, math.MaxUint32)).Count
	return int(count), reader.err
}
