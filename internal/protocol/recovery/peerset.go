package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

func (r *Recovery) getOtherOwners() quorum.Slots {
	return (bitset.Only(r.host.Layout.Replicas) - 1) &^ bitset.Only(r.host.Slot)
}

// selectAnswered returns the peers that hold the reservation, and for which isSelected is true.
func (r *Recovery) selectAnswered(isSelected func(slot int) bool) (selected quorum.Slots) {
	for slot, reply := range r.run.reservations {
		if reply != nil && isSelected(slot) {
			selected |= bitset.Only(slot)
		}
	}
	return selected
}

// getReserved returns the peers whose reservations count: no fence, restore or report shows a later state of their nodes.
func (r *Recovery) getReserved() quorum.Slots {
	floor := quorum.Incarnation(r.host.Registry.Groups.GetRestoreID(r.host.Group))
	return r.selectAnswered(func(slot int) bool {
		return r.run.reservations[slot].Incarnation >= max(r.state.Fenced[slot], floor)
	}) &^ r.getResumedPeers()
}

// getResumedPeers returns the peers whose reply is behind a report of the same or a later
// incarnation. They may not have noticed their snapshots yet, and must not be copied. A peer
// whose report merely overtook its reply leaves the set with its next reply.
func (r *Recovery) getResumedPeers() quorum.Slots {
	return r.selectAnswered(func(slot int) bool {
		reply, report := r.run.reservations[slot], r.witness.getLatestReport(slot)
		return report.Incarnation > reply.Incarnation || report.Incarnation == reply.Incarnation && report.Position > reply.ReportedEnd
	})
}

// getUncopyable returns the unvouched peers with registry entries that this node lacks, and takes from them only after a statement.
func (r *Recovery) getUncopyable() quorum.Slots {
	return r.selectAnswered(func(slot int) bool {
		reply := r.run.reservations[slot]
		return r.run.restoreID == 0 && reply.Trust == quorum.Unvouched && reply.Log.Checkpoint.Size > r.host.Registry.Size()
	})
}

// getActivePeers returns the peers that are active and trusted.
func (r *Recovery) getActivePeers() quorum.Slots {
	return r.selectAnswered(func(slot int) bool {
		return r.run.reservations[slot].Active && r.judgeOwner(slot) == quorum.Trusted
	})
}

// selectByTrust returns the owners with trust, among this one and the peers whose reservations count.
func (r *Recovery) selectByTrust(trust quorum.Trust) (selected quorum.Slots) {
	for slot := range (r.getReserved() | bitset.Only(r.host.Slot)).All() {
		if r.judgeOwner(slot) == trust {
			selected |= bitset.Only(slot)
		}
	}
	return selected
}

// getKnownStale returns the owners whose disks are known to be stale, which may include this one.
func (r *Recovery) getKnownStale() quorum.Slots {
	stale := r.getReserved() & r.selectAnswered(func(slot int) bool { return r.judgeOwner(slot).IsKnownStale() })
	if r.isDiskStale() {
		stale |= bitset.Only(r.host.Slot)
	}
	return stale
}

// countOwners counts this node and peers. It counts an unvouched disk as unvouchedTrust.
func (r *Recovery) countOwners(peers quorum.Slots, unvouchedTrust quorum.Trust) (set quorum.ReadSet) {
	active, hasAll := r.getActivePeers(), peers == r.getOtherOwners()
	for slot := range (peers | bitset.Only(r.host.Slot)).All() {
		switch trust := r.judgeOwner(slot); {
		case active.Has(slot):
			set.AddActive()
		case trust == quorum.Trusted && !hasAll && r.isOwnerNew(slot):
			// A first start fences at every owner, so that any one disk can refute a second.
			set.Add(quorum.New)
		case trust == quorum.Unvouched && unvouchedTrust != quorum.Trusted && r.hasAcceptedValue(slot):
			// The recovery omits that value, although it may be chosen, so the owner must not count.
			set.Add(quorum.Replaced)
		case trust == quorum.Unvouched:
			set.Add(unvouchedTrust)
		default:
			set.Add(trust)
		}
	}
	return set
}

// canRecoverFrom reports whether this disk and those of peers have every acknowledged write, or all that a restore can save.
func (r *Recovery) canRecoverFrom(peers quorum.Slots) bool {
	layout, set := r.host.Layout, r.countOwners(peers, quorum.Unvouched)
	if r.run.restoreID != 0 && set.ActiveCount < layout.RecoveryQuorum() {
		return peers == r.getOtherOwners()
	}
	return set.IsSufficient(layout)
}

// choosePeerSet sets the peers to fence and copy, and reports whether it could.
func (r *Recovery) choosePeerSet() bool {
	a, reserved := &r.run, r.getReserved()&^r.getUncopyable()
	active := reserved & r.getActivePeers()
	a.isColdStart = active.Count() < r.host.Layout.RecoveryQuorum()
	switch intact := reserved &^ r.getKnownStale(); {
	case r.isReinstalled() || a.isColdStart && r.log.MayBeAbandoned():
		return false
	case !a.isColdStart:
		a.peers = active
	case r.canRecoverFrom(intact):
		// A stale disk would only add the comparison of its whole log, and perhaps a rehearsal's facts.
		a.peers = intact
	case r.canRecoverFrom(reserved):
		a.peers = reserved
	default:
		return false
	}
	return r.endAnswerWait(reserved)
}

// endAnswerWait reports whether a recovery whose reservations suffice has waited long enough for further answers. Those
// protect against a false declaration. A stale node waits for its witnesses too, because its active peers may have been rolled back with it.
func (r *Recovery) endAnswerWait(reserved quorum.Slots) bool {
	h, a := r.host, &r.run
	if a.answerDeadline.IsZero() {
		a.answerDeadline = h.Now.Add(coldStartTimeout)
	}
	deadline, needsWitnesses := a.answerDeadline, a.isColdStart || r.state.KnownStale
	if !needsWitnesses {
		deadline = deadline.Add(sparePeerTimeout - coldStartTimeout)
	}
	missing := r.getOtherOwners() &^ reserved
	if h.IsDue(deadline) {
		a.absent, a.hasAwaitedWitnesses = missing, a.hasAwaitedWitnesses || needsWitnesses
	}
	return missing&^a.absent == 0 && (!needsWitnesses || a.hasAwaitedWitnesses || r.hasAllWitnessAnswers())
}

// hasCopiedEnough reports whether the recovery may end.
func (r *Recovery) hasCopiedEnough() bool { return r.hasReadEnough(r.getCopied()) }

// hasReadEnough reports whether the fenced peers in copied suffice. With an active majority, it need not wait for the slowest
// copy. A cold start copies every peer, but waits only briefly for the comparison of a whole log that it does not need.
func (r *Recovery) hasReadEnough(copied quorum.Slots) bool {
	h, a := r.host, &r.run
	switch {
	case !r.canRecoverFrom(copied):
		return false
	case copied == a.peers:
		return true
	case !a.isColdStart:
		return copied.Count() >= h.Layout.RecoveryQuorum()
	}
	return a.peers&^copied&^a.fullyCompared == 0 && h.IsDue(a.comparisonDeadline)
}

// getCopied returns the fenced peers whose records have all been joined.
func (r *Recovery) getCopied() quorum.Slots {
	var copied quorum.Slots
	for slot := range r.run.fenced.All() {
		if r.records.GetCopyState(slot) == CopyComplete {
			copied |= bitset.Only(slot)
		}
	}
	return copied
}

// rejectUncheckedLog reports whether only this node's untrusted disk has some registry entries, and sets the store aside if that lasts.
// The peers take none of those, and need none: outside a restore, a trusted disk of the peer set has each acknowledged write.
// During a restore the node keeps its store, and waits for an approval of its log or for a fork.
func (r *Recovery) rejectUncheckedLog() bool {
	switch a := &r.run; {
	case !r.hasUncheckedEntries(a.peers):
		return false
	case r.host.IsRestorePending():
	case a.isColdStart && r.judgeAnchor() == quorum.Unvouched:
		// Without an active majority the peers cannot choose the entries again, so they may be real.
	case a.followsUncheckedLogWait:
		r.log.RejectUncheckedEntries(r.getTrustedLogSize(a.peers))
	case a.uncheckedLogDeadline.IsZero():
		a.uncheckedLogDeadline = r.host.Now.Add(uncheckedLogTimeout)
	case !r.host.IsDue(a.uncheckedLogDeadline):
	case r.judgeAnchor() == quorum.Unvouched:
		// The disk is probably intact, and no timeout bounds the time in which its peers learn a chosen entry.
		id := a.id
		a.uncheckedLogDeadline = r.host.Now.Add(uncheckedLogTimeout)
		r.log.Syncer.RefuteLastEntry(func() {
			if r.state.Recovering && a.id == id && !a.isFencing {
				r.endUncheckedLogWait()
			}
		})
	default:
		r.endUncheckedLogWait()
	}
	return true
}

// endUncheckedLogWait begins the attempt that decides, because the replies to this one may be as old as the wait.
func (r *Recovery) endUncheckedLogWait() {
	r.startAttempt()
	r.run.followsUncheckedLogWait = true
}

// hasUncheckedEntries reports whether this node's untrusted disk has registry entries that the trusted among peers lack, and no order covers them.
func (r *Recovery) hasUncheckedEntries(peers quorum.Slots) bool {
	return r.judgeAnchor() != quorum.Trusted && r.run.restoreID == 0 && r.log.HasUncheckedEntries(r.getTrustedLogSize(peers))
}

func (r *Recovery) getTrustedLogSize(peers quorum.Slots) (size uint64) {
	for slot := range peers.All() {
		if r.judgeOwner(slot) == quorum.Trusted {
			size = max(size, r.run.reservations[slot].Log.Checkpoint.Size)
		}
	}
	return size
}
