package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	repairVersion = 1
	// repairTimeout is how long a recovery that could go on waits for a repair, which spares it a comparison of its peers' whole logs.
	repairTimeout = time.Second
)

var repairKey = storage.Key{Space: host.SpaceReplica, Round: 3}

// repairer has the records that a salvage has lost, if it has lost nothing else.
//
// The disk counts as stale until it has each of them again. A record with the lost one's fingerprint
// has the same facts whichever peer sends it, so no peer's disk needs to be current for that.
type repairer struct {
	host     *host.Host
	recovery *recovery.Recovery
	copier   *copier

	lost     []storage.Summary
	deadline time.Time
	// isAbandoned means that this process has reset its cursors, so that its copies find the lost records.
	isAbandoned bool
	// end follows the records that this process has repaired.
	end storage.Position
}

func (r *repairer) Code(c *codec.Coder) {
	codec.Version(c, repairVersion)
	codec.Slice(c, &r.lost, func(lost *storage.Summary, c *codec.Coder) {
		codec.Uint(c, &lost.Key.Space)
		codec.Uint(c, &lost.Key.Round)
		codec.Uint64(c, &lost.Fingerprint)
	})
}

// loadRepair returns the end that the log had before any salvage, and whether r.lost has all that the store has lost.
func (r *repairer) loadRepair() (end storage.Position, isComplete bool) {
	h := r.host
	h.Load(repairKey, r)
	damage := h.Store.GetDamage()
	if host.MayLackMetadata(damage) || len(r.lost)+len(damage.Lost) > storage.MaxLostRecordCount {
		return h.GetDurableEnd(), h.Store.GetOrigin() == storage.OriginFormatted
	}
	r.lost = append(r.lost, damage.Lost...)
	h.Put(repairKey, 0, r)
	return damage.End, true
}

func (r *repairer) requestRepair() {
	h, request := r.host, new(wire.Repair)
	for _, lost := range r.lost {
		request.Keys = append(request.Keys, lost.Key)
	}
	if len(request.Keys) > 0 {
		h.Broadcast(h.Group, bitset.Only(h.Slot), request)
	}
}

func (r *repairer) handleRepairReply(m *wire.RepairReply) {
	h := r.host
	lostCount := len(r.lost)
	if lostCount == 0 || r.recovery.IsFencing() {
		return
	}
	r.lost = slices.DeleteFunc(r.lost, func(lost storage.Summary) bool { return r.repairRecord(lost, m.Records) })
	if len(r.lost) == lostCount {
		return
	}
	h.Put(repairKey, 0, r)
	if r.end = h.Store.GetEnd(); len(r.lost) == 0 {
		h.Logger.Info("repaired the damaged records with identical ones from peers")
		r.recovery.RepeatAttempt()
	}
}

// repairRecord reports whether lost is pruned, or is among received and has been joined.
func (r *repairer) repairRecord(lost storage.Summary, received []wire.StoredRecord) bool {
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
	if h.Decode(lost.Key, received[index].Value, &copied); h.Err() != nil || copied.ComputeFingerprint(&r.copier.records.fingerprintKey) != lost.Fingerprint {
		return false
	}
	r.copier.joiner.joinCopiedRecord(lost.Key, r.copier.records.loadStored(lost.Key), &copied)
	if len(copied.Record.VoidMarks) == 0 {
		return true
	}
	// A fingerprint omits void marks. The lost record may have had them in place of marks that this
	// node's cursors have passed in other logs, so it takes them as marks, and proves them void again.
	stored := r.copier.records.loadRecord(lost.Key)
	r.copier.records.saveRecord(h.FindEpoch(lost.Key), lost.Key, stored, stored.JoinVoidMarks(&copied.Record))
	return true
}

// endRepairWait reports whether a recovery that has its peer set may begin to copy.
func (r *repairer) endRepairWait() bool {
	h := r.host
	if len(r.lost) == 0 || r.isAbandoned {
		return true
	}
	if r.deadline.IsZero() {
		r.deadline = h.Now.Add(repairTimeout)
	}
	if r.isAbandoned = h.IsDue(r.deadline); r.isAbandoned {
		r.copier.forgetCoverage()
		clear(r.copier.cursors.copied[:])
	}
	return r.isAbandoned
}

// finishRepair runs when a recovery has copied whatever was lost.
func (r *repairer) finishRepair() {
	if len(r.lost) > 0 {
		r.lost, r.deadline, r.isAbandoned, r.end = nil, time.Time{}, false, r.host.Store.GetEnd()
		r.host.Put(repairKey, 0, r)
	}
}
