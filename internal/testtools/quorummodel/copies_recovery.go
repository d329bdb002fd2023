package quorummodel

// isSuperseded is the fence rule: joined has a fence for a later incarnation which the disk at index did not start.
func (m *copiesModel) isSuperseded(s *copiesState, index int, joined *disk) bool {
	slot, d := getDiskSlot(index), &s.disks[index]
	if slot >= m.copyableCount || m.omitsFenceRule {
		return false
	}
	fence, threshold := joined.fences[slot], d.lastActive
	if m.comparesWithLastStart {
		threshold = d.getLastStart()
	}
	return fence > threshold && d.started>>(fence-1)&1 == 0
}

// evaluateRecovery applies the rules to the recovery of the disk at ownIndex. members includes that disk.
func (m *copiesModel) evaluateRecovery(s *copiesState, ownIndex int, members diskSet, joined *disk) (isPermitted, isReplaced bool) {
	set := readSet{ownerCount: members.countDisks()}
	for index := range members.iterateIndexes {
		d := &s.disks[index]
		if d.hasMissedRestore {
			return false, false // The logs must agree first. A recovery among such disks alone changes nothing.
		}
		isActive := d.isActive && index != ownIndex
		isVouched := m.copyKind != copyUnvouched || getDiskSlot(index) >= m.copyableCount || isActive
		if d.distrust == distrustReplaced || m.isSuperseded(s, index, joined) {
			set.replacedCount++
			isReplaced = isReplaced || index == ownIndex
		} else if d.distrust == distrustNone && isVouched {
			set.trustedCount++
			if isActive {
				set.activeCount++
			}
		}
	}
	return m.canRecover(m.groupSize, set), isReplaced
}

func (m *copiesModel) visitRecovery(s *copiesState, index int, peers diskSet, visit func(copiesState, step)) {
	slot, members := getDiskSlot(index), peers|1<<index
	joined := m.joinDisks(s, members)
	isPermitted, isReplaced := m.evaluateRecovery(s, index, members, &joined)
	if !isPermitted {
		return
	}
	started := *s
	started.stopProcess(index)
	if m.assignAddresses(&started, members); !m.isStateWithinBound(&started) {
		return
	}
	if slot >= m.copyableCount {
		m.completeRecovery(&started, index, members, 0)
		visit(started, newDiskStep(1<<index, "recovers from", peers))
		return
	}
	if isReplaced && !m.omitsDurableDistrust {
		started.disks[index].distrust = distrustReplaced
	}
	for rank := max(joined.reserved[slot], joined.fences[slot], s.disks[index].getLastStart()) + 1; rank <= s.rankCounts[slot]+1; rank++ {
		next := started
		m.insertRank(&next, index, rank)
		for member := range members.iterateIndexes {
			next.disks[member].reserved[slot] = rank
		}
		if int(s.splitCount) < m.splitCount {
			visit(beginSplitRecovery(next, index, members, rank), newDiskStep(1<<index, "reserves at", peers))
		}
		m.completeRecovery(&next, index, members, rank)
		visit(next, newDiskStep(1<<index, "recovers from", peers))
	}
}

func beginSplitRecovery(s copiesState, index int, members diskSet, rank uint8) copiesState {
	machine := index / firstCopyIndex
	s.splitCount++
	s.splits[machine] = splitRecovery{uint8(index), rank}
	s.clearSelection(1 << machine)
	for member := range members.iterateIndexes {
		s.disks[member].selectedBy |= 1 << machine
	}
	return s
}

// visitLateFences delivers the fence of a split recovery to the disk at index.
func (m *copiesModel) visitLateFences(s *copiesState, index int, visit func(copiesState, step)) {
	d := &s.disks[index]
	for _, split := range s.splits {
		if slot := getDiskSlot(int(split.index)); slot != getDiskSlot(index) && d.fences[slot] < split.rank && d.reserved[slot] >= split.rank {
			next := *s
			next.disks[index].fences[slot] = split.rank
			m.assignAddresses(&next, 1<<index)
			visit(next, newDiskStep(1<<split.index, "fences only at", 1<<index))
		}
	}
}

// visitSplitCompletion applies the rules again to the fence replies, in which the recovery's own fence hides every lower one.
func (m *copiesModel) visitSplitCompletion(s copiesState, machine int, visit func(copiesState, step)) {
	var members diskSet
	for index := range s.disks {
		members |= diskSet(s.disks[index].selectedBy>>machine&1) << index
	}
	if members == 0 {
		return
	}
	index, rank := int(s.splits[machine].index), s.splits[machine].rank
	slot, joined := getDiskSlot(index), m.joinDisks(&s, members)
	if joined.fences[slot] > rank || joined.reserved[slot] > rank && !m.ignoresHigherReservation {
		return
	}
	joined.fences[slot] = rank
	if isPermitted, _ := m.evaluateRecovery(&s, index, members, &joined); !isPermitted {
		return
	}
	if m.assignAddresses(&s, members); m.isStateWithinBound(&s) {
		s.clearSelection(1 << machine)
		s.splits[machine] = splitRecovery{}
		m.completeRecovery(&s, index, members, rank)
		visit(s, newDiskStep(1<<index, "completes its recovery from", members&^(1<<index)))
	}
}

func (m *copiesModel) completeRecovery(s *copiesState, index int, members diskSet, rank uint8) {
	slot, own, joined := getDiskSlot(index), &s.disks[index], m.joinDisks(s, members)
	own.hasDigest, own.reserved, own.distrust, own.isActive, own.isSilent = joined.hasDigest, joined.reserved, distrustNone, true, false
	if !m.omitsFenceCopy {
		own.fences = joined.fences
	}
	if slot >= m.copyableCount {
		return
	}
	for member := range members.iterateIndexes {
		s.disks[member].fences[slot] = rank
	}
	own.lastActive, own.started = rank, 0
	if m.isWithinBound != nil {
		s.staleSlots &^= 1 << slot
		s.copyIsCurrent = s.copyIsCurrent&^(1<<slot) | uint8(index/firstCopyIndex)<<slot
	}
}

func (m *copiesModel) hasIncarnationLeft(s *copiesState) bool {
	return int(s.rankCounts[0]+s.rankCounts[1]+s.rankCounts[2]) < m.incarnationCount
}

// insertRank shifts the ranks from rank upward for a new incarnation, and records that the disk at index has started it.
func (m *copiesModel) insertRank(s *copiesState, index int, rank uint8) {
	slot := getDiskSlot(index)
	shiftRank := func(value *uint8) {
		if *value >= rank {
			*value++
		}
	}
	for other := range s.disks {
		d := &s.disks[other]
		shiftRank(&d.fences[slot])
		shiftRank(&d.reserved[slot])
		if getDiskSlot(other) == slot {
			shiftRank(&d.lastActive)
			d.started = d.started&(1<<(rank-1)-1) | d.started>>(rank-1)<<rank
		}
	}
	for machine := range s.splits {
		if split := &s.splits[machine]; getDiskSlot(int(split.index)) == slot {
			shiftRank(&split.rank)
		}
	}
	if m.keepsOnlyLastStart {
		s.disks[index].started = 0
	}
	s.disks[index].started |= 1 << (rank - 1)
	s.rankCounts[slot]++
}
