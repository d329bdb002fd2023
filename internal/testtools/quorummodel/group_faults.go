package quorummodel

import "slices"

func (m *groupModel) visitFaults(s groupState, index int, visit func(groupState, step)) {
	before := s.owners[index]
	visitIfWithinBound := func(next groupState, format string) {
		if m.isStateWithinBound(&next) {
			visit(next, newStep(format, index))
		}
	}
	if before.isVoting() {
		next := s
		o := &next.owners[index]
		o.facts, o.fences, o.silence = 0, o.fences&o.restarts, silenceOngoing
		visitIfWithinBound(next, "%d reverts silently")
	}
	if m.property == propertyVoidMark && before.silence == silenceOngoing {
		next := s
		next.owners[index].facts |= 1 << requestY
		visit(next, newStep("%d stores the grounds of a refusal", index))
	}
	if int(s.restartCount) == m.restartCount {
		return
	}
	restarted := restartOwner(s, index)

	next := restarted
	o := &next.owners[index]
	o.facts, o.fences, o.isStale, o.isUntrusted = 0, 0, true, true
	o.hasStoredKey = m.early.storesKeys && before.isVotingEarly
	visitIfWithinBound(next, "%d restarts from an image")

	next = restarted
	o.isDisputing = m.property == propertyVoidMark && before.facts == 1<<requestY && before.isVoting() && !before.isUntrusted
	visitIfWithinBound(next, "%d restarts on its disk")

	if m.hasOldCopy && !s.hasOldCopy && before.isVoting() && before.silence == silenceNone {
		next = restarted
		next.hasOldCopy, o.hasOldCopy, o.isUntrusted = true, true, true
		next.owners[oldCopyIndex] = owner{
			facts: before.facts, fences: before.fences, restarts: before.restarts,
			isRecovering: before.isRecovering, isVotingEarly: before.isVotingEarly, isUntrusted: before.isUntrusted,
		}
		visitIfWithinBound(next, "%d starts from an exact, unvouched copy, and the old process runs on as 7")
	}
}

func restartOwner(s groupState, index int) groupState {
	o := &s.owners[index]
	if o.isRecovering {
		s.endSelection(o.getIncarnation() - 1)
	}
	o.restarts, o.isRecovering, o.isDisputing = o.restarts|1<<s.restartCount, true, false
	o.isVotingEarly, o.hasStoredKey = false, false
	if o.silence == silenceOngoing {
		o.silence = silenceEnded
	}
	s.restartCount++
	return s
}

func (m *groupModel) isStateWithinBound(s *groupState) bool {
	var staleCount, silentCount int
	for _, o := range s.owners[:m.groupSize] {
		if o.silence != silenceNone {
			silentCount++
		} else if o.isStale {
			staleCount++
		}
	}
	return m.isWithinBound(staleCount, silentCount)
}

// endFaults releases the faults that no longer count toward the bound.
func (m *groupModel) endFaults(s *groupState) {
	hasRecovery := slices.ContainsFunc(s.owners[:], func(o owner) bool { return o.isRecovering })
	hasRequest := slices.ContainsFunc(s.owners[:], func(o owner) bool { return o.votes != [2]uint8{} })
	for index := range s.owners {
		o := &s.owners[index]
		if !hasRequest && (!hasRecovery || m.endsFaultsEarly && !o.isRecovering) {
			o.isStale = false
			if o.silence == silenceEnded {
				o.silence = silenceNone
			}
		}
	}
}
