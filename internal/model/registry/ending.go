package registry

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// The authority ends a committee by sealing its highest epoch. If a restore has sealed that epoch already, the seal
// changes no state, and no log would take it. An end record is the seal together with its hash as a resolved update,
// which is new once. So the log, its backups and every copy of the admin directory learn of the end.

// endRecordBatchSize keeps an update of end records within MaxUpdateBytes.
const endRecordBatchSize = 512

func hashEnd(name string, number uint64) UpdateHash {
	return HashUpdate(codec.Append(nil, &Update{Seals: []Range{{Committee: name, Epoch: number, ThroughRound: AllRounds}}}))
}

// HasEndRecord reports whether the log has an end record for epoch.
func (s *State) HasEndRecord(epoch *Epoch) bool {
	return s.LostUpdates.IsResolved(hashEnd(epoch.Name, epoch.Number))
}

// ListUnrecordedEnds returns the seals of update that end a committee whose highest epoch a restore has sealed, and that lack an end record.
func (s *State) ListUnrecordedEnds(update *Update) []Range {
	highestAdded := map[string]uint64{}
	for _, committee := range update.Committees {
		highestAdded[committee.Name] = max(highestAdded[committee.Name], committee.Epoch)
	}
	return slices.DeleteFunc(slices.Clone(update.Seals), func(seal Range) bool {
		if seal.ThroughRound != AllRounds || seal.Epoch < highestAdded[seal.Committee] || s.Epochs.HasSuccessor(seal.Committee, seal.Epoch) {
			return true
		}
		epoch := s.FindEpoch(seal.Committee, seal.Epoch)
		return epoch == nil || !epoch.IsRestored() || s.HasEndRecord(epoch)
	})
}

// BuildEndRecords returns the updates for a result of ListUnrecordedEnds.
func BuildEndRecords(seals []Range) (updates []*Update) {
	for batch := range slices.Chunk(seals, endRecordBatchSize) {
		update := &Update{Seals: batch}
		for _, seal := range batch {
			update.Rollback.ResolvedUpdates = append(update.Rollback.ResolvedUpdates, hashEnd(seal.Committee, seal.Epoch))
		}
		updates = append(updates, update)
	}
	return updates
}
