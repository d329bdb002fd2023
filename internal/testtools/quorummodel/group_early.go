package quorummodel

import (
	"math/bits"
	"slices"
)

// earlyRules are those of docs/recovery.md for a node that votes before its copy ends. Each Boolean weakens one.
//
// The model's key is one of many, so a fence and the read of that key are separate steps. A read is a copy of the
// record, or a highest round that shows that there is none. The rest of the copy ends at any later time.
type earlyRules struct {
	// readsOnePeer votes after the first read.
	readsOnePeer bool
	// readsBeforeFence counts a read that precedes the peer's fence.
	readsBeforeFence bool
	// readsRestartedPeer counts the answer of a later start of the peer.
	readsRestartedPeer bool
	// trustsHalfFilled counts a node as trusted once it votes on other keys.
	trustsHalfFilled bool
	// storesKeys lets a disk remember that it has the key, also in an old image.
	storesKeys bool
}

func (s *groupState) hasFencedAll(restart int) bool {
	return !slices.ContainsFunc(s.owners[:], func(o owner) bool { return (o.selectedBy&^o.copiedBy)>>restart&1 != 0 })
}

func (m *groupModel) canRead(s *groupState, peerIndex, restart int) bool {
	peer := &s.owners[peerIndex]
	return (peer.selectedBy&^peer.readBy)>>restart&1 != 0 && (peer.copiedBy>>restart&1 != 0 || m.early.readsBeforeFence) &&
		(peerIndex == oldCopyIndex || s.getLaterRestarts(peerIndex, restart) == 0 || m.early.readsRestartedPeer)
}

func (m *groupModel) visitRead(s groupState, index, peerIndex int, visit func(groupState, step)) {
	own, peer := &s.owners[index], &s.owners[peerIndex]
	restart := own.getIncarnation() - 1
	if !m.canRead(&s, peerIndex, restart) {
		return
	}
	if peer.readBy |= 1 << restart; !own.isDisputing {
		own.facts |= peer.facts
	}
	m.visitEarlyProgress(s, index, newStep("%d reads %d", index, peerIndex), visit)
}

// visitEarlyProgress follows a fence or a read by the owner at index. With the last of them, it begins to vote.
func (m *groupModel) visitEarlyProgress(s groupState, index int, taken step, visit func(groupState, step)) {
	own := &s.owners[index]
	restart := own.getIncarnation() - 1
	var unread, read uint8
	for peerIndex, peer := range s.owners {
		unread |= (peer.selectedBy &^ peer.readBy) >> restart & 1 << peerIndex
		read |= peer.readBy >> restart & 1 << peerIndex
	}
	if s.hasFencedAll(restart) {
		own.isUntrusted = own.isUntrusted && !m.early.trustsHalfFilled
		if unread == 0 || m.early.readsOnePeer && bits.OnesCount8(read) == 1 || own.hasStoredKey {
			s.endSelection(restart)
			own.isVotingEarly, own.isDisputing, own.hasStoredKey, own.fences = true, false, false, own.fences|1<<restart
			taken.format += " and votes early"
		}
	}
	visit(s, taken)
}

// visitCompletion ends the copy of the other keys. A further attempt would only add facts and fences.
func (m *groupModel) visitCompletion(s groupState, index int, visit func(groupState, step)) {
	own := &s.owners[index]
	own.isRecovering, own.isVotingEarly, own.isUntrusted = false, false, false
	visit(s, newStep("%d is complete", index))
}
