package quorummodel

// firstStartCount bounds the first starts of a bindingModel.
const firstStartCount = 2

// bindingModel covers the IDs of first starts. It assumes the worst of the test that firstStartModel covers: no fence and
// no registry log ever prevents a first start, and an owner learns of the epoch only with a request. A recovery is one step.
type bindingModel struct {
	groupSize int
	// lossCount bounds the events in which any set of machines is installed again. After a loss of all, an earlier disk of owner 0 may return.
	lossCount int

	// ignoresBinding lets an owner vote with any ID.
	ignoresBinding bool
	// countsOtherIDs lets a recovery count owners that lack the ID which it inherits.
	countsOtherIDs bool
	// reusesID gives each first start the same ID, as if it came from the installed files.
	reusesID bool
}

// bindingState has sets of owners.
type bindingState struct {
	// holders has the owners with each ID. participants has those whose processes took part in its first start, and may still take it.
	holders, participants [firstStartCount]diskSet
	hasDigest             diskSet
	// boundID, and savedID of the earlier disk of owner 0, are an index of holders plus one, or 0.
	boundID, savedID                   uint8
	savedHasDigest, mayReturn          bool
	startCount, digestCount, lossCount uint8
}

func (m *bindingModel) getInitialState() bindingState           { return bindingState{} }
func (m *bindingModel) computeKey(s bindingState) bindingState  { return s }
func (m *bindingModel) decodeKey(key bindingState) bindingState { return key }

func (m *bindingModel) findViolation(s bindingState) string {
	if s.digestCount == 2 {
		return violationSecondDigest
	}
	return ""
}

// eraseDisks also ends the owners' processes.
func (s *bindingState) eraseDisks(owners diskSet) {
	s.hasDigest &^= owners
	for id := range firstStartCount {
		s.holders[id], s.participants[id] = s.holders[id]&^owners, s.participants[id]&^owners
	}
}

func (s *bindingState) setID(owner diskSet, id int) {
	s.holders[1-id], s.holders[id], s.participants[id] = s.holders[1-id]&^owner, s.holders[id]|owner, s.participants[id]&^owner
}

func (m *bindingModel) visitSuccessors(s bindingState, visit func(bindingState, step)) {
	owners := diskSet(1<<m.groupSize - 1)
	if s.startCount < firstStartCount {
		next, id := s, s.startCount
		if m.reusesID {
			id = 0
		}
		next.participants[id], next.startCount = owners, s.startCount+1
		visit(next, newStep("a first start chooses ID %d", int(id)))
	}
	for id := range firstStartCount {
		m.visitUsesOfID(s, id, owners, visit)
	}
	for lost := range owners.iterateSubsets {
		if int(s.lossCount) < m.lossCount {
			next := s
			next.eraseDisks(lost)
			next.lossCount, next.mayReturn = s.lossCount+1, s.savedID != 0 && (s.mayReturn || lost == owners)
			visit(next, newDiskStep(lost, "are installed again", 0))
		}
	}
	if s.mayReturn {
		s.eraseDisks(1)
		if s.setID(1, int(s.savedID-1)); s.savedHasDigest {
			s.hasDigest |= 1
		}
		s.mayReturn = false
		visit(s, newStep("the earlier disk of 0 returns"))
	}
}

func (m *bindingModel) visitUsesOfID(s bindingState, id int, owners diskSet, visit func(bindingState, step)) {
	majority, holders, used := getMajority(m.groupSize), s.holders[id], s.holders[0]|s.holders[1]
	for index := range s.participants[id].iterateIndexes {
		next := s
		next.setID(1<<index, id)
		visit(next, newStep("%d takes ID %d", index, id))
	}
	if s.savedID == 0 && holders.hasDisk(0) {
		next := s
		next.savedID, next.savedHasDigest = uint8(id+1), s.hasDigest.hasDisk(0)
		visit(next, newStep("the disk of 0 is saved"))
	}
	if s.boundID == 0 && holders != 0 {
		next := s
		next.boundID = uint8(id + 1)
		visit(next, newStep("the epoch is placed on ID %d", id))
	}
	sources, voters := holders, holders
	if m.countsOtherIDs {
		sources = used
	}
	if m.ignoresBinding {
		voters = used
	}
	for members := range sources.iterateSubsets {
		count := members.countDisks()
		if members&holders == 0 || !canRecoverAsBuilt(m.groupSize, readSet{ownerCount: count, trustedCount: count}) {
			continue
		}
		for index := range (owners &^ holders).iterateIndexes {
			next := s
			if next.setID(1<<index, id); s.hasDigest&members != 0 {
				next.hasDigest |= 1 << index
			}
			visit(next, newDiskStep(1<<index, [...]string{"inherits ID 0 from", "inherits ID 1 from"}[id], members))
		}
	}
	for members := range (voters &^ s.hasDigest).iterateSubsets {
		if int(s.boundID) == id+1 && members.countDisks() == majority {
			next := s
			next.hasDigest, next.digestCount = s.hasDigest|members, s.digestCount+1
			visit(next, newDiskStep(members, [...]string{"accept X", "accept Y"}[s.digestCount], 0))
		}
	}
}
