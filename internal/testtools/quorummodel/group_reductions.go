package quorummodel

import "slices"

// This file has the reductions of groupModel. Each removes only states that add no behavior.

// eraseSilentState reverts a silent owner after every step, which permits every behavior of fewer reverts.
// Only a dispute depends on what such an owner still has.
func (m *groupModel) eraseSilentState(s *groupState) {
	for index := range s.owners {
		if o := &s.owners[index]; o.silence == silenceOngoing && m.property != propertyVoidMark {
			o.facts, o.fences = 0, o.fences&o.restarts
		}
	}
}

// findIneffectiveCopy returns a pending copy that adds no fact and no needed fence. To take it
// at once permits every behavior of taking it later, so the search omits the other orders.
// The choice among several depends on the owners' states, not on their indexes, so that symmetric states have symmetric successors.
func (s *groupState) findIneffectiveCopy() (bestIndex, bestPeerIndex int, exists bool) {
	var bestRank uint64
	for index := range s.owners {
		own := &s.owners[index]
		restart := own.getIncarnation() - 1
		if !own.isRecovering || s.selectedAt[restart] == 0 || s.isFenceNeeded(own, uint8(restart)) || s.isAttemptObsolete(index, restart) {
			continue
		}
		for peerIndex := range s.owners {
			peer := &s.owners[peerIndex]
			if !s.canCopy(peerIndex, restart) || peer.facts&^own.facts != 0 || peer.fences&^own.fences != 0 || peerIndex == oldCopyIndex {
				continue
			}
			if rank := uint64(own.encodeWord())<<32 | uint64(peer.encodeWord()); !exists || rank < bestRank {
				bestIndex, bestPeerIndex, bestRank, exists = index, peerIndex, rank, true
			}
		}
	}
	return bestIndex, bestPeerIndex, exists
}

// findIneffectiveRead is findIneffectiveCopy for a read. An owner that votes sooner need not vote.
func (m *groupModel) findIneffectiveRead(s *groupState) (bestIndex, bestPeerIndex int, exists bool) {
	var bestRank uint64
	for index := range s.owners {
		own := &s.owners[index]
		if !m.hasEarlyVotes || own.isVoting() {
			continue
		}
		for peerIndex := range oldCopyIndex {
			peer := &s.owners[peerIndex]
			if !m.canRead(s, peerIndex, own.getIncarnation()-1) || peer.facts&^own.facts != 0 {
				continue
			}
			if rank := uint64(own.encodeWord())<<32 | uint64(peer.encodeWord()); !exists || rank < bestRank {
				bestIndex, bestPeerIndex, bestRank, exists = index, peerIndex, rank, true
			}
		}
	}
	return bestIndex, bestPeerIndex, exists
}

// isFenceNeeded reports whether a request, a recovery or an old copy has an incarnation of o from before restart.
func (s *groupState) isFenceNeeded(o *owner, restart uint8) bool {
	for other, selectedAt := range s.selectedAt {
		if o.selectedBy>>other&1 != 0 && restart >= selectedAt {
			return true
		}
	}
	return o.votes[requestX] != 0 && restart >= o.votes[requestX]-1 || o.votes[requestY] != 0 && restart >= o.votes[requestY]-1 ||
		o.hasOldCopy && s.owners[oldCopyIndex].restarts>>restart&1 == 0
}

// eraseUnneededFences erases the fences that can no longer affect a step.
func (s *groupState) eraseUnneededFences() {
	for restart := range s.restartCount {
		o := &s.owners[slices.IndexFunc(s.owners[:], func(o owner) bool { return o.restarts>>restart&1 != 0 })]
		if s.isFenceNeeded(o, restart) {
			continue
		}
		for index := range s.owners {
			s.owners[index].fences &^= 1 << restart
		}
		s.voteFences[requestX] &^= 1 << restart
		s.voteFences[requestY] &^= 1 << restart
	}
}

// canComplete is false if too many owners have the opposite fact, even if each remaining fault erases one.
// Each remaining restart can erase one owner's facts, and can let one more owner become silent.
func (m *groupModel) canComplete(s *groupState, request int) bool {
	if m.property != propertyOneDigest || s.completed&(1<<request) != 0 {
		return true
	}
	remainingCount := m.restartCount - int(s.restartCount)
	voterCount := remainingCount
	if m.isWithinBound(0, 1) {
		voterCount += remainingCount + 1
	}
	if m.isWithinBound(0, 2) {
		voterCount++
	}
	for index := range m.groupSize {
		o := &s.owners[index]
		if o.votes[request] != 0 || o.facts&(1<<(1-request)) == 0 || o.hasOldCopy {
			voterCount++
		}
		if o.silence == silenceOngoing {
			voterCount--
		}
	}
	return voterCount >= getMajority(m.groupSize)
}
