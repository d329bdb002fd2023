package quorummodel

import (
	"math/bits"
	"slices"
)

const (
	maxOwnerCount   = 7
	maxRestartCount = 3
	// oldCopyIndex is the index of a superseded process that still runs.
	oldCopyIndex = maxOwnerCount
	requestX     = 0
	requestY     = 1
)

const (
	silenceNone = iota
	// silenceOngoing is a process that loses its state at any time without a restart.
	silenceOngoing
	// silenceEnded means that it has restarted. It counts until no recovery or request is open.
	silenceEnded
)

type property int

const (
	// propertyOneDigest: X and Y are conflicting certificates, and at most one is accepted. It is also the finality
	// of a refusal and the listing of accepted digests, with Y as a refusal that lacks the mark of X.
	propertyOneDigest property = iota
	// propertyBarrier: Y stores evidence, and no X that starts afterwards is accepted.
	propertyBarrier
	// propertyVoidMark is propertyOneDigest with Y as the read that voids the mark of X. A recovering owner
	// whose disk refuses X and lacks its mark disputes the copied mark, and so omits it.
	propertyVoidMark
)

// groupModel interleaves the single messages of two requests, X and Y, for one key with those of recoveries.
//
// A recovery chooses its peers in one step, as the reservation phase ensures, and then fences and copies
// one peer per step. A collector holds a reply for any time. A rollback erases all facts and fences,
// which permits every behavior of a shorter one. Incarnations are unique by construction.
// Anti-entropy is omitted, because it only adds facts. A silent owner that restarts on its
// disk is trusted, so that also covers an image for which somebody has falsely vouched.
type groupModel struct {
	groupSize int
	// restartCount bounds the restarts of an execution.
	restartCount  int
	property      property
	canRecover    recoveryRule
	isWithinBound faultBound
	// hasOldCopy lets one owner start from an exact, unvouched copy while its old process runs on.
	hasOldCopy bool
	// hasSerialRecoveries lets only one recovery at a time fence and copy, which keeps a search small.
	hasSerialRecoveries bool
	// hasEarlyVotes lets every recovering owner vote before it is complete.
	hasEarlyVotes bool

	// endsFaultsEarly ends a fault while another owner still recovers. Otherwise it lasts until no recovery or request is open.
	endsFaultsEarly bool
	// omitsFences lets a collector count a reply that another one fences.
	omitsFences bool
	early       earlyRules
}

type owner struct {
	// facts has a bit per request.
	facts uint8
	// These have a bit per restart of any owner. restarts has this owner's, and the last three have the recoveries that read it.
	// With early votes, copiedBy has those that have fenced it, and readBy those that have its record.
	fences, restarts, selectedBy, copiedBy, readBy uint8
	silence                                        uint8
	// isStale means that the owner counts toward the fault bound, which outlasts isUntrusted.
	isStale, isUntrusted                  bool
	isRecovering, hasOldCopy, isDisputing bool
	// isVotingEarly implies isRecovering.
	isVotingEarly, hasStoredKey bool
	// votes has, by request, 0 or 1 plus the incarnation that replied.
	votes [2]uint8
}

func (o *owner) codeFields(c *bitCoder) {
	c.codeField(&o.fences, maxRestartCount)
	c.codeField(&o.restarts, maxRestartCount)
	c.codeField(&o.selectedBy, maxRestartCount)
	c.codeField(&o.copiedBy, maxRestartCount)
	c.codeField(&o.readBy, maxRestartCount)
	c.codeField(&o.facts, 2)
	c.codeFlag(&o.isStale)
	c.codeField(&o.silence, 2)
	c.codeFlag(&o.isRecovering)
	c.codeFlag(&o.hasOldCopy)
	c.codeFlag(&o.isDisputing)
	c.codeField(&o.votes[requestX], 3)
	c.codeField(&o.votes[requestY], 3)
	c.codeFlag(&o.isUntrusted)
	c.codeFlag(&o.isVotingEarly)
	c.codeFlag(&o.hasStoredKey)
}

func (o *owner) encodeWord() uint32 {
	var coder bitCoder
	o.codeFields(&coder)
	return coder.word
}

func (o *owner) isVoting() bool { return !o.isRecovering || o.isVotingEarly }

// getIncarnation returns 0 for the first incarnation, or 1 plus the index of the last restart.
func (o *owner) getIncarnation() int { return bits.Len8(o.restarts) }

type groupGlobals struct {
	// completed has a bit for each request that has a majority.
	restartCount, completed uint8
	hasOldCopy              bool
	// voteFences is, by request, the union of the fences in its replies.
	voteFences [2]uint8
	// selectedAt is, by restart, 0 or the value of restartCount when its recovery chose its peers.
	selectedAt [maxRestartCount]uint8
}

type groupState struct {
	groupGlobals
	owners [maxOwnerCount + 1]owner
}

type groupKey struct {
	groupGlobals
	owners [maxOwnerCount + 1]uint32
}

func (m *groupModel) getInitialState() groupState { return groupState{} }

func (m *groupModel) computeKey(s groupState) groupKey {
	key := groupKey{groupGlobals: s.groupGlobals}
	for index := range s.owners {
		key.owners[index] = s.owners[index].encodeWord()
	}
	slices.Sort(key.owners[:m.groupSize])
	return key
}

func (m *groupModel) decodeKey(key groupKey) groupState {
	s := groupState{groupGlobals: key.groupGlobals}
	for index, word := range key.owners {
		s.owners[index].codeFields(&bitCoder{word: word, isDecoding: true})
	}
	return s
}

func (m *groupModel) findViolation(s groupState) string {
	if s.completed != 1<<requestX|1<<requestY {
		return ""
	}
	return [...]string{violationSecondDigest, violationMissedEvidence, violationVoidMark}[m.property]
}

// getSlot returns the index of the owner as which the process at index acts.
func (s *groupState) getSlot(index int) int {
	if index != oldCopyIndex {
		return index
	}
	return slices.IndexFunc(s.owners[:], func(o owner) bool { return o.hasOldCopy })
}

func (m *groupModel) hasProcess(s *groupState, index int) bool {
	return index < m.groupSize || index == oldCopyIndex && s.hasOldCopy
}

func (m *groupModel) visitSuccessors(s groupState, visitNormalized func(groupState, step)) {
	visit := func(next groupState, taken step) {
		m.eraseSilentState(&next)
		m.endFaults(&next)
		next.eraseUnneededFences()
		if m.canComplete(&next, requestX) && m.canComplete(&next, requestY) {
			visitNormalized(next, taken)
		}
	}
	if index, peerIndex, exists := s.findIneffectiveCopy(); exists {
		m.visitCopy(s, index, peerIndex, visit)
		return
	}
	if index, peerIndex, exists := m.findIneffectiveRead(&s); exists {
		m.visitRead(s, index, peerIndex, visit)
		return
	}
	for index := range s.owners {
		isSymmetric := index > 0 && index < m.groupSize && s.owners[index] == s.owners[index-1]
		if isSymmetric || !m.hasProcess(&s, index) {
			continue
		}
		switch o := &s.owners[index]; {
		case !o.isRecovering:
			m.visitVote(s, index, requestX, visit)
			m.visitVote(s, index, requestY, visit)
		case o.isVotingEarly:
			m.visitVote(s, index, requestX, visit)
			m.visitVote(s, index, requestY, visit)
			m.visitCompletion(s, index, visit)
		case s.selectedAt[o.getIncarnation()-1] == 0:
			m.visitSelections(s, index, visit)
		default:
			for peerIndex := range s.owners {
				m.visitCopy(s, index, peerIndex, visit)
				if m.hasEarlyVotes {
					m.visitRead(s, index, peerIndex, visit)
				}
			}
		}
		if index != oldCopyIndex {
			m.visitFaults(s, index, visit)
		}
	}
}

// visitVote adds only a reply that the collector can count: it agrees, and neither fences another nor is fenced.
func (m *groupModel) visitVote(s groupState, index, request int, visit func(groupState, step)) {
	voter, slot := &s.owners[index], &s.owners[s.getSlot(index)]
	isEvidence := m.property == propertyBarrier && request == requestY
	precedesBarrier := m.property == propertyBarrier && request == requestX && s.completed == 0
	hasConflict := !isEvidence && voter.facts&(1<<(1-request)) != 0
	if s.completed&(1<<request) != 0 || slot.votes[request] != 0 || hasConflict || precedesBarrier {
		return
	}
	voter.facts |= 1 << request
	slot.votes[request] = uint8(1 + voter.getIncarnation())
	if !m.omitsFences {
		s.voteFences[request] |= voter.fences
	}
	voteCount := 0
	for _, other := range s.owners[:m.groupSize] {
		if vote := other.votes[request]; vote != 0 {
			if (other.restarts&s.voteFences[request])>>(vote-1) != 0 {
				return
			}
			voteCount++
		}
	}
	if voteCount == getMajority(m.groupSize) {
		s.completed, s.voteFences[request] = s.completed|1<<request, 0
		for other := range s.owners {
			s.owners[other].votes[request] = 0
		}
	}
	visit(s, newStep([...]string{"%d:X", "%d:Y"}[request], index))
}
