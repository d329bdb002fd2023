package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	repairVersion = 1
	// repairTimeout is how long a recovery that could go on waits for a repair, which spares it a comparison of its peers' whole logs.
	repairTimeout = time.Second
)

var repairKey = storage.Key{Space: host.SpaceReplica, Round: 3}

// repairState has the records that a salvage has lost, if it has lost nothing else.
//
// The disk counts as stale until it has each of them again. A record with the lost one's fingerprint
// has the same facts whichever peer sends it, so no peer's disk needs to be current for that.
type repairState struct {
	lost     []storage.Summary
	deadline time.Time
	// isAbandoned means that this process has reset its cursors, so that its copies find the lost records.
	isAbandoned bool
	// end follows the records that this process has repaired.
	end storage.Position
}

func (s *repairState) Code(c *codec.Coder) {
	codec.Version(c, repairVersion)
	codec.Slice(c, &s.lost, func(lost *storage.Summary, c *codec.Coder) {
		codec.Uint(c, &lost.Key.Space)
		codec.Uint(c, &lost.Key.Round)
		codec.Uint64(c, &lost.Fingerprint)
	})
}

// loadRepair returns the end that the log had before any salvage, and whether r.repair has all that the store has lost.
func (r *Replica) loadRepair() (end storage.Position, isComplete bool) {
	h, s := r.host, &r.repair
	h.Load(repairKey, s)
	damage := h.Store.GetDamage()
	if host.MayLackMetadata(damage) || len(s.lost)+len(damage.Lost) > storage.MaxLostRecordCount {
		return h.GetDurableEnd(), h.Store.GetOrigin() == storage.OriginFormatted
	}
	s.lost = append(s.lost, damage.Lost...)
	h.Put(repairKey, 0, s)
	return damage.End, true
}

func (r *Replica) requestRepair() {
	h, request := r.host, new(wire.Repair)
	for _, lost := range r.repair.lost {
		request.Keys = append(request.Keys, lost.Key)
	}
	if len(request.Keys) > 0 {
		h.Broadcast(h.Group, bitset.Only(h.Slot), request)
	}
}

func (r *Replica) handleRepair(from host.Peer, slot int, m *wire.Repair) {
	if len(m.Keys) > storage.MaxLostRecordCount {
		return
	}
	// An orphan may be of another epoch.
	keys := slices.DeleteFunc(slices.Clone(m.Keys), func(key storage.Key) bool { return key.Space >= r.host.Registry.EpochCount() })
	reply := new(wire.RepairReply)
	r.serveCopy(host.WorkCopy, from, &r.servedFetchCounts[slot], 1, reply, &reply.CopyHeader, func(*pacing.Pacer) error {
		for _, key := range keys {
			value, err := r.host.Store.GetCopy(key)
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

func (r *Replica) handleRepairReply(m *wire.RepairReply) {
	h, s := r.host, &r.repair
	lostCount := len(s.lost)
	if lostCount == 0 || r.recovery.IsFencing() {
		return
	}
	s.lost = slices.DeleteFunc(s.lost, func(lost storage.Summary) bool { return r.repairRecord(lost, m.Records) })
	if len(s.lost) == lostCount {
		return
	}
	h.Put(repairKey, 0, s)
	if s.end = h.Store.GetEnd(); len(s.lost) == 0 {
		h.Logger.Info("repaired the damaged records with identical ones from peers")
		r.recovery.RepeatAttempt()
	}
}

// repairRecord reports whether lost is pruned, or is among received and has been joined.
func (r *Replica) repairRecord(lost storage.Summary, received []wire.StoredRecord) bool {
	h := r.host
	if lost.Key.Space >= h.Registry.EpochCount() {
		return false
	}
	if h.FindEpoch(lost.Key).IsPruned(lost.Key.Round) {
		return true
	}
	index := slices.IndexFunc(received, func(stored wire.StoredRecord) bool { return stored.Key == lost.Key })
	if index < 0 {
		return false
	}
	var copied record.Stored
	if h.Decode(lost.Key, received[index].Value, &copied); h.Err() != nil || copied.ComputeFingerprint(&r.fingerprintKey) != lost.Fingerprint {
		return false
	}
	r.joinCopiedRecord(lost.Key, r.loadStored(lost.Key), &copied)
	if len(copied.Record.VoidMarks) == 0 {
		return true
	}
	// A fingerprint omits void marks. The lost record may have had them in place of marks that this
	// node's cursors have passed in other logs, so it takes them as marks, and proves them void again.
	stored := r.auditor.Authenticate(lost.Key, r.loadStored(lost.Key))
	r.saveRecord(h.FindEpoch(lost.Key), lost.Key, stored, stored.JoinVoidMarks(&copied.Record))
	return true
}

// endRepairWait reports whether a recovery that has its peer set may begin to copy.
func (r *Replica) endRepairWait() bool {
	h, s := r.host, &r.repair
	if len(s.lost) == 0 || s.isAbandoned {
		return true
	}
	if s.deadline.IsZero() {
		s.deadline = h.Now.Add(repairTimeout)
	}
	if s.isAbandoned = h.IsDue(s.deadline); s.isAbandoned {
		r.forgetCoverage()
		clear(r.cursors.copied[:])
	}
	return s.isAbandoned
}

// finishRepair runs when a recovery has copied whatever was lost.
func (r *Replica) finishRepair() {
	if len(r.repair.lost) > 0 {
		r.repair = repairState{end: r.host.Store.GetEnd()}
		r.host.Put(repairKey, 0, &r.repair)
	}
}
