package simulation

import (
	"math/rand/v2"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/antientropy"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// copyConfig makes copies of a few records behave like those of a large store.
// With the zero value, they only follow the log.
type copyConfig struct {
	limits antientropy.Limits
	// The probabilities that a store opens converting, and that a page of a scan omits superseded versions.
	conversionRate, omissionRate float64
}

func drawCopyConfig(random *rand.Rand) copyConfig {
	return copyConfig{
		limits: antientropy.Limits{
			MinComparedDistance: drawElement[storage.Position](random, 1, 2<<10, 2<<10, 1<<30),
			PartCount:           drawElement(random, 2, 2, 3, 4),
			MaxLeafKeyCount:     drawElement[uint64](random, 0, 1, 1, 2),
			MaxSpanCount:        drawElement(random, 2, 4, 64, 64),
			MinLeasedKeyCount:   drawElement[uint64](random, 1, 3, 1<<30),
		},
		conversionRate: drawElement(random, 0, 0, 0.3),
		omissionRate:   drawElement(random, 0, 0.5, 1),
	}
}

// damageRecords returns records without a random share. A repair that has the index leaves
// tombstones instead, so that no older version reappears.
func (m *mesh) damageRecords(records []logRecord, lossRate float64) (salvaged []logRecord) {
	leavesTombstones := m.drawBool(0.5)
	for _, stored := range records {
		if !m.drawBool(lossRate) {
			salvaged = append(salvaged, stored)
		} else if leavesTombstones {
			m.mark(tombstone)
			salvaged = append(salvaged, logRecord{Summary: storage.Summary{Key: stored.Key, Position: stored.Position}})
		}
	}
	return salvaged
}

// checkCursors checks each cursor that p has saved since the last call.
func (p *process) checkCursors() {
	for slot, checked := range p.checkedCursors {
		cursor := p.verifier.Replica.GetCursor(slot)
		if cursor == checked || p.verifier.Err() != nil {
			continue
		}
		p.checkedCursors[slot] = cursor
		for _, peer := range p.mesh.processes {
			// A resumed process has reused positions of its log.
			if peer.boot == cursor.Boot && peer.resumeCount == 0 {
				p.checkCursor(peer, cursor)
			}
		}
	}
}

// checkCursor requires that p has joined every record that peer held at cursor.
func (p *process) checkCursor(peer *process, cursor wire.Cursor) {
	isChecked := map[storage.Key]bool{}
	for _, held := range slices.Backward(slices.Concat(peer.store.removed, peer.store.records)) {
		if held.Position >= cursor.Position || held.Key.Space >= host.FirstMetadataSpace || isChecked[held.Key] {
			continue
		}
		isChecked[held.Key] = true
		if epoch := p.verifier.FindEpoch(held.Key); held.isTombstone() || peer.store.pruned.Contains(held.Key) ||
			p.store.pruned.Contains(held.Key) || epoch != nil && epoch.IsPruned(held.Key.Round) {
			continue
		}
		own := p.store.findRecord(held.Key)
		if own == nil || own.Fingerprint != held.Fingerprint && own.decodeValue().Join(held.decodeValue()) {
			reportViolation("a cursor", "%s has copied %s up to %d, but lacks its record %+v", p, peer, cursor.Position, held.Summary)
		}
	}
}

func (r *logRecord) decodeValue() *record.Record {
	decoded := new(record.Record)
	if err := codec.Decode(r.value, decoded); err != nil {
		reportViolation("the disk format", "record of %+v: %v", r.Key, err)
	}
	return decoded
}
