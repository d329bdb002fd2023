package quorummodel

func (m *copiesModel) visitDiskFaults(s copiesState, index int, visit func(copiesState, step)) {
	slot, before := getDiskSlot(index), s.disks[index]
	isCopyable := slot < m.copyableCount
	if !m.keepsDisks && (!isCopyable || !m.keepsCopyableDisks) {
		m.visitDiskLosses(s, index, visit)
	}
	if !isCopyable {
		if before.isActive {
			s.disks[index].eraseData()
			s.disks[index].isSilent = true
			visit(s, newDiskStep(1<<index, "reverts silently", 0))
		}
		return
	}
	if m.copyKind != copyEmpty && index == slot && s.rankCounts[slot] == 0 && before.distrust == distrustNone {
		m.visitExactCopy(s, slot, visit)
	}
	if m.comparesWithLastStart && m.hasIncarnationLeft(&s) {
		for rank := before.getLastStart() + 1; rank <= s.rankCounts[slot]+1; rank++ {
			next := s
			next.stopProcess(index)
			m.insertRank(&next, index, rank)
			m.assignAddresses(&next, 1<<index)
			visit(next, newDiskStep(1<<index, "boots and chooses an incarnation", 0))
		}
	}
	if split := s.splits[0]; m.storesStartLate && before.selectedBy&1 != 0 && int(split.index) == index {
		s.stopProcess(index)
		s.disks[index].started &^= 1 << (split.rank - 1)
		visit(s, newDiskStep(1<<index, "loses power before its incarnation is durable", 0))
	}
}

func (m *copiesModel) visitDiskLosses(s copiesState, index int, visit func(copiesState, step)) {
	s.stopProcess(index)
	d := &s.disks[index]
	d.eraseData()
	d.distrust, d.isSilent = max(d.distrust, distrustStale), false
	if m.forgetsReplacement {
		d.distrust = distrustStale
	}
	m.assignAddresses(&s, 1<<index)
	visit(s, newDiskStep(1<<index, "restarts known stale", 0))
	if getDiskSlot(index) < m.copyableCount {
		*d = disk{distrust: distrustReplaced}
		visit(s, newDiskStep(1<<index, "loses its disk and journal", 0))
	}
}

func (m *copiesModel) visitExactCopy(s copiesState, slot int, visit func(copiesState, step)) {
	d, text := &s.disks[firstCopyIndex+slot], "is an exact copy with a true statement"
	*d = s.disks[slot]
	d.isActive, d.selectedBy = false, 0
	if m.copyKind == copyUnvouched {
		d.distrust, text = distrustStale, "is an exact, unvouched copy"
	} else {
		s.stopProcess(slot)
	}
	visit(s, newDiskStep(1<<(firstCopyIndex+slot), text, 0))
}

// restoreOnCopy makes the second machine of slot active with rank 1, of which no original of a copyable owner has a fence.
func (m *copiesModel) restoreOnCopy(s *copiesState, slot int) {
	for index := m.copyableCount; index < diskCount; index++ {
		if index < m.groupSize || index >= firstCopyIndex && getDiskSlot(index) < m.copyableCount {
			s.disks[index].fences[slot], s.disks[index].reserved[slot] = 1, 1
		}
	}
	d := &s.disks[firstCopyIndex+slot]
	d.distrust, d.isActive, d.lastActive = distrustNone, true, 1
	s.rankCounts[slot], s.disks[slot].hasMissedRestore = 1, true
}

func (m *copiesModel) visitRestoreGossip(s copiesState, index int, visit func(copiesState, step)) {
	d := &s.disks[index]
	if !d.hasMissedRestore {
		return
	}
	d.hasMissedRestore = false
	if !m.trustsDiskBeforeRestore {
		d.isActive, d.distrust = false, distrustReplaced
	}
	visit(s, newDiskStep(1<<index, "learns of the restore", 0))
}
