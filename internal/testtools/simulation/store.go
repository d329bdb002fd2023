package simulation

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	recordHeaderSize = 32
	hashMultiplier   = 0x9e3779b97f4a7c15
)

var errInjected = errors.New("injected disk error")

type logRecord struct {
	storage.Summary
	value []byte
	// previousHash is the image's hash before the record.
	previousHash uint64
	// continuesBatch means that a crash keeps the record if it keeps the previous one.
	continuesBatch bool
}

// image is the content of a disk. Copies of an image share memory, so its
// records and ranges are replaced, never modified.
type image struct {
	records []logRecord
	end     storage.Position
	// hash chains every write up to end. Damage leaves it unchanged.
	hash   uint64
	origin storage.Origin
	pruned storage.KeySet
	// damage is known only to the first start after a salvage.
	damage *storage.Damage
	// hasSalvageGap means that some start has salvaged the store.
	hasSalvageGap bool
	// isAbandoned means that the disk once had an entry which a restore abandoned.
	isAbandoned bool
}

// findRecord returns the latest record of key, or nil.
func (i *image) findRecord(key storage.Key) *logRecord {
	if i.pruned.Contains(key) {
		return nil
	}
	for index := len(i.records) - 1; index >= 0; index-- {
		if i.records[index].Key == key {
			return &i.records[index]
		}
	}
	return nil
}

// damageRecords returns what a salvage leaves if it loses the records that isLost selects, and can name them.
func (i image) damageRecords(isLost func(*logRecord) bool) image {
	damaged := i
	damaged.records, damaged.origin, damaged.damage = nil, storage.OriginSalvaged, &storage.Damage{End: i.end}
	for index := range i.records {
		if next := &i.records[index]; !isLost(next) {
			damaged.records = append(damaged.records, *next)
		} else if i.findRecord(next.Key) == next {
			damaged.damage.Lost = append(damaged.damage.Lost, next.Summary)
		}
	}
	if i.origin != storage.OriginFormatted {
		damaged.damage = nil
	}
	return damaged
}

// store implements host.Store for one process. Its image includes the unsynced
// writes; the durable image is the disk's.
type store struct {
	image
	process *process
	// journal is the anchor journal as this process has last written it.
	journal       *journal
	openedDamage  *storage.Damage
	relocationEnd storage.Position
	// buffer holds the result of Get, and is overwritten when that expires.
	buffer    []byte
	isSyncing bool
	// hasFailed means that the journal has a later frame.
	hasFailed bool
	// blockingReadCount counts the reads that would stop the event loop on a stalled device.
	blockingReadCount int
	// isSyncBlocked makes syncs hang, and isReadFailing makes reads fail.
	isSyncBlocked, isReadFailing bool
}

func openStore(p *process) *store {
	p.disk.hasSalvageGap = p.disk.hasSalvageGap || p.disk.origin == storage.OriginSalvaged
	s := &store{image: p.disk.image, process: p, journal: p.disk.machine.journal}
	s.records = slices.Clip(s.records)
	s.openedDamage, s.damage, p.disk.damage = s.damage, nil, nil
	return s
}

func (s *store) GetOrigin() storage.Origin          { return s.origin }
func (s *store) MayHaveBeenSalvaged() bool          { return s.hasSalvageGap }
func (s *store) GetDamage() *storage.Damage         { return s.openedDamage }
func (s *store) GetRelocationEnd() storage.Position { return s.relocationEnd }

// GetEnd also detects a verifier that exchanges messages with itself forever:
// every reply calls it, and such a loop has no other effect to observe.
func (s *store) GetEnd() storage.Position {
	p := s.process
	p.stepCount++
	if p.stepCount > maxStepsPerEvent {
		reportViolation("progress", "%s does not finish one event", p)
	}
	return s.end
}

func (s *store) ClearOrigin() {
	s.origin = storage.OriginFormatted
	s.Commit()
}

func (*store) Prefetch(storage.Key) {}

func (s *store) GetCached(key storage.Key) ([]byte, error) {
	if s.process.mesh.random.IntN(3) == 0 {
		clear(s.buffer)
		return nil, storage.ErrNotCached
	}
	return s.readIntoBuffer(key)
}

func (s *store) MayHaveChanged(key storage.Key, end storage.Position) bool {
	found := s.findRecord(key)
	return found != nil && found.Position >= end
}

func (s *store) Get(key storage.Key) ([]byte, error) {
	s.blockingReadCount++
	return s.readIntoBuffer(key)
}

func (s *store) readIntoBuffer(key storage.Key) (value []byte, err error) {
	clear(s.buffer)
	s.buffer, err = s.GetCopy(key)
	return s.buffer, err
}

func (s *store) GetCopy(key storage.Key) ([]byte, error) {
	if s.isReadFailing {
		return nil, errInjected
	}
	if found := s.findRecord(key); found != nil {
		return bytes.Clone(found.value), nil
	}
	return nil, nil
}

func (s *store) GetFingerprint(key storage.Key) (uint64, bool, error) {
	if found := s.findRecord(key); found != nil {
		return found.Fingerprint, true, nil
	}
	return 0, false, nil
}

func (s *store) IsWrittenBefore(first, second storage.Key) (bool, error) {
	a, b := s.findRecord(first), s.findRecord(second)
	return len(s.pruned) == 0 && a != nil && b != nil && a.Position < b.Position, nil
}

func (s *store) HasStored(key storage.Key, fingerprint uint64) (bool, error) {
	if s.isReadFailing {
		return false, errInjected
	}
	// As in storage.Store, a recent version matches even if it is superseded.
	for _, recent := range s.getRecentRecords() {
		if recent.Key == key && recent.Fingerprint == fingerprint {
			return true, nil
		}
	}
	found := s.findRecord(key)
	return found != nil && found.Fingerprint == fingerprint, nil
}

func (s *store) HasStoredRecently(key storage.Key, fingerprint uint64) bool {
	for _, recent := range slices.Backward(s.getRecentRecords()) {
		if recent.Key == key {
			return recent.Fingerprint == fingerprint
		}
	}
	return false
}

// getRecentRecords returns the records whose index storage.Store would have in memory.
func (s *store) getRecentRecords() []logRecord {
	const recentCount = 32
	return s.records[max(len(s.records)-recentCount, 0):]
}

func (s *store) Put(key storage.Key, fingerprint uint64, value []byte) storage.Position {
	s.process.mesh.checker.marks.checkWrite(s.process, key, value)
	if len(s.records) >= maxRecordCount {
		reportViolation("progress", "%s has written more than %d records", s.process, maxRecordCount)
	}
	s.records = append(s.records, logRecord{Summary: storage.Summary{Key: key, Fingerprint: fingerprint, Position: s.end}, value: bytes.Clone(value), previousHash: s.hash})
	s.hash = xxhash.Sum64(value) ^ (s.hash+key.Round+uint64(key.Space))*hashMultiplier
	s.end += storage.Position(recordHeaderSize + len(value))
	clear(s.buffer)
	return s.end
}

func (s *store) Commit() {
	p := s.process
	if s.isSyncing || s.isSyncBlocked || s.hasFailed || s.end == p.disk.end {
		return
	}
	s.isSyncing = true
	synced := s.image
	p.schedule(p.mesh.drawDuration(p.mesh.maxSyncDelay), func() {
		s.isSyncing = false
		if !s.isSyncBlocked && synced.end > p.disk.end {
			s.makeDurable(synced)
		}
		s.Commit()
	})
}

func (s *store) makeDurable(synced image) {
	if synced.pruned = s.pruned; !s.hasFailed {
		s.process.handleSync(synced)
	}
}

// crash leaves a random prefix of the unsynced writes on the disk.
func (s *store) crash() {
	m, d := s.process.mesh, s.process.disk
	unsyncedCount := len(s.records) - len(d.records)
	lostCount := drawElement(m.random, unsyncedCount, m.random.IntN(unsyncedCount+1))
	for lostCount > 0 && s.records[len(s.records)-lostCount].continuesBatch {
		lostCount--
	}
	m.markIf(lostUnsyncedWrites, lostCount > 0)
	if lostCount == unsyncedCount || d.machine.journal != s.journal { // The writes of a resumed process have not left its memory.
		return
	}
	kept := d.image
	kept.records, kept.end, kept.hash = s.records[:len(s.records)-lostCount], s.end, s.hash
	if lostCount > 0 {
		firstLost := &s.records[len(kept.records)]
		kept.end, kept.hash = firstLost.Position, firstLost.previousHash
	}
	s.writeFrame(kept)
}

func (s *store) ScanSummaries(buffer []storage.Summary, from, to storage.Position, limit int) ([]storage.Summary, storage.Position, error) {
	if to > s.process.disk.end {
		reportViolation("the store's contract", "scan to %d, but the log is durable to %d", to, s.process.disk.end)
	}
	// Short pages stand in for long logs.
	limit = drawElement(s.process.mesh.random, limit, min(limit, 16))
	summaries := buffer[:0]
	for index := range s.records {
		if summary := &s.records[index].Summary; from <= summary.Position && summary.Position < to {
			if len(summaries) == limit {
				return summaries, summary.Position, nil
			}
			summaries = append(summaries, *summary)
		}
	}
	return summaries, to, nil
}

func (s *store) ScanSelected(selection storage.Selection, from storage.ScanCursor, to storage.Position, limit int) ([]storage.Summary, storage.ScanCursor, error) {
	summaries, next, err := s.ScanSummaries(nil, from.Position, to, limit)
	return slices.DeleteFunc(summaries, func(summary storage.Summary) bool { return !selection.HasSpace(summary.Key.Space) }), storage.ScanCursor{Position: next}, err
}

func (s *store) ReadRecords(positions []storage.Position, visit func(storage.Key, []byte)) error {
	if s.isReadFailing {
		return errInjected
	}
	for _, stored := range s.records {
		if slices.Contains(positions, stored.Position) {
			visit(stored.Key, stored.value)
		}
	}
	return nil
}

// listDurableRounds returns the unpruned rounds of the spaces from first through last.
func (s *store) listDurableRounds(first, last uint32) (bySpace map[uint32][]uint64, err error) {
	if s.isReadFailing {
		return nil, errInjected
	}
	bySpace = make(map[uint32][]uint64)
	for _, stored := range s.records {
		if key := stored.Key; first <= key.Space && key.Space <= last && stored.Position < s.process.disk.end && !s.pruned.Contains(key) {
			bySpace[key.Space] = append(bySpace[key.Space], key.Round)
		}
	}
	return bySpace, nil
}

func (s *store) ListSpaces(first, last uint32) (list []storage.SpaceSummary, err error) {
	bySpace, err := s.listDurableRounds(first, last)
	for _, space := range slices.Sorted(maps.Keys(bySpace)) {
		list = append(list, storage.SpaceSummary{Space: space, HighestRound: slices.Max(bySpace[space])})
	}
	return list, err
}

func (s *store) VisitRoundsDescending(space uint32, visit func(uint64, bool) bool) error {
	bySpace, err := s.listDurableRounds(space, space)
	for _, round := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(bySpace[space])))) {
		if !visit(round, false) {
			break
		}
	}
	return err
}

func (s *store) Prune(keys storage.KeySet) {
	p, pruned := s.process, s.pruned.Union(keys)
	s.pruned, p.disk.pruned = pruned, pruned
	p.schedule(p.mesh.drawDuration(50*p.mesh.maxSyncDelay), func() {
		if !s.isSyncBlocked && p.disk.machine.journal == s.journal {
			s.removePrefix(p.mesh.random.IntN(len(p.disk.records) + 1))
		}
	})
}

// removePrefix frees the first records of the log, after moving the live ones
// to its end and syncing them.
func (s *store) removePrefix(removedCount int) {
	for _, removed := range s.records[:removedCount] {
		if latest := s.findRecord(removed.Key); latest != nil && latest.Position == removed.Position {
			s.Put(removed.Key, removed.Fingerprint, removed.value)
		}
	}
	s.records, s.relocationEnd = s.records[removedCount:], s.end
	s.makeDurable(s.image)
}
