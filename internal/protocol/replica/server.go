package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/statements"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// copyServer answers the requests by which peers copy from this owner.
type copyServer struct {
	host       *host.Host
	recovery   *recovery.Recovery
	cursors    *cursorState
	records    *RecordStore
	statements *statements.List
	// copier has the coverage that each reply reports.
	copier *copier
	// By slot, how many of a peer's requests are being read from disk.
	servedScanCounts, servedFetchCounts, servedRoundScanCounts [topology.MaxReplicas]int
	// sentSummaries has, by slot, a buffer that belongs to the scan being served.
	sentSummaries [topology.MaxReplicas][]storage.Summary
}

func (s *copyServer) handleScan(from host.Peer, slot int, m *wire.Scan) {
	if end := s.host.Store.GetEnd(); m.To.Boot == s.cursors.boot && m.To.Position > end {
		s.recovery.StopResumed(fmt.Sprintf("%s has seen its log reach position %d, but the log ends at %d", from.Node, m.To.Position, end))
		return
	}
	if m.To.Boot != s.cursors.boot || m.To.Position > s.host.GetDurableEnd() || m.Limit == 0 || m.Limit > maxScanCount || m.Reader >= topology.MaxReplicas {
		return
	}
	served := s.cursors.limitToServed(int(m.Reader), m.From)
	if served != m.From && served.Boot == s.cursors.boot {
		s.recovery.StopResumed(fmt.Sprintf("%s has read its log up to position %d, but it remembers serving only %d", from.Node, m.From.Position, served.Position))
		return
	}
	start := min(s.cursors.resolveCursor(served), m.To.Position)
	if !s.cursors.hasServed(slot, m.Horizon) {
		start = 0
	}
	s.cursors.recordServedCursor(slot, m.To)
	reply := &wire.ScanReply{CopyHeader: wire.CopyHeader{ID: m.ID}}
	s.serveCopy(host.WorkCopy, from, &s.servedScanCounts[slot], 1, reply, &reply.CopyHeader, func(job *pacing.Pacer) (err error) {
		reply.Summaries, reply.Next, err = scanInSteps(s.host.Store, job, reuse.Reset(s.sentSummaries[slot]), start, m.To.Position, int(m.Limit), m.Covered)
		s.sentSummaries[slot] = reply.Summaries
		return err
	})
}

// scanInSteps is host.ScanRecords with pauses. It omits the batches that were imported from skipped.
func scanInSteps(store host.Store, job *pacing.Pacer, summaries []storage.Summary, from, to storage.Position, limit int, skipped exportSet) ([]storage.Summary, storage.Position, error) {
	var step []storage.Summary
	for stepCount := scanStepCount; ; job.PauseIfDue() {
		var err error
		step, from, err = store.ScanSummaries(step, from, to, min(limit, stepCount))
		limit, stepCount = limit-stepCount, scanStepCount
		for _, summary := range step {
			// Pruning may have moved a header behind its batch.
			if end := storage.Position(summary.Fingerprint); summary.Key.Space == host.SpaceImportedBatches && end > summary.Position &&
				slices.Contains(skipped, wire.ExportID(summary.Key.Round)) {
				from, stepCount = min(end, to), batchGapStepCount
				break
			} else if summary.Key.Space < host.FirstMetadataSpace {
				summaries = append(summaries, summary)
			}
		}
		if err != nil || from >= to || limit <= 0 {
			return summaries, from, err
		}
	}
}

func (s *copyServer) handleFetch(from host.Peer, slot int, m *wire.Fetch) {
	if m.Boot != s.cursors.boot || len(m.Positions) > maxFetchCount {
		return
	}
	reply := &wire.FetchReply{CopyHeader: wire.CopyHeader{ID: m.ID}, Records: make([]wire.StoredRecord, 0, len(m.Positions))}
	s.serveCopy(host.WorkCopy, from, &s.servedFetchCounts[slot], maxOpenFetches, reply, &reply.CopyHeader, func(job *pacing.Pacer) error {
		return s.host.Store.ReadRecords(m.Positions, func(key storage.Key, value []byte) {
			// After a revert of this process's memory, a position that it has listed may hold metadata.
			if key.Space < host.FirstMetadataSpace {
				reply.Records = append(reply.Records, wire.StoredRecord{Key: key, Value: bytes.Clone(value)})
			}
			job.RecordStep()
		})
	})
}

func (s *copyServer) handleRepair(from host.Peer, slot int, m *wire.Repair) {
	if len(m.Keys) > storage.MaxLostRecordCount {
		return
	}
	// An orphan may be of another epoch.
	keys := slices.DeleteFunc(slices.Clone(m.Keys), func(key storage.Key) bool { return key.Space >= s.host.Registry.EpochCount() })
	reply := new(wire.RepairReply)
	s.serveCopy(host.WorkCopy, from, &s.servedFetchCounts[slot], 1, reply, &reply.CopyHeader, func(*pacing.Pacer) error {
		for _, key := range keys {
			value, err := s.host.Store.GetCopy(key)
			if err != nil {
				return err
			}
			if value != nil {
				reply.Records = append(reply.Records, wire.StoredRecord{Key: key, Value: value})
			}
		}
		return nil
	})
}

// handleKeyCopy answers with what the store has, as for a scan. The sender knows how this disk counts.
func (s *copyServer) handleKeyCopy(from host.Peer, m *wire.KeyCopy) {
	h := s.host
	if m.Boot != s.cursors.boot || h.FindEpoch(m.Key) == nil {
		return
	}
	s.records.useStored(m.Key, func(stored *record.Stored) {
		reply := &wire.KeyCopyReply{KeyCopy: *m, Value: *stored}
		reply.Dependency = h.DependOn(h.Registry.Size())
		h.SendWhenDurable(from, reply)
	})
}

func (s *copyServer) handleStatementScan(from host.Peer, m *wire.StatementScan) {
	if m.Boot != s.cursors.boot {
		return
	}
	reply := &wire.StatementScanReply{Statements: wire.Statements{Dependency: s.host.DependOn(s.host.Registry.Size()), ID: m.ID}}
	reply.Certificates, reply.Next = s.statements.ReadPage(m)
	s.host.Send(from, reply)
}

// getCopyPacing returns nil during a recovery, when no request can be answered anyway.
func getCopyPacing(h *host.Host) pacing.Policy {
	if h.Active {
		return h.Pacing
	}
	return nil
}

// serveCopy fills reply off the event loop and sends it. The limits on a peer's
// open scans and fetches cap the share of the disk that copies take.
func (s *copyServer) serveCopy(kind host.WorkKind, from host.Peer, openCount *int, limit int, reply wire.Message, header *wire.CopyHeader, read func(*pacing.Pacer) error) {
	h := s.host
	if *openCount >= limit {
		return
	}
	*openCount++
	var err error
	policy := getCopyPacing(h)
	h.Environment.Offload(kind, func() { err = read(policy.StartJob()) }, func() {
		*openCount--
		if err != nil {
			h.Fail(fmt.Errorf("read the log for %s: %w", from.Node, err))
			return
		}
		header.Dependency, header.RelocationEnd = h.DependOn(h.Registry.Size()), max(h.Store.GetRelocationEnd(), s.copier.getCoverageEnd())
		header.Covered = s.copier.listCovered()
		h.Send(from, reply)
	})
}
