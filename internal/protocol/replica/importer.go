package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// importer appends an export to the store in large batches. A record replaces the value at its key, because
// that is an earlier version from the same log. The exceptions are the own keys, which have had another
// write, such as an early vote. Their records are joined.
type importer struct {
	refill *refill
	reader rangeReader
	// ownKeys has all own keys once hasScannedLog is set.
	ownKeys       keyFilter
	hasScannedLog bool
	// batchSize follows the speed of the disk, because each early vote waits for the unsynced batches.
	batchSize     storage.Position
	unsyncedCount int

	// staged has the next batch, whose records end before stagedEnd. pending has those of them that are not joined.
	staged        []logRange
	stagedEnd     storage.Position
	pending       []storage.Record
	openJoinCount int
}

func newImporter(s *refill) *importer {
	h := s.host
	i := &importer{
		refill: s, batchSize: s.limits.MaxBatchSize / batchSizeRatio,
		reader:  rangeReader{host: h, source: s.getSource(), export: &s.export, window: newRangeWindow(s.limits.MaxRangeSize), next: s.next, horizon: s.horizon},
		ownKeys: make(keyFilter, min(minOwnKeyWordCount+s.export.Size/exportBytesPerOwnKeyWord, maxOwnKeyWordCount)),
	}
	s.copier.records.writtenKeys = i.ownKeys
	h.Logger.Info("importing the log of a peer", "source", s.getSource().Node, "bytes", s.export.Size, "importedBytes", s.importedSize)
	end, scanned := h.Store.GetEnd(), make(keyFilter, len(i.ownKeys))
	var err error
	h.RunWhenDurable(func() {
		h.Environment.Offload(host.WorkDisk, func() { err = scanOwnKeys(h.Store, s.export.ID, end, scanned) }, func() {
			if err != nil {
				h.Fail(fmt.Errorf("scan the log for a refill: %w", err))
			}
			i.ownKeys.addFilter(scanned)
			i.hasScannedLog = err == nil
		})
	})
	return i
}

// scanOwnKeys adds to keys those of the records before end that are not from export. It runs off the loop.
func scanOwnKeys(store host.Store, export wire.ExportID, end storage.Position, keys keyFilter) (err error) {
	var summaries []storage.Summary
	for next := storage.Position(0); next < end && err == nil; end = max(end, store.GetRelocationEnd()) {
		summaries, next, err = scanInSteps(store, new(pacing.Pacer), summaries[:0], next, end, maxScanCount, exportSet{export})
		for _, summary := range summaries {
			keys.addKey(summary.Key)
		}
	}
	return err
}

func (s *refill) handleRangeReply(slot int, m *wire.RangeReply) {
	if s.importer == nil || slot != s.slot {
		return
	}
	switch part := s.importer.reader.findRange(m); {
	case part == nil:
	case m.Horizon == wire.Cursor{}:
		s.abandonRefill("the source has lost a part of its log")
	default:
		s.importer.reader.acceptReply(part, m)
		s.lastReplyTime = s.host.Now
	}
}

func (i *importer) driveImport() {
	s := i.refill
	if !i.reader.isWaitingForReply() {
		s.lastReplyTime = s.host.Now
	}
	if i.staged == nil && i.hasScannedLog && i.unsyncedCount < maxUnsyncedBatchCount && !s.host.Store.IsIndexBehind() {
		if i.staged, i.stagedEnd = i.reader.takeRanges(i.batchSize); !i.listPendingRecords() {
			s.abandonRefill("the source has sent a malformed record")
			return
		}
	}
	i.reader.sendRequests(2 * i.batchSize)
	if i.staged != nil && i.openJoinCount == 0 && i.joinOwnKeys() {
		i.writeBatch()
	}
}

// listPendingRecords reports whether staged is well-formed. It makes own keys of the records that need more than a write.
func (i *importer) listPendingRecords() bool {
	h := i.refill.host
	var decoded record.Stored
	for _, part := range i.staged {
		for rest := *part.records; len(rest) > 0; {
			next, following, isComplete := wire.CutRangeRecord(rest)
			if rest = following; !isComplete || next.Key.Space >= h.Registry.EpochCount() {
				return false
			}
			if next.IsContested {
				if h.Decode(next.Key, next.Value, &decoded); decoded.Record.GetConflicting()&^h.FindEpoch(next.Key).Accused != 0 || len(decoded.Record.VoidMarks) > 0 {
					i.ownKeys.addKey(next.Key)
				}
			}
			i.pending = append(i.pending, next.Record)
		}
	}
	return true
}

// joinOwnKeys removes the records of own keys from pending, and reports whether all are joined.
func (i *importer) joinOwnKeys() (isDone bool) {
	h, c := i.refill.host, i.refill.copier
	isDone = true
	var copied record.Stored
	i.pending = slices.DeleteFunc(i.pending, func(next storage.Record) bool {
		if !i.ownKeys.mayContain(next.Key) {
			return false
		}
		if h.IsBacklogged() || i.openJoinCount == maxOpenJoinCount {
			isDone = false
			return false
		}
		h.Decode(next.Key, next.Value, &copied)
		if own := c.records.FindCachedStored(next.Key); own != nil && h.Err() == nil {
			c.joiner.joinImportedRecord(next.Key, own, &copied)
			return true
		}
		isDone = false
		isQueued := c.joiner.joinLater(wire.StoredRecord{Key: next.Key, Value: next.Value}, (*joiner).joinImportedRecord, func() { i.openJoinCount-- })
		if isQueued {
			i.openJoinCount++
		}
		return isQueued
	})
	return isDone && h.Err() == nil
}

// writeBatch includes the progress. If a crash could separate the two, the next start would replace records by earlier versions.
func (i *importer) writeBatch() {
	s, h := i.refill, i.refill.host
	s.next, s.horizon = i.stagedEnd, i.reader.horizon
	for _, part := range i.staged {
		s.importedSize += uint64(min(part.to-part.from, 2*storage.Position(len(*part.records))))
	}
	progress := storage.Record{Key: refillKey, Value: codec.Append(nil, &s.refillProgress)}
	h.PutBatch(storage.Key{Space: host.SpaceImportedBatches, Round: uint64(s.export.ID)}, append(i.pending, progress))
	for _, part := range i.staged {
		i.reader.buffers.Add(part.records)
	}
	clear(i.pending)
	i.staged, i.pending, i.unsyncedCount = nil, i.pending[:0], i.unsyncedCount+1
	startTime := h.Now
	h.RunWhenDurable(func() { i.finishBatch(h.Now.Sub(startTime)) })
	if s.isImported() {
		s.stopImporter()
	}
}

func (i *importer) finishBatch(latency time.Duration) {
	maxSize := i.refill.limits.MaxBatchSize
	if i.unsyncedCount--; latency > maxBatchLatency {
		i.batchSize = max(i.batchSize/2, maxSize/batchSizeRatio)
	} else if i.refill.recovery.IsVotingEarly() { // Until then the batches pass through the journal, which never shrinks.
		i.batchSize = min(2*i.batchSize, maxSize)
	}
}
