package quorummodel

import "math/bits"

// visitSelections chooses each minimal peer set that the rule permits. A larger one only copies and fences more.
func (m *groupModel) visitSelections(s groupState, index int, visit func(groupState, step)) {
	if m.hasSerialRecoveries && s.selectedAt != [maxRestartCount]uint8{} {
		return
	}
	candidates := uint8(1<<m.groupSize-1) &^ (1 << index)
	// bothCopies has the two processes of one owner, of which a recovery reads at most one.
	var bothCopies uint8
	if s.hasOldCopy && s.getSlot(oldCopyIndex) != index {
		candidates, bothCopies = candidates|1<<oldCopyIndex, 1<<oldCopyIndex|1<<s.getSlot(oldCopyIndex)
	}
	restart := s.owners[index].getIncarnation() - 1
	for peers := candidates; peers != 0; peers = (peers - 1) & candidates {
		isMinimal := (bothCopies == 0 || peers&bothCopies != bothCopies) && m.canRecoverFrom(&s, peers|1<<index)
		for rest := peers; isMinimal && rest != 0; rest &= rest - 1 {
			isMinimal = !m.canRecoverFrom(&s, peers&^(rest&-rest)|1<<index)
		}
		if !isMinimal {
			continue
		}
		next := s
		next.selectedAt[restart] = s.restartCount
		for rest := peers; rest != 0; rest &= rest - 1 {
			next.owners[bits.TrailingZeros8(rest)].selectedBy |= 1 << restart
		}
		visit(next, newStep("%d selects %d peers", index, bits.OnesCount8(peers)))
	}
}

func (m *groupModel) canRecoverFrom(s *groupState, members uint8) bool {
	set := readSet{ownerCount: bits.OnesCount8(members)}
	for ; members != 0; members &= members - 1 {
		o := &s.owners[bits.TrailingZeros8(members)]
		if !o.isUntrusted {
			set.trustedCount++
		}
		if !o.isRecovering {
			set.activeCount++
		}
	}
	return m.canRecover(m.groupSize, set)
}

// visitCopy omits an attempt that is obsolete, because a repeated one has only more facts and fences than a first one.
func (m *groupModel) visitCopy(s groupState, index, peerIndex int, visit func(groupState, step)) {
	own, peer, taken := &s.owners[index], &s.owners[peerIndex], newStep("%d copies %d", index, peerIndex)
	restart := own.getIncarnation() - 1
	if !s.canCopy(peerIndex, restart) {
		return
	}
	bit := uint8(1) << restart
	own.fences |= peer.fences
	if !own.isDisputing && !m.hasEarlyVotes {
		own.facts |= peer.facts
	}
	peer.fences, peer.copiedBy = peer.fences|bit, peer.copiedBy|bit
	if s.isAttemptObsolete(index, restart) {
		return
	}
	if m.hasEarlyVotes {
		m.visitEarlyProgress(s, index, newStep("%d fences %d", index, peerIndex), visit)
		return
	}
	if s.hasFencedAll(restart) {
		s.endSelection(restart)
		own.isRecovering, own.isDisputing, own.isUntrusted, own.fences = false, false, false, own.fences|bit
		taken.format = "%d copies %d and is active"
	}
	visit(s, taken)
}

func (s *groupState) canCopy(peerIndex, restart int) bool {
	peer := &s.owners[peerIndex]
	return (peer.selectedBy&^peer.copiedBy)>>restart&1 != 0 && (peerIndex == oldCopyIndex || s.getLaterRestarts(peerIndex, restart) == 0)
}

// getLaterRestarts returns the restarts of a selected peer's node that have followed the selected incarnation.
func (s *groupState) getLaterRestarts(peerIndex, restart int) uint8 {
	if peerIndex == oldCopyIndex {
		return s.owners[s.getSlot(peerIndex)].restarts &^ s.owners[peerIndex].restarts
	}
	return s.owners[peerIndex].restarts >> s.selectedAt[restart] << s.selectedAt[restart]
}

// isAttemptObsolete reports whether the recovering owner at index has a fence of one of its selected peers.
func (s *groupState) isAttemptObsolete(index, restart int) bool {
	for peerIndex := range s.owners {
		if s.owners[peerIndex].selectedBy>>restart&1 != 0 && s.getLaterRestarts(peerIndex, restart)&s.owners[index].fences != 0 {
			return true
		}
	}
	return false
}

func (s *groupState) endSelection(restart int) {
	s.selectedAt[restart] = 0
	for index := range s.owners {
		s.owners[index].selectedBy &^= 1 << restart
		s.owners[index].copiedBy &^= 1 << restart
		s.owners[index].readBy &^= 1 << restart
	}
}
