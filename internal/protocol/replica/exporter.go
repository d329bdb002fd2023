package replica

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// exportHashBitCount low bits of an export's ID are a hash. The others count the exports.
const exportHashBitCount = 48

// exporter is the source's side of its peers' refills.
type exporter struct {
	host    *host.Host
	cursors *cursorState
	copier  *copier
	// replies has, by slot, the last answer to an ExportRequest.
	replies        [topology.MaxReplicas]wire.ExportReply
	openReadCounts [topology.MaxReplicas]int
	buffers        reuse.FreeList[[]byte]
}

func (e *exporter) handleExportRequest(from host.Peer, slot int, m *wire.ExportRequest) {
	h, reply := e.host, &e.replies[slot]
	if reply.ID != m.ID {
		if *reply = (wire.ExportReply{ID: m.ID}); !e.copier.hasOmittedRecords() {
			reply.Export = e.createExport(m.ID)
			e.cursors.saveServedCursor(slot, reply.Export.End)
		}
	}
	h.SendWhenDurable(from, reply)
}

// createExport hashes the peer's request into the ID, because a reverted process repeats its own random values.
func (e *exporter) createExport(request wire.RequestID) wire.Export {
	h, s := e.host, &e.copier.coverage
	end := wire.Cursor{Boot: e.cursors.boot, Position: h.Store.GetEnd()}
	count := slices.Max(slices.Concat(s.covered, exportSet{0}))>>exportHashBitCount + 1
	hash := xxhash.Sum64(fmt.Append(nil, request, end, h.Now.UnixNano()))
	id := count<<exportHashBitCount | wire.ExportID(hash>>(64-exportHashBitCount)|1)
	s.covered, s.created = s.covered.addExports(id), s.created.addExports(id)
	e.copier.saveCoverage()
	return wire.Export{ID: id, End: end, Size: h.Store.GetLogSize(), Copied: slices.Clone(e.cursors.copied[:h.Layout.Replicas])}
}

func (e *exporter) handleRangeRead(from host.Peer, slot int, m *wire.RangeRead) {
	h, reply := e.host, &wire.RangeReply{Request: *m}
	switch {
	case !slices.Contains(e.copier.coverage.created, m.Export) || !e.cursors.hasServed(slot, m.Horizon):
		reply.Dependency = h.DependOn(0)
		h.Send(from, reply)
		return
	case m.From >= m.To || m.To-m.From > maxRangeSize || m.To > h.GetDurableEnd() || e.openReadCounts[slot] == maxOpenRangeReads:
		return
	}
	e.openReadCounts[slot]++
	var hasOrphan bool
	var err error
	buffer, epochCount, policy := e.buffers.Take(), h.Registry.EpochCount(), getCopyPacing(h)
	h.Environment.Offload(host.WorkCopy, func() {
		reply.Records = (*buffer)[:0]
		hasOrphan, err = readRange(h.Store, policy.StartJob(), reply, epochCount)
	}, func() {
		e.openReadCounts[slot]--
		defer e.buffers.Add(buffer)
		if *buffer = reply.Records; err != nil {
			h.Fail(fmt.Errorf("read the log for %s: %w", from.Node, err))
			return
		}
		if reply.Dependency = h.DependOn(h.Registry.Size()); !hasOrphan {
			reply.Horizon = e.raiseHorizon(slot, m.Horizon)
		}
		if reply.Horizon == m.Horizon {
			h.Send(from, reply)
		} else {
			h.SendWhenDurable(from, reply)
		}
	})
}

// raiseHorizon returns a cursor of this start that follows horizon and every relocated record.
func (e *exporter) raiseHorizon(slot int, horizon wire.Cursor) wire.Cursor {
	if horizon.Boot != e.cursors.boot {
		horizon = e.cursors.boots[len(e.cursors.boots)-1].start
	}
	horizon.Position = max(horizon.Position, e.host.Store.GetRelocationEnd())
	e.cursors.saveServedCursor(slot, horizon)
	return horizon
}

// readRange fills reply, and reports whether the range has an orphan (orphans.go). It runs off the loop.
func readRange(store host.Store, job *pacing.Pacer, reply *wire.RangeReply, epochCount uint32) (hasOrphan bool, err error) {
	var coder codec.Coder
	var decoded record.Stored
	reply.Next, err = store.ReadRange(reply.Request.From, reply.Request.To, func(stored storage.Record) {
		if stored.Key.Space < host.FirstMetadataSpace {
			hasOrphan = hasOrphan || stored.Key.Space >= epochCount
			isContested := coder.Decode(stored.Value, &decoded) != nil || decoded.Record.GetConflicting() != 0 || len(decoded.Record.VoidMarks) > 0
			reply.Records = wire.AppendRangeRecord(reply.Records, &wire.RangeRecord{Record: stored, IsContested: isContested})
		}
		job.RecordStep()
	})
	return hasOrphan, err
}
