package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// recoveredRecords implements recovery.Records, which documents the methods.
type recoveredRecords struct{ *Replica }

func (r recoveredRecords) GetBoot() wire.BootID { return r.boot }

func (r recoveredRecords) BeginBoot() { r.beginBoot(r.host.GetDurableEnd()) }

func (r recoveredRecords) ForgetBoots(keptCount int) { r.keepBoots(keptCount) }

func (r recoveredRecords) GetCursor(slot int) wire.Cursor { return r.cursors.copied[slot] }

func (r recoveredRecords) IsCursorVoid(cursor wire.Cursor) bool {
	return cursor.Position > 0 && r.resolveCursor(cursor) == 0
}

func (r recoveredRecords) HasLostRecords() bool { return len(r.repair.lost) > 0 }

func (r recoveredRecords) RequestRepair() { r.requestRepair() }

func (r recoveredRecords) EndRepairWait() bool { return r.endRepairWait() }

func (r recoveredRecords) BeginRecovery() { r.captureLastActive() }

func (r recoveredRecords) SaveIncarnation(incarnation quorum.Incarnation) {
	r.saveLastActive(incarnation)
	r.discardEarlyKeys()
}

func (r recoveredRecords) StartCopy(slot int, reply *wire.FenceReply) {
	r.rechecks.clocks.recordSample(slot, reply.UnixMilli, r.host.Now)
	r.fenceEnds[slot] = reply.End
	r.startCopy(slot, reply.End, r.host.Now)
	r.startStatementCopy(slot, reply.End.Boot)
	r.restartEarlySource(slot)
	r.refill.observeFence(slot, reply)
}

func (r recoveredRecords) GetCopyState(slot int) recovery.CopyState {
	switch statements := &r.statementCopies[slot]; {
	case r.hasCopied(slot, r.fenceEnds[slot]) && statements.isComplete:
		return recovery.CopyComplete
	case r.sources[slot].isCopying || statements.isRunning:
		return recovery.CopyRunning
	}
	return recovery.CopyAbandoned
}

func (r recoveredRecords) GetStatementSources() (sources quorum.Slots) {
	for slot := range r.host.Layout.Replicas {
		if r.statementCopies[slot].isComplete {
			sources |= bitset.Only(slot)
		}
	}
	return sources
}

func (r recoveredRecords) GetRefillProgress() (importedSize, totalSize uint64) {
	return min(r.refill.importedSize, r.refill.export.Size), r.refill.export.Size
}

func (r recoveredRecords) BeginEarlyVotes() { r.earlyKeys = newEarlyKeys() }

func (r recoveredRecords) FinishRecovery() {
	r.discardEarlyKeys()
	r.saveCursors() // A repair that was abandoned has reset them.
	r.renewDisputes()
	r.releaseLastActive()
	r.refill.finishRefill()
	r.finishRepair()
	clear(r.statementCopies[:])
}

func (r recoveredRecords) StartAntiEntropy(slot int, end wire.Cursor) {
	if !r.sources[slot].isCopying {
		r.startCopy(slot, end, r.host.Now.Add(antiEntropyDelay))
	}
}
