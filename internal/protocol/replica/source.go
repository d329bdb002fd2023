package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func (r *Replica) handleScan(from host.Peer, slot int, m *wire.Scan) {
	if end := r.host.Store.GetEnd(); m.To.Boot == r.boot && m.To.Position > end {
		r.recovery.StopResumed(fmt.Sprintf("%s has seen its log reach position %d, but the log ends at %d", from.Node, m.To.Position, end))
		return
	}
	if m.To.Boot != r.boot || m.To.Position > r.host.GetDurableEnd() || m.Limit == 0 || m.Limit > maxScanCount || m.Reader >= topology.MaxReplicas {
		return
	}
	served := r.limitToServed(int(m.Reader), m.From)
	if served != m.From && served.Boot == r.boot {
		r.recovery.StopResumed(fmt.Sprintf("%s has read its log up to position %d, but it remembers serving only %d", from.Node, m.From.Position, served.Position))
		return
	}
	start := min(r.resolveCursor(served), m.To.Position)
	if !r.hasServed(slot, m.Horizon) {
		start = 0
	}
	r.recordServedCursor(slot, m.To)
	reply := &wire.ScanReply{CopyHeader: wire.CopyHeader{ID: m.ID}}
	r.serveCopy(host.WorkCopy, from, &r.servedScanCounts[slot], 1, reply, &reply.CopyHeader, func(job *pacing.Pacer) (err error) {
		reply.Summaries, reply.Next, err = scanInSteps(r.host.Store, job, reuse.Reset(r.sentSummaries[slot]), start, m.To.Position, int(m.Limit), m.Covered)
		r.sentSummaries[slot] = reply.Summaries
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

func (r *Replica) handleFetch(from host.Peer, slot int, m *wire.Fetch) {
	if m.Boot != r.boot || len(m.Positions) > maxFetchCount {
		return
	}
	reply := &wire.FetchReply{CopyHeader: wire.CopyHeader{ID: m.ID}, Records: make([]wire.StoredRecord, 0, len(m.Positions))}
	r.serveCopy(host.WorkCopy, from, &r.servedFetchCounts[slot], maxOpenFetches, reply, &reply.CopyHeader, func(job *pacing.Pacer) error {
		return r.host.Store.ReadRecords(m.Positions, func(key storage.Key, value []byte) {
			// After a revert of this process's memory, a position that it has listed may hold metadata.
			if key.Space < host.FirstMetadataSpace {
				reply.Records = append(reply.Records, wire.StoredRecord{Key: key, Value: bytes.Clone(value)})
			}
			job.RecordStep()
		})
	})
}

// getCopyPacing returns nil during a recovery, when no request can be answered anyway.
func (r *Replica) getCopyPacing() pacing.Policy {
	if r.host.Active {
		return r.host.Pacing
	}
	return nil
}

// serveCopy fills reply off the event loop and sends it. The limits on a peer's
// open scans and fetches cap the share of the disk that copies take.
func (r *Replica) serveCopy(kind host.WorkKind, from host.Peer, openCount *int, limit int, reply wire.Message, header *wire.CopyHeader, read func(*pacing.Pacer) error) {
	h := r.host
	if *openCount >= limit {
		return
	}
	*openCount++
	var err error
	policy := r.getCopyPacing()
	h.Environment.Offload(kind, func() { err = read(policy.StartJob()) }, func() {
		*openCount--
		if err != nil {
			h.Fail(fmt.Errorf("read the log for %s: %w", from.Node, err))
			return
		}
		header.Dependency, header.RelocationEnd = h.DependOn(h.Registry.Size()), max(h.Store.GetRelocationEnd(), r.getCoverageEnd())
		header.Covered = r.listCovered()
		h.Send(from, reply)
	})
}
