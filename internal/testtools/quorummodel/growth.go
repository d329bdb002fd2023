package quorummodel

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// growthModel extends a group of five to six while callers of either size request two digests. A recovery is one step that
// also discards the owner's uncounted vote, because groupModel covers the fences. The owners recover in any order.
type growthModel struct {
	// lossCount bounds the disks that return to their first state, and know it.
	lossCount int
	// countsLargerGroup lets a caller that assumes five owners count the replies of owners that know of six.
	countsLargerGroup bool
	// skipsRecoveries completes the growth once every owner is ready and counts six.
	skipsRecoveries bool
	// toleratesEarlySilence lets an owner be silent before the growth is complete.
	toleratesEarlySilence bool
}

// growthOwner is a set of the flags below.
type growthOwner uint8

const (
	growthHasX growthOwner = 1 << iota
	growthHasY
	// growthVotesX and growthVotesY are endorsements that a caller may still count. growthVotedInSix is their layout.
	growthVotesX
	growthVotesY
	growthVotedInSix
	growthCountsSix
	growthIsStale
	// growthHasRecovered means that the owner has recovered since phaseCopying began.
	growthHasRecovered

	growthVote = growthVotesX | growthVotesY | growthVotedInSix
)

type growthPhase uint8

const (
	phaseFive growthPhase = iota
	phaseCounted
	phaseCopying
	phaseComplete
)

const addedSlot = topology.GrowableReplicas

type growthState struct {
	owners    [addedSlot + 1]growthOwner
	phase     growthPhase
	lossCount uint8
	// accepted has growthVotesX and growthVotesY.
	accepted       growthOwner
	hasSilentOwner bool
}

func (m *growthModel) getInitialState() (s growthState) {
	s.owners[addedSlot] = growthCountsSix | growthIsStale
	return s
}

func (m *growthModel) computeKey(s growthState) growthState {
	slices.Sort(s.owners[:addedSlot])
	return s
}

func (m *growthModel) decodeKey(key growthState) growthState { return key }

func (m *growthModel) findViolation(s growthState) string {
	if s.accepted == growthVotesX|growthVotesY {
		return violationSecondDigest
	}
	return ""
}

// selectOwners returns the owners whose flags in mask equal expected.
func (s *growthState) selectOwners(mask, expected growthOwner) (selected diskSet) {
	for slot, owner := range s.owners {
		if owner&mask == expected {
			selected |= 1 << slot
		}
	}
	return selected
}

func (m *growthModel) visitSuccessors(s growthState, visit func(growthState, step)) {
	visitChange := func(isEnabled bool, taken step, change func(*growthState)) {
		if next := s; isEnabled {
			change(&next)
			visit(next, taken)
		}
	}
	const initialOwners diskSet = 1<<addedSlot - 1
	for _, digest := range []struct {
		name              string
		own, other, voted growthOwner
	}{{"X", growthHasX, growthHasY, growthVotesX}, {"Y", growthHasY, growthHasX, growthVotesY}} {
		for slot := range s.selectOwners(growthIsStale|digest.other|growthVote, 0).iterateIndexes {
			visitChange(true, newDiskStep(1<<slot, "endorses "+digest.name, 0), func(n *growthState) {
				if n.owners[slot] |= digest.own | digest.voted; n.owners[slot]&growthCountsSix != 0 {
					n.owners[slot] |= growthVotedInSix
				}
			})
		}
		voters, ofFive := s.selectOwners(digest.voted, digest.voted), s.selectOwners(digest.voted|growthVotedInSix, digest.voted)
		if m.countsLargerGroup {
			ofFive = voters & initialOwners
		}
		accept := func(n *growthState) { n.accepted |= digest.voted }
		visitChange(ofFive.countDisks() >= getMajority(addedSlot), newStep("three of five accept "+digest.name), accept)
		visitChange(voters.countDisks() >= topology.GrownLayout.Majority(), newStep("four of six accept "+digest.name), accept)
	}
	visitChange(true, newStep("all requests end"), func(n *growthState) {
		for slot := range n.owners {
			n.owners[slot] &^= growthVote
		}
	})

	const awaited = initialOwners | 1<<addedSlot
	isReady := awaited&^s.selectOwners(growthCountsSix|growthIsStale, growthCountsSix) == 0
	hasRecovered := m.skipsRecoveries || awaited&^s.selectOwners(growthHasRecovered, growthHasRecovered) == 0
	visitChange(s.phase == phaseFive || s.phase == phaseCounted && isReady || s.phase == phaseCopying && hasRecovered,
		newStep("the authority signs phase %d", int(s.phase)+1), func(n *growthState) { n.phase++ })

	isIdle := s.selectOwners(growthVote, 0).countDisks() == len(s.owners)
	for slot, owner := range s.owners {
		self, first := diskSet(1<<slot), m.getInitialState().owners[slot]
		visitChange(s.phase > phaseFive && owner&growthCountsSix == 0, newDiskStep(self, "counts six", 0), func(n *growthState) { n.owners[slot] |= growthCountsSix })
		visitChange(int(s.lossCount) < m.lossCount, newDiskStep(self, "loses its disk", 0), func(n *growthState) {
			n.owners[slot] = owner&(growthVote|growthHasRecovered) | first | growthIsStale
			n.lossCount++
		})
		// The fault model allows one stale owner beside a silent one.
		maySilence := !s.hasSilentOwner && s.lossCount <= 1 && isIdle && (s.phase == phaseComplete || m.toleratesEarlySilence)
		visitChange(maySilence, newDiskStep(self, "is silently reverted", 0), func(n *growthState) {
			n.owners[slot], n.hasSilentOwner = first&^growthIsStale, true
			n.lossCount = max(n.lossCount, uint8(max(m.lossCount-1, 0))+s.lossCount)
		})
		if owner&growthIsStale != 0 || s.phase == phaseCopying && owner&growthHasRecovered == 0 {
			m.visitRecoveries(s, slot, visit)
		}
	}
}

// visitRecoveries lets the owner at slot read any sufficient set of the trusted owners that count as many as it does.
func (m *growthModel) visitRecoveries(s growthState, slot int, visit func(growthState, step)) {
	owner, layout := s.owners[slot], topology.Layout{Replicas: addedSlot}
	if owner&growthCountsSix != 0 {
		layout = topology.GrownLayout
		layout.IsGrowing = s.phase < phaseComplete
	}
	for peers := range (s.selectOwners(growthCountsSix, owner&growthCountsSix) &^ (1 << slot)).iterateSubsets {
		var set quorum.ReadSet
		next := s
		next.owners[slot] &^= growthVote | growthIsStale
		for index := range (peers | 1<<slot).iterateIndexes {
			if next.owners[slot] |= s.owners[index] & (growthHasX | growthHasY); s.owners[index]&growthIsStale != 0 {
				set.Add(quorum.Stale)
			} else {
				set.Add(quorum.Trusted)
			}
		}
		if s.phase == phaseCopying {
			next.owners[slot] |= growthHasRecovered
		}
		if set.IsSufficient(layout) {
			visit(next, newDiskStep(1<<slot, "recovers from", peers))
		}
	}
}
