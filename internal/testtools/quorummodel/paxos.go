package quorummodel

import (
	"math/bits"
	"slices"
)

const maxBallotCount = 3

const (
	valueX = iota
	valueY
	// valueUnknown means that the acceptor may have accepted either value before it lost its disk.
	valueUnknown
)

// paxosModel covers one index of the registry log. Node 0 reverts silently at any time. It is an
// acceptor, and may also own ballots. Each message may be delayed, lost or delivered repeatedly.
//
// A recovery is one step, and voids the replies of its node that no proposer has used yet. groupModel shows that fences have that effect.
type paxosModel struct {
	groupSize, ballotCount int
	// silentBallots has bit b-1 if the silent node proposes with ballot b. After a revert it proposes again with that ballot.
	silentBallots uint8
	// staleCount bounds the restarts of other acceptors from an empty disk.
	staleCount int

	// acknowledgesSecondValue makes an acceptor keep its first value of a ballot, but acknowledge a second one.
	acknowledgesSecondValue bool
	// ignoresTie lets a proposer take either of two values of the highest ballot.
	ignoresTie bool
	// copiesTiedValue lets a recovery take either of two values of the highest ballot.
	copiesTiedValue bool
	// isLiar lets the silent node propose without phase 1.
	isLiar bool
}

// register is an accepted value. The ballot 0 means none.
type register struct{ ballot, value uint8 }

// getBit returns the bit of r in a set of proposals.
func (r register) getBit() uint8 { return 1 << (2*(r.ballot-1) + r.value) }

func (r *register) codeFields(c *bitCoder) {
	c.codeField(&r.ballot, 2)
	c.codeField(&r.value, 2)
}

// promise is an acceptor's reply to phase 1.
type promise struct {
	isSent   bool
	accepted register
}

type acceptor struct {
	isSilent bool
	promised uint8
	accepted register
	// promises is indexed by the ballot minus 1.
	promises [maxBallotCount]promise
	// acknowledged is a set of proposals.
	acknowledged uint8
}

func (a *acceptor) codeFields(c *bitCoder) {
	c.codeFlag(&a.isSilent)
	c.codeField(&a.promised, 2)
	a.accepted.codeFields(c)
	for index := range a.promises {
		c.codeFlag(&a.promises[index].isSent)
		a.promises[index].accepted.codeFields(c)
	}
	c.codeField(&a.acknowledged, 2*maxBallotCount)
}

type paxosGlobals struct {
	// proposed is a set of proposals, and chosen has a bit per value.
	proposed, chosen, staleCount uint8
}

type paxosState struct {
	paxosGlobals
	acceptors [maxOwnerCount]acceptor
}

type paxosKey struct {
	paxosGlobals
	acceptors [maxOwnerCount]uint32
}

func (m *paxosModel) getInitialState() (s paxosState) {
	s.acceptors[0].isSilent = true
	return s
}

func (m *paxosModel) computeKey(s paxosState) paxosKey {
	key := paxosKey{paxosGlobals: s.paxosGlobals}
	for index := range m.groupSize {
		var coder bitCoder
		s.acceptors[index].codeFields(&coder)
		key.acceptors[index] = coder.word
	}
	slices.Sort(key.acceptors[1:m.groupSize])
	return key
}

func (m *paxosModel) decodeKey(key paxosKey) paxosState {
	s := paxosState{paxosGlobals: key.paxosGlobals}
	for index, word := range key.acceptors[:m.groupSize] {
		s.acceptors[index].codeFields(&bitCoder{word: word, isDecoding: true})
	}
	return s
}

func (m *paxosModel) findViolation(s paxosState) string {
	if s.chosen == 1<<valueX|1<<valueY {
		return violationFork
	}
	return ""
}

func (m *paxosModel) visitSuccessors(s paxosState, visit func(paxosState, step)) {
	for index, a := range s.acceptors[:m.groupSize] {
		if index > 1 && a == s.acceptors[index-1] {
			continue
		}
		if a.isSilent {
			next := s
			next.acceptors[index].promised, next.acceptors[index].accepted = 0, register{}
			visit(next, newStep("%d reverts silently", index))
		} else if int(s.staleCount) < m.staleCount {
			m.visitRecoveries(&s, index, visit)
		}
		for ballot := max(1, a.promised); int(ballot) <= m.ballotCount; ballot++ {
			if m.canPropose(&s, ballot) {
				next := s
				next.acceptors[index].promised, next.acceptors[index].promises[ballot-1] = ballot, promise{true, a.accepted}
				visit(next, newStep("%d promises ballot %d", index, int(ballot)))
			}
			m.visitAcknowledgement(s, index, register{ballot, valueX}, visit)
			m.visitAcknowledgement(s, index, register{ballot, valueY}, visit)
		}
	}
	for ballot := uint8(1); int(ballot) <= m.ballotCount; ballot++ {
		if m.canPropose(&s, ballot) {
			m.visitProposals(&s, ballot, visit)
		}
	}
}

func (m *paxosModel) visitAcknowledgement(s paxosState, index int, proposal register, visit func(paxosState, step)) {
	a := &s.acceptors[index]
	hasOtherValue := a.accepted.ballot == proposal.ballot && a.accepted != proposal
	if s.proposed&proposal.getBit() == 0 || hasOtherValue && !m.acknowledgesSecondValue {
		return
	}
	a.promised, a.acknowledged = proposal.ballot, a.acknowledged|proposal.getBit()
	if !hasOtherValue {
		a.accepted = proposal
	}
	count := 0
	for other := range m.groupSize {
		count += bits.OnesCount8(s.acceptors[other].acknowledged & proposal.getBit())
	}
	if count >= getMajority(m.groupSize) {
		s.chosen |= 1 << proposal.value
	}
	// Further acknowledgements of a chosen value have no effect, so they are not tracked.
	for other := range m.groupSize {
		if s.chosen>>proposal.value&1 != 0 {
			s.acceptors[other].acknowledged &^= 0b010101 << proposal.value
		}
	}
	visit(s, newStep([...]string{"%d acknowledges X in ballot %d", "%d acknowledges Y in ballot %d"}[proposal.value], index, int(proposal.ballot)))
}

// highestRegisters has the highest ballot of some registers, and a bit for each of its values.
type highestRegisters struct{ ballot, values uint8 }

func (h *highestRegisters) addRegister(r register) {
	if r.ballot > h.ballot {
		*h = highestRegisters{ballot: r.ballot}
	}
	if r.ballot == h.ballot {
		h.values |= 1 << r.value
	}
}

func (h highestRegisters) isTied() bool { return h.values != 1<<valueX && h.values != 1<<valueY }

// visitRecoveries restarts the acceptor at index from an empty disk, and joins the registers of a majority or more.
func (m *paxosModel) visitRecoveries(s *paxosState, index int, visit func(paxosState, step)) {
	for peers := range (diskSet(1<<m.groupSize-1) &^ (1 << index)).iterateSubsets {
		if peers.countDisks() < getMajority(m.groupSize) {
			continue
		}
		var highest highestRegisters
		var promised uint8
		for peer := range peers.iterateIndexes {
			highest.addRegister(s.acceptors[peer].accepted)
			promised = max(promised, s.acceptors[peer].promised)
		}
		if highest.isTied() && !m.copiesTiedValue {
			highest.values = 1 << valueUnknown
		}
		for values := highest.values; values != 0; values &= values - 1 {
			next := *s
			next.staleCount++
			next.acceptors[index] = acceptor{promised: promised, accepted: register{highest.ballot, uint8(bits.TrailingZeros8(values))}}
			visit(next, newDiskStep(1<<index, "loses its disk and recovers from", peers))
		}
	}
}

func (m *paxosModel) canPropose(s *paxosState, ballot uint8) bool {
	proposedCount := bits.OnesCount8(s.proposed >> (2*ballot - 2) & 3)
	return proposedCount == 0 || proposedCount == 1 && m.silentBallots>>(ballot-1)&1 != 0
}

// visitProposals lets the proposer use any majority of the replies to its phase 1.
func (m *paxosModel) visitProposals(s *paxosState, ballot uint8, visit func(paxosState, step)) {
	var replied diskSet
	for index := range m.groupSize {
		if s.acceptors[index].promises[ballot-1].isSent {
			replied |= 1 << index
		}
	}
	var values uint8
	for used := range replied.iterateSubsets {
		if used.countDisks() >= getMajority(m.groupSize) {
			values |= m.selectValues(s, ballot, used)
		}
	}
	if m.isLiar && m.silentBallots>>(ballot-1)&1 != 0 {
		values = 1<<valueX | 1<<valueY
	}
	for value := range uint8(valueUnknown) {
		if values>>value&1 == 0 {
			continue
		}
		next := *s
		next.proposed |= register{ballot, value}.getBit()
		if !m.canPropose(&next, ballot) {
			for index := range next.acceptors {
				next.acceptors[index].promises[ballot-1] = promise{}
			}
		}
		visit(next, newStep([...]string{"ballot %d proposes X", "ballot %d proposes Y"}[value], int(ballot)))
	}
}

// selectValues returns the set of values that the proposer may choose from the replies in used.
func (m *paxosModel) selectValues(s *paxosState, ballot uint8, used diskSet) uint8 {
	const bothValues = 1<<valueX | 1<<valueY
	var highest highestRegisters
	for index := range used.iterateIndexes {
		highest.addRegister(s.acceptors[index].promises[ballot-1].accepted)
	}
	if highest.ballot == 0 {
		return bothValues
	}
	if !highest.isTied() || m.ignoresTie {
		return highest.values
	}
	// A tie identifies the silent node, because only the ballot's owner can have proposed both values.
	// A value may have been chosen unless the other acceptors that certainly lack it leave no majority.
	var possible uint8
	for value := range uint8(valueUnknown) {
		count := m.groupSize
		for index := range used.iterateIndexes {
			a := &s.acceptors[index]
			if r := a.promises[ballot-1].accepted; !a.isSilent && (r.ballot != highest.ballot || r.value == 1-value) {
				count--
			}
		}
		if count >= getMajority(m.groupSize) {
			possible |= 1 << value
		}
	}
	switch possible {
	case 0:
		return bothValues
	case bothValues:
		return 0
	}
	return possible
}
