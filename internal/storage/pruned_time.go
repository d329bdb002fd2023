package storage

import (
	"math"
	"slices"
	"time"
)

func getCurrentTime() uint64 { return uint64(time.Now().UnixMilli()) }

// GetPrunedTime returns a time that no Period of a pruned record exceeds, or 0 if there was none. It is at least the time
// of the last Open that found records missing, because those may have been pruned since.
// It reads the disk only while the manifest lacks an argument of Prune.
func (s *Store) GetPrunedTime() (uint64, error) {
	for {
		durable, pruned := s.getDurable(), s.getPruned()
		current := s.manifest.Load()
		prunedTime, err := s.pruner.computePrunedTime(current, pruned, durable)
		if err == nil || s.manifest.Load() == current {
			return prunedTime, s.markers.recordCorruption(err)
		}
	}
}

// raisePrunedTime follows the comparison with the journal.
func (r *recovery) raisePrunedTime() {
	m := r.manifest
	if m.origin != OriginFormatted || r.journals.findings&interimFindings != 0 && r.end > 0 || m.version < formatVersion && len(m.pruned) > 0 {
		m.prunedTime = max(m.prunedTime, getCurrentTime())
	}
}

// prunedTimeSearch raises latest to the time of each record that pruned has and the manifest's ranges lack.
type prunedTimeSearch struct {
	store    *Store
	manifest *manifest
	pruned   KeySet
	step     func() error
	latest   uint64
}

// computePrunedTime returns the prunedTime that current needs with pruned, for the log up to durable.
func (p *pruner) computePrunedTime(current *manifest, pruned KeySet, durable Position) (uint64, error) {
	if slices.Equal(pruned, current.pruned) {
		return current.prunedTime, nil
	}
	search := prunedTimeSearch{p.store, current, pruned, p.store.workers.startJob(), current.prunedTime}
	err := current.visitLog(current.checkpoint, durable, search.addRecord)
	// The latest records come first, so that the timelines exclude most of the others.
	for _, source := range slices.Backward(current.runs) {
		for index := 0; err == nil && index < len(source.spaces); index++ {
			err = search.addRow(source, index)
		}
	}
	return search.latest, err
}

func (p *prunedTimeSearch) isNewlyPruned(key Key) bool {
	return p.pruned.Contains(key) && !p.manifest.pruned.Contains(key)
}

func (p *prunedTimeSearch) addTime(last uint64) {
	if last == math.MaxUint64 {
		last = getCurrentTime()
	}
	p.latest = max(p.latest, last)
}

func (p *prunedTimeSearch) addRecord(next record) error {
	if key := next.getKey(); p.isNewlyPruned(key) {
		p.addTime(p.store.options.GetTimes(key, next.value).Period.Last)
	}
	return p.step()
}

// addRow reads the disk only if some of the row's rounds are pruned, and others are not.
func (p *prunedTimeSearch) addRow(source *run, index int) error {
	row := &source.spaces[index]
	through, isPruned := p.pruned.findLastRound(row.space)
	switch {
	case row.times.Period.Last <= p.latest || !isPruned || through < row.lowest || !p.isNewlyPruned(Key{Space: row.space, Round: min(through, row.highest)}):
		return p.step()
	case through >= row.highest || source.isLegacy:
		p.addTime(row.times.Period.Last)
		return p.step()
	}
	highest, rank, err := source.findFloorEntry(Key{Space: row.space, Round: through}, readBlocking, new(blockBuffer))
	if err == nil && p.manifest.segments.hasRecord(highest.position) {
		err = p.addEntry(source, &highest) // With ascending rounds it is the latest.
	}
	first, _ := source.spaces.getRanks(index)
	for cursor, hasEntry := newRunCursor(source, p.manifest.segments, rankRange{first, rank}), true; err == nil && hasEntry; {
		if hasEntry, err = cursor.advance(); hasEntry {
			err = p.addEntry(source, &cursor.current.entry)
		}
	}
	return err
}

func (p *prunedTimeSearch) addEntry(source *run, next *entry) error {
	if source.timeline.skipEarlySpans(next.position, p.latest+1) > next.position || !p.isNewlyPruned(next.getKey()) {
		return p.step()
	}
	reader := acquireReader()
	defer releaseReader(reader)
	reader.reset(p.manifest.findSegment(next.position, source.end), next.position, next.getSize())
	stored, err := reader.readRecord()
	if err != nil {
		return err
	}
	return p.addRecord(stored)
}
