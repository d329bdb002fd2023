package quorummodel

import (
	"math/bits"
	"slices"
)

const (
	maxCopyableCount = 3
	maxRank          = 4
	diskCount        = firstCopyIndex + maxCopyableCount
)

const (
	distrustNone = iota
	// distrustStale is a disk that is stale or unvouched, and has its own journal.
	distrustStale
	// distrustReplaced is a disk without a journal, or one that the fence rule has marked.
	distrustReplaced
)

type copyKind int

const (
	// copyEmpty has no journal, so the original's declaration stays true.
	copyEmpty copyKind = iota
	// copyVouched may also be an exact copy of disk and anchor, for which an operator signs a statement.
	copyVouched
	// copyUnvouched may also be an exact, unvouched copy. Both machines are trusted only while they are active.
	copyUnvouched
)

// copiesModel covers superseded copies. Each of the first copyableCount owners has a second machine, which
// starts with an empty disk and no journal. Every step may find either machine at the owner's address.
//
// It has coarser steps than groupModel, so that it can cover more restarts. A request is one step, and so is a recovery,
// except for splitCount recoveries. Those reserve in one step, deliver single fences at any later time, and may never complete.
// One original and one copy can have a split recovery open at the same time.
//
// Only copyable owners have incarnations, which are stored as ranks. A disk has the highest fence and reservation per owner.
// A new incarnation takes any rank above those that its recovery has read, which covers every value of its random half.
// The other owners recover only after a fault, any number of times, and only they can be silent.
type copiesModel struct {
	groupSize, copyableCount int
	// incarnationCount bounds the recoveries of all copyable owners together, including one each for followsRestore.
	incarnationCount, splitCount int
	copyKind                     copyKind
	canRecover                   recoveryRule
	// isWithinBound may be nil, which allows any stale and no silent owner.
	isWithinBound faultBound
	// keepsDisks omits all disk losses, so that only copies are stale.
	keepsDisks bool
	// keepsCopyableDisks omits the disk losses of copyable owners only.
	keepsCopyableDisks bool
	// keepsRunning lets a machine stay active while the other one has its address.
	keepsRunning bool
	// followsRestore starts after a restore of the group on the second machines. The originals have missed it, and X and Y are in a later epoch.
	followsRestore bool
	// checksFalseAlarm omits the second machines, and reports a disk without distrust that the fence rule marks.
	checksFalseAlarm bool

	omitsFenceRule, omitsFenceCopy, omitsDurableDistrust bool
	// trustsDiskBeforeRestore leaves a disk trusted when it learns of a restore that it has missed.
	trustsDiskBeforeRestore bool
	// ignoresUntrustedFences takes no fence from a disk with distrust. It is safe, so a stale disk may erase its fences.
	ignoresUntrustedFences bool
	// forgetsReplacement lets a loss of data/ turn distrustReplaced into distrustStale.
	forgetsReplacement bool
	// comparesWithLastStart compares a fence with the last incarnation that the disk started, instead of its last active one.
	comparesWithLastStart bool
	// ignoresHigherReservation completes a recovery although a fence reply has a higher reservation for its owner.
	ignoresHigherReservation bool
	// keepsOnlyLastStart stores one started incarnation instead of all since the last active one.
	keepsOnlyLastStart bool
	// storesStartLate lets a power loss erase a started incarnation after its fences were sent.
	storesStartLate bool
}

type disk struct {
	hasDigest, isActive, isSilent bool
	distrust                      uint8
	// hasMissedRestore is cleared when the disk's log gets the restore, which precedes the epoch of X and Y.
	hasMissedRestore bool
	// selectedBy has a bit for each element of splits that the disk runs or has replied to.
	selectedBy       uint8
	fences, reserved [maxCopyableCount]uint8
	// started has bit r-1 for each rank r that the disk has started since lastActive.
	lastActive, started uint8
}

func (d *disk) codeFields(c *bitCoder) {
	c.codeFlag(&d.hasDigest)
	c.codeField(&d.distrust, 2)
	c.codeFlag(&d.isActive)
	c.codeFlag(&d.isSilent)
	c.codeFlag(&d.hasMissedRestore)
	c.codeField(&d.selectedBy, 2)
	for slot := range maxCopyableCount {
		c.codeField(&d.fences[slot], 3)
		c.codeField(&d.reserved[slot], 3)
	}
}

func (d *disk) getLastStart() uint8 { return max(d.lastActive, uint8(bits.Len8(d.started))) }

func (d *disk) eraseData() {
	d.hasDigest, d.fences, d.reserved = false, [maxCopyableCount]uint8{}, [maxCopyableCount]uint8{}
}

// splitRecovery has the index of the recovering disk and the rank of its incarnation, or is zero.
type splitRecovery struct{ index, rank uint8 }

type copiesGlobals struct {
	digestCount, splitCount uint8
	rankCounts              [maxCopyableCount]uint8
	// staleSlots and copyIsCurrent have a bit per copyable owner. They stay 0 without isWithinBound.
	staleSlots, copyIsCurrent uint8
	// splits has the last split recovery of an original and that of a copy.
	splits [2]splitRecovery
}

type copiesState struct {
	copiesGlobals
	disks [diskCount]disk
}

type copiesKey struct {
	copiesGlobals
	disks [diskCount]uint32
	// starts has the lastActive and started of each disk, which only copyable owners use.
	starts [diskCount]uint8
}

func (m *copiesModel) getInitialState() (s copiesState) {
	for index := range m.groupSize {
		s.disks[index].isActive = true
	}
	for slot := range m.copyableCount {
		s.disks[firstCopyIndex+slot].distrust = distrustReplaced
		if m.followsRestore {
			m.restoreOnCopy(&s, slot)
		}
	}
	return s
}

func (m *copiesModel) computeKey(s copiesState) copiesKey {
	key := copiesKey{copiesGlobals: s.copiesGlobals}
	for index := range s.disks {
		var coder bitCoder
		d := &s.disks[index]
		d.codeFields(&coder)
		key.disks[index], key.starts[index] = coder.word, d.lastActive<<maxRank|d.started
	}
	slices.Sort(key.disks[m.copyableCount:m.groupSize])
	return key
}

func (m *copiesModel) decodeKey(key copiesKey) copiesState {
	s := copiesState{copiesGlobals: key.copiesGlobals}
	for index, word := range key.disks {
		d := &s.disks[index]
		d.codeFields(&bitCoder{word: word, isDecoding: true})
		d.lastActive, d.started = key.starts[index]>>maxRank, key.starts[index]&(1<<maxRank-1)
	}
	return s
}

func (m *copiesModel) findViolation(s copiesState) string {
	if s.digestCount == 2 {
		return violationSecondDigest
	}
	if m.checksFalseAlarm {
		joined := m.joinDisks(&s, 1<<m.groupSize-1)
		for index := range m.copyableCount {
			if s.disks[index].distrust == distrustNone && m.isSuperseded(&s, index, &joined) {
				return violationFalseAlarm
			}
		}
	}
	return ""
}

func (m *copiesModel) joinDisks(s *copiesState, set diskSet) (joined disk) {
	for index := range set.iterateIndexes {
		d := &s.disks[index]
		joined.hasDigest = joined.hasDigest || d.hasDigest
		for slot := range m.copyableCount {
			joined.reserved[slot] = max(joined.reserved[slot], d.reserved[slot])
			if d.distrust == distrustNone || !m.ignoresUntrustedFences {
				joined.fences[slot] = max(joined.fences[slot], d.fences[slot])
			}
		}
	}
	return joined
}

// assignAddresses puts the disks in set at their owners' addresses.
func (m *copiesModel) assignAddresses(s *copiesState, set diskSet) {
	for index := range set.iterateIndexes {
		slot, machine := getDiskSlot(index), index/firstCopyIndex
		if slot >= m.copyableCount {
			continue
		}
		if otherMachine := 1 - machine; !m.keepsRunning {
			otherIndex := otherMachine*firstCopyIndex + slot
			s.disks[otherIndex].isActive = false
			if int(s.splits[otherMachine].index) == otherIndex {
				s.clearSelection(1 << otherMachine)
			}
		}
		if m.isWithinBound != nil && (int(s.copyIsCurrent>>slot&1) != machine || s.disks[index].distrust != distrustNone) {
			s.staleSlots |= 1 << slot
		}
	}
}

func (m *copiesModel) isStateWithinBound(s *copiesState) bool {
	staleCount, silentCount := bits.OnesCount8(s.staleSlots), 0
	for index := m.copyableCount; index < m.groupSize; index++ {
		if d := &s.disks[index]; d.isSilent {
			silentCount++
		} else if d.distrust != distrustNone {
			staleCount++
		}
	}
	if m.isWithinBound == nil {
		return silentCount == 0
	}
	return m.isWithinBound(staleCount, silentCount)
}

func (s *copiesState) clearSelection(machines uint8) {
	for index := range s.disks {
		s.disks[index].selectedBy &^= machines
	}
}

// stopProcess also ends a split recovery that the disk at index runs or has replied to. Its fences may still arrive.
func (s *copiesState) stopProcess(index int) {
	s.disks[index].isActive = false
	s.clearSelection(s.disks[index].selectedBy)
}

func (m *copiesModel) visitSuccessors(s copiesState, visitWithinBound func(copiesState, step)) {
	visit := func(next copiesState, taken step) {
		if m.isStateWithinBound(&next) {
			visitWithinBound(next, taken)
		}
	}
	existing := diskSet(1<<m.groupSize - 1)
	if !m.checksFalseAlarm {
		existing |= (1<<m.copyableCount - 1) << firstCopyIndex
		m.visitRequests(&s, visit)
	}
	for slot := range m.copyableCount {
		// A statement is true only if the original does not run before the copy has started.
		if s.disks[firstCopyIndex+slot].distrust == distrustNone && s.rankCounts[slot] == 0 {
			existing &^= 1 << slot
		}
	}
	for index := range existing.iterateIndexes {
		slot, d := getDiskSlot(index), &s.disks[index]
		if slot > m.copyableCount && *d == s.disks[index-1] {
			continue
		}
		if isCopyable := slot < m.copyableCount; isCopyable && m.hasIncarnationLeft(&s) || !isCopyable && (d.distrust != distrustNone || d.isSilent) {
			for peers := range (existing &^ (1<<slot | 1<<(firstCopyIndex+slot))).iterateSubsets {
				if peers.countDisks() >= getMajority(m.groupSize)-1 {
					m.visitRecovery(&s, index, peers, visit)
				}
			}
		}
		m.visitDiskFaults(s, index, visit)
		m.visitLateFences(&s, index, visit)
		m.visitRestoreGossip(s, index, visit)
	}
	for machine := range s.splits {
		m.visitSplitCompletion(s, machine, visit)
	}
}

// visitRequests accepts X at any majority, and afterwards Y at any majority that lacks X. No reply may fence another.
func (m *copiesModel) visitRequests(s *copiesState, visit func(copiesState, step)) {
	var candidates diskSet
	for index := range s.disks {
		if d := &s.disks[index]; d.isActive && !d.hasDigest && !d.hasMissedRestore {
			candidates |= 1 << index
		}
	}
	for voters := range candidates.iterateSubsets {
		if voters.countDisks() != getMajority(m.groupSize) {
			continue
		}
		joined, next, isFenced := m.joinDisks(s, voters), *s, false
		for index := range voters.iterateIndexes {
			slot := getDiskSlot(index)
			isFenced = isFenced || slot < m.copyableCount && joined.fences[slot] > s.disks[index].lastActive
			next.disks[index].hasDigest = true
		}
		if !isFenced {
			m.assignAddresses(&next, voters)
			next.digestCount++
			visit(next, newDiskStep(voters, [...]string{"accept X", "accept Y"}[s.digestCount], 0))
		}
	}
}
