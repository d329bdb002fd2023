package quorummodel

// firstStartModel covers a group from its installation: first starts, the placement of an epoch, and reinstalled machines.
// Anchors are declared, and a request or a recovery is one step.
//
// Only the fences of first starts are stored, and only at the owners that are read. More fences would only prevent more first starts.
// One witness stands for the other groups. It has the epoch from its placement on, unless losesWitness is set.
type firstStartModel struct {
	groupSize int
	// lossCount bounds the events in which any set of machines is installed again, or returns to images from before the first start.
	lossCount int
	// keepsOneDisk spares the disk of owner 0.
	keepsOneDisk bool
	// losesWitness lets a loss include the witness. It also describes a mesh of one group.
	losesWitness bool
	// hasStaleStatement lets an admin/ without the epoch sign the statement of a first start, which replaces the witness's answer.
	hasStaleStatement bool

	// statementSkipsOwners lets that statement also replace the answers of owners.
	statementSkipsOwners bool
	// requiresAllNew permits a first start only while no owner has been active.
	requiresAllNew bool
	// ignoresFences and ignoresWitness omit one test each of a first start.
	ignoresFences, ignoresWitness bool
	// placesBeforeStart lets the epoch be placed before a majority has been active.
	placesBeforeStart bool
}

// firstStartState has sets of owners.
type firstStartState struct {
	// used have been active on their disks. vouched are new disks that have passed the test of a first start in this boot.
	used, vouched, hasEpoch, hasDigest diskSet
	// fences has, by owner, the owners whose first start it has a fence of.
	fences                    [firstCopyIndex]diskSet
	isPlaced, witnessHasEpoch bool
	digestCount, lossCount    uint8
}

func (m *firstStartModel) getInitialState() firstStartState              { return firstStartState{} }
func (m *firstStartModel) computeKey(s firstStartState) firstStartState  { return s }
func (m *firstStartModel) decodeKey(key firstStartState) firstStartState { return key }

func (m *firstStartModel) getOwners() diskSet { return 1<<m.groupSize - 1 }

func (m *firstStartModel) findViolation(s firstStartState) string {
	if s.digestCount == 2 {
		return violationSecondDigest
	}
	// After a power loss, all owners answer and no disk is vouched for.
	s.vouched = 0
	if s.lossCount == 0 && s.used.countDisks() < getMajority(m.groupSize) && !m.isFirstStart(&s, m.getOwners(), false) {
		return violationNoFirstStart
	}
	return ""
}

func (s *firstStartState) joinFences(members diskSet) (fences diskSet) {
	for index := range members.iterateIndexes {
		fences |= s.fences[index]
	}
	return fences
}

// isFirstStart reports whether a new disk counts as trusted once members have answered.
func (m *firstStartModel) isFirstStart(s *firstStartState, members diskSet, hasStatement bool) bool {
	hasForeignFence := s.joinFences(members)&members&^s.used != 0 && !m.ignoresFences
	hasEpoch := s.hasEpoch&members != 0 || s.witnessHasEpoch && !hasStatement && !m.ignoresWitness
	hasAllAnswers := members == m.getOwners() || hasStatement && m.statementSkipsOwners
	return hasAllAnswers && !hasForeignFence && !hasEpoch && (s.used&members == 0 || !m.requiresAllNew)
}

func (m *firstStartModel) visitSuccessors(s firstStartState, visit func(firstStartState, step)) {
	majority, owners := getMajority(m.groupSize), m.getOwners()
	if !s.isPlaced && (s.used.countDisks() >= majority || m.placesBeforeStart) {
		next := s
		next.isPlaced, next.witnessHasEpoch = true, true
		visit(next, newStep("the epoch is placed"))
	}
	for members := range owners.iterateSubsets {
		if members.countDisks() >= majority {
			m.visitStarts(s, members, visit)
		}
		if members.countDisks() == majority && s.isPlaced && members&^s.used == 0 && members&s.hasDigest == 0 {
			next := s
			next.hasEpoch, next.hasDigest, next.digestCount = s.hasEpoch|members, s.hasDigest|members, s.digestCount+1
			visit(next, newDiskStep(members, [...]string{"accept X", "accept Y"}[s.digestCount], 0))
		}
		if int(s.lossCount) < m.lossCount && (!m.keepsOneDisk || !members.hasDisk(0)) {
			m.visitLoss(s, members, visit)
		}
	}
}

// visitStarts lets the new disks among members pass the test together, and lets the one with the lowest index recover from the others.
// The owners other than 0 are symmetric, and a loss takes any set, so that order omits no behavior.
func (m *firstStartModel) visitStarts(s firstStartState, members diskSet, visit func(firstStartState, step)) {
	unused := members &^ s.used
	if unused&^s.vouched != 0 && m.isFirstStart(&s, members, m.hasStaleStatement) {
		next := s
		next.vouched |= unused
		visit(next, newDiskStep(unused, "pass the test of a first start", 0))
	}
	fences := s.joinFences(members)
	replaced := unused &^ (s.vouched &^ fences)
	if m.ignoresFences {
		replaced = unused &^ s.vouched
	}
	set := readSet{
		ownerCount: members.countDisks(), activeCount: (members & s.used).countDisks(),
		trustedCount: (members &^ replaced).countDisks(), replacedCount: replaced.countDisks(),
	}
	if unused == 0 || !canRecoverAsBuilt(m.groupSize, set) {
		return
	}
	own := unused & -unused
	// A new disk fences every owner that has answered the test, unless a statement has replaced the answers.
	if own&^replaced != 0 && members != m.getOwners() && !m.statementSkipsOwners {
		return
	}
	for index := range members.iterateIndexes {
		if own.hasDisk(index) {
			s.fences[index] = fences
		}
		s.fences[index] |= own &^ replaced
	}
	if s.hasEpoch&members != 0 {
		s.hasEpoch |= own
	}
	if s.hasDigest&members != 0 {
		s.hasDigest |= own
	}
	s.used, s.vouched = s.used|own, s.vouched&^own
	visit(s, newDiskStep(own, "recovers from", members&^own))
}

func (m *firstStartModel) visitLoss(s firstStartState, lost diskSet, visit func(firstStartState, step)) {
	s.used, s.vouched, s.hasEpoch, s.hasDigest = s.used&^lost, s.vouched&^lost, s.hasEpoch&^lost, s.hasDigest&^lost
	for index := range lost.iterateIndexes {
		s.fences[index] = 0
	}
	s.lossCount++
	s.witnessHasEpoch = s.witnessHasEpoch && !m.losesWitness
	visit(s, newDiskStep(lost, "are installed again", 0))
}
