package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// recoveredRecords implements recovery.Records, which documents the methods.
type recoveredRecords struct{ *Replica }

func (r recoveredRecords) GetBoot() wire.BootID { return r.cursors.boot }

func (r recoveredRecords) BeginBoot() { r.cursors.beginBoot(r.host.GetDurableEnd()) }

func (r recoveredRecords) ForgetBoots(keptCount int) { r.cursors.keepBoots(keptCount) }

func (r recoveredRecords) GetCursor(slot int) wire.Cursor { return r.cursors.copied[slot] }

func (r recoveredRecords) IsCursorVoid(cursor wire.Cursor) bool {
	return cursor.Position > 0 && r.cursors.resolveCursor(cursor) == 0
}

func (r recoveredRecords) HasLostRecords() bool { return len(r.copier.repair.lost) > 0 }

func (r recoveredRecords) RequestRepair() { r.copier.repair.requestRepair() }

func (r recoveredRecords) EndRepairWait() bool { return r.copier.repair.endRepairWait() }

func (r recoveredRecords) BeginRecovery() { r.disputes.lastActive.capture() }

func (r recoveredRecords) SaveIncarnation(incarnation quorum.Incarnation) {
	r.disputes.lastActive.saveSuccessor(incarnation)
	r.Keys.discardEarlyKeys()
}

func (r recoveredRecords) StartCopy(slot int, reply *wire.FenceReply) {
	r.rechecks.clocks.recordSample(slot, reply.UnixMilli, r.host.Now)
	r.fenceEnds[slot] = reply.End
	r.copier.startCopy(slot, reply.End, r.host.Now)
	r.statementCopier.startStatementCopy(slot, reply.End.Boot)
	r.Keys.restartEarlySource(slot, reply.End.Boot)
	r.copier.refill.observeFence(slot, reply)
}

func (r recoveredRecords) GetCopyState(slot int) recovery.CopyState {
	switch statements := &r.statementCopier.copies[slot]; {
	case r.cursors.hasCopied(slot, r.fenceEnds[slot]) && statements.isComplete:
		return recovery.CopyComplete
	case r.copier.sources[slot].isCopying || statements.isRunning:
		return recovery.CopyRunning
	}
	return recovery.CopyAbandoned
}

func (r recoveredRecords) GetStatementSources() (sources quorum.Slots) {
	for slot := range r.host.Layout.Replicas {
		if r.statementCopier.copies[slot].isComplete {
			sources |= bitset.Only(slot)
		}
	}
	return sources
}

func (r recoveredRecords) GetRefillProgress() (importedSize, totalSize uint64) {
	return min(r.copier.refill.importedSize, r.copier.refill.export.Size), r.copier.refill.export.Size
}

func (r recoveredRecords) BeginEarlyVotes() { r.Keys.earlyKeys = newEarlyKeys() }

func (r recoveredRecords) FinishRecovery() {
	r.Keys.discardEarlyKeys()
	r.cursors.saveCursors() // A repair that was abandoned has reset them.
	r.disputes.renewDisputes()
	r.disputes.lastActive.release()
	if r.endorsedEpochs.finishRecovery(r.host, r.recovery.IsKnownStale()); r.recovery.IsKnownStale() {
		r.clockHistory.savedUnixMilli = 0 // The age of an old disk is no gap of the group's time.
	}
	r.copier.refill.finishRefill()
	r.copier.repair.finishRepair()
	clear(r.statementCopier.copies[:])
}

func (r recoveredRecords) StartAntiEntropy(slot int, end wire.Cursor) {
	if !r.copier.sources[slot].isCopying {
		r.copier.startCopy(slot, end, r.host.Now.Add(antiEntropyDelay))
	}
}
