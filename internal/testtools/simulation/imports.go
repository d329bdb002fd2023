package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/replica"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// importChecker observes the exports from which empty disks refill.
type importChecker struct {
	isEnabled bool
	exports   map[wire.ExportID]*observedExport
}

type observedExport struct {
	// source is the exported store.
	source disk
	// coveringProcesses have claimed all of its records.
	coveringProcesses []*process
	// importer has sent the first RangeRead.
	importer *process
}

// getLimits gives a log of a few kilobytes several ranges and batches.
func (c *importChecker) getLimits() replica.RefillLimits {
	if !c.isEnabled {
		return replica.RefillLimits{}
	}
	return replica.RefillLimits{MinLogSize: 1024, MaxRangeSize: 2048, MaxBatchSize: 16 << 10}
}

func (c *importChecker) observeMessage(p *process, message wire.Message) {
	switch m := message.(type) {
	case *wire.ExportReply:
		if c.exports == nil {
			c.exports = make(map[wire.ExportID]*observedExport)
		}
		if c.exports[m.Export.ID] == nil {
			source := p.store.image
			source.records = slices.DeleteFunc(slices.Clone(source.records), func(r logRecord) bool { return r.Position >= m.Export.End.Position })
			c.exports[m.Export.ID] = &observedExport{source: disk{image: source}}
		}
	case *wire.RangeRead:
		export := c.exports[m.Export]
		if export.importer == nil {
			export.importer = p
		}
		p.mesh.markIf(resumedImport, export.importer != p)
	case *wire.Scan:
		p.mesh.markIf(inheritedCursor, int(m.Reader) != p.verifier.Slot && m.From.Position > 0)
		for _, id := range m.Covered {
			if export := c.exports[id]; export != nil && !slices.Contains(export.coveringProcesses, p) {
				export.coveringProcesses = append(export.coveringProcesses, p)
				export.checkCoverage(p)
			}
		}
	}
}

// checkCoverage requires that p has each mark of an acceptance that the export has.
func (e *observedExport) checkCoverage(p *process) {
	k, own := p.mesh.checker, &disk{image: p.store.image}
	for _, history := range k.histories {
		if history.accepted == nil || k.locateKey(history.key) != p.node.group || k.mayLackHistory(history.key) {
			continue
		}
		if digest := history.accepted.digest; hasMark(k.loadDurableRecord(&e.source, history.key), digest) && !hasMark(k.loadDurableRecord(own, history.key), digest) {
			reportViolation("the coverage of exports", "%s claims an export, but lacks its mark for the accepted %s", p, history.accepted.submission)
		}
	}
}

func (s *store) GetLogSize() uint64 { return uint64(s.end) }

func (s *store) IsIndexBehind() bool { return s.process.mesh.drawBool(0.1) }

func (s *store) ReadRange(from, to storage.Position, visit func(storage.Record)) (storage.Position, error) {
	if s.isReadFailing {
		return from, errInjected
	}
	for _, stored := range s.records {
		if stored.Position >= to {
			return stored.Position, nil
		}
		if stored.Position >= from && !s.pruned.Contains(stored.Key) {
			visit(storage.Record{Key: stored.Key, Fingerprint: stored.Fingerprint, Value: stored.value})
		}
	}
	return to, nil
}

func (s *store) PutBatch(header storage.Key, records []storage.Record) storage.Position {
	end := s.end + recordHeaderSize
	for _, added := range records {
		end += storage.Position(recordHeaderSize + len(added.Value))
	}
	s.Put(header, uint64(end), nil)
	for _, added := range records {
		s.checkReplacement(added)
		s.Put(added.Key, added.Fingerprint, added.Value)
		s.records[len(s.records)-1].continuesBatch = true
	}
	return s.end
}

// checkReplacement requires that an imported record has each statement and each accepted mark of the value that it replaces.
func (s *store) checkReplacement(added storage.Record) {
	if added.Key.Space >= host.FirstMetadataSpace {
		return
	}
	p, replaced := s.process, s.findRecord(added.Key)
	p.mesh.mark(importedRecord)
	if epoch := p.verifier.FindEpoch(added.Key); replaced != nil && epoch.ID != registry.CompactedEpochID {
		key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: added.Key.Round}
		before, _ := decodeRecord(epoch, key, replaced.value)
		after, _ := decodeRecord(epoch, key, added.Value)
		accepted := p.mesh.checker.getOrAddHistory(key).accepted
		lacksMark := accepted != nil && hasMark(before, accepted.digest) && !hasMark(after, accepted.digest)
		if before.Marks, before.RecheckUnixMilli = nil, 0; lacksMark || after.Join(before) {
			reportViolation("the growth of records", "%s has imported a record of %s that lacks a part of its earlier value", p, key)
		}
	}
}
