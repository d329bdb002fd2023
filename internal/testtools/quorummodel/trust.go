package quorummodel

// trustModel covers what one node concludes about its own disk, through any number of starts, crashes and rollbacks.
// Its invariant is the premise of the group models: a node that counts as trusted has every write that it acknowledged.
//
// Each commit is checkpointed at once, so a store matches a journal if both have the same last commit; journalModel covers the lag.
// The model keeps one further journal, the oldest, where the product keeps all.
// Declarations and statements are true. A statement says nothing about data/ alone, whose rollback the anchor must reveal.
type trustModel struct {
	// startsBeforeUpgrade begins with a store and an anchor.bin of an earlier release.
	startsBeforeUpgrade bool
	// startsDeclared is the initial configuration. An undeclared directory may be declared later.
	startsDeclared bool

	// forgetsFinding loses the result of the comparison with the journal in a crash before the first commit.
	forgetsFinding bool
	// releasesLate deletes the kept journal only after the node has become active.
	releasesLate bool
	// trustsDeclaredUpgrade lets a declaration vouch for anchor.bin.
	trustsDeclaredUpgrade bool
	// trustsLateDeclaration lets a declaration vouch for a disk that was last active without it.
	trustsLateDeclaration bool
	// deletesEarlierAnchor makes a store from before the upgrade equal to one of the first release, which has no anchor.bin.
	deletesEarlierAnchor bool
	// keepsStatementAfterPause and keepsBootAfterPause omit one half each of what a pause invalidates.
	keepsStatementAfterPause, keepsBootAfterPause bool
	// skipsReread does not read the journal again after a pause.
	skipsReread bool
}

// uniqueID identifies a commit or a boot. Only equality matters, so renumberIDs keeps the state space finite.
type uniqueID uint8

const (
	noID uniqueID = 0
	// newID differs from every ID of a renumbered state.
	newID uniqueID = 31
	// upgradedID is the content of an anchor.bin that the upgrade has overwritten.
	upgradedID uniqueID = 30
)

// finding is the result of comparing a store with its anchor. A higher one is worse.
type finding uint8

const (
	findingMatched finding = iota
	findingNeedsStatement
	findingStale
)

type dataDirectory struct {
	lastCommit                                  uniqueID
	isEarlierRelease, isDistrusted, wasDeclared bool
	// lacksWrites is invisible to the node.
	lacksWrites bool
}

// anchorJournal is zero if the file does not exist.
type anchorJournal struct {
	lastCommit uniqueID
	finding    finding
}

type anchorDirectory struct {
	journal, keptJournal anchorJournal
	// name is that of journal, which changes at each start.
	name uniqueID
}

type processPhase uint8

const (
	phaseStopped processPhase = iota
	// phaseOpened has compared the store with the journal, and has not committed yet.
	phaseOpened
	phaseRecovering
	phaseActive
)

type process struct {
	phase        processPhase
	boot         uniqueID
	finding      finding
	hasStatement bool
}

// machine is also the content of a snapshot.
type machine struct {
	data          dataDirectory
	anchor        anchorDirectory
	earlierAnchor uniqueID
	isDeclared    bool
	process       process
}

type trustState struct {
	machine
	// snapshot is zero until it is taken. It also serves as a backup of data/.
	snapshot machine
	// namedBoot is the boot ID in the last statement, which may be delivered at any time.
	namedBoot uniqueID
	// isRolledBack makes a statement false, until the next recovery ends.
	isRolledBack bool
}

func (m *trustModel) getInitialState() (s trustState) {
	s.isDeclared = m.startsDeclared
	s.data = dataDirectory{lastCommit: 1, isEarlierRelease: m.startsBeforeUpgrade}
	if m.startsBeforeUpgrade {
		s.earlierAnchor = 1
	} else {
		s.anchor.journal.lastCommit, s.data.wasDeclared = 1, m.startsDeclared
	}
	return s
}

func (m *trustModel) computeKey(s trustState) trustState  { return s }
func (m *trustModel) decodeKey(key trustState) trustState { return key }

func (m *trustModel) isTrusted(s *trustState) bool {
	isVouchedByDeclaration := s.isDeclared && s.process.finding == findingMatched && (s.data.wasDeclared || m.trustsLateDeclaration)
	return s.process.phase == phaseActive ||
		s.process.phase == phaseRecovering && !s.data.isDistrusted && (s.process.hasStatement || isVouchedByDeclaration)
}

func (m *trustModel) findViolation(s trustState) string {
	if m.isTrusted(&s) && s.data.lacksWrites {
		return violationUnnoticedLoss
	}
	return ""
}

func (s *trustState) renumberIDs() {
	var numbers [newID + 1]uniqueID
	var count uniqueID
	renumber := func(ids ...*uniqueID) {
		for _, id := range ids {
			if *id == noID || *id == upgradedID {
				continue
			}
			if numbers[*id] == noID {
				count++
				numbers[*id] = count
			}
			*id = numbers[*id]
		}
	}
	for _, each := range [...]*machine{&s.machine, &s.snapshot} {
		renumber(&each.data.lastCommit, &each.anchor.journal.lastCommit, &each.anchor.keptJournal.lastCommit, &each.earlierAnchor)
		renumber(&each.anchor.name, &each.process.boot)
	}
	renumber(&s.namedBoot)
}

func (m *trustModel) visitSuccessors(s trustState, visit func(trustState, step)) {
	visitChange := func(isEnabled bool, name string, change func(*trustState)) {
		if next := s; isEnabled {
			change(&next)
			next.renumberIDs()
			visit(next, newStep(name))
		}
	}
	phase := s.process.phase
	visitChange(phase == phaseStopped, "start", m.openStore)
	visitChange(phase == phaseOpened, "commit the finding", func(n *trustState) {
		n.data.isDistrusted, n.process.phase = n.data.isDistrusted || n.process.finding == findingStale, phaseRecovering
		n.commitWrite()
	})
	visitChange(phase == phaseRecovering, "recover from the peers", m.completeRecovery)
	visitChange(phase == phaseActive && m.releasesLate, "release the anchor", m.releaseAnchor)
	visitChange(phase == phaseActive, "acknowledge a write", func(n *trustState) {
		n.commitWrite()
		n.snapshot.data.lacksWrites = n.snapshot != machine{}
	})
	visitChange(phase != phaseStopped, "crash", func(n *trustState) { n.process = process{} })

	visitChange(phase == phaseStopped && !s.isDeclared, "declare the anchor directory", func(n *trustState) { n.isDeclared = true })
	visitChange(phase == phaseRecovering && !s.isRolledBack, "sign a statement", func(n *trustState) { n.namedBoot = n.process.boot })
	visitChange(phase == phaseRecovering && s.namedBoot == s.process.boot, "deliver the statement", func(n *trustState) { n.process.hasStatement = true })

	hasSnapshot := s.snapshot != machine{}
	visitChange(true, "take a snapshot", func(n *trustState) { n.snapshot = n.machine })
	visitChange(phase == phaseStopped, "lose the anchor directory", func(n *trustState) { n.anchor = anchorDirectory{} })
	visitChange(phase == phaseStopped, "empty data/", func(n *trustState) { n.data = dataDirectory{lastCommit: newID, lacksWrites: true} })
	visitChange(phase == phaseStopped && hasSnapshot, "roll back data/", func(n *trustState) { n.data = n.snapshot.data })
	visitChange(hasSnapshot, "roll back the machine's disks", func(n *trustState) {
		n.revertMachine()
		n.process = process{}
	})
	visitChange(s.snapshot.process.phase >= phaseRecovering, "revert to the memory snapshot", m.resumeProcess)
}

func (s *trustState) commitWrite() { s.data.lastCommit, s.anchor.journal.lastCommit = newID, newID }

// compareAnchor also exchanges the journals if the store matches the kept one.
func (m *trustModel) compareAnchor(s *trustState) finding {
	data, anchor := &s.data, &s.anchor
	switch {
	case data.isEarlierRelease && anchor.journal.lastCommit == noID:
		if s.earlierAnchor != noID && s.earlierAnchor != data.lastCommit {
			return findingStale
		}
		if m.trustsDeclaredUpgrade {
			data.wasDeclared = true
			return findingMatched
		}
		return findingNeedsStatement
	case anchor.journal.lastCommit == data.lastCommit:
		return anchor.journal.finding
	case anchor.keptJournal.lastCommit == data.lastCommit:
		anchor.journal, anchor.keptJournal = anchor.keptJournal, anchor.journal
		if anchor.keptJournal.finding == findingStale {
			return anchor.journal.finding // The node was never active on the other journal.
		}
		return max(anchor.journal.finding, findingNeedsStatement)
	}
	if anchor.keptJournal.lastCommit == noID {
		anchor.keptJournal = anchor.journal
	}
	return findingStale
}

func (m *trustModel) openStore(s *trustState) {
	s.process = process{phase: phaseOpened, boot: newID, finding: m.compareAnchor(s)}
	s.anchor.journal, s.anchor.name, s.data.isEarlierRelease = anchorJournal{s.data.lastCommit, s.process.finding}, newID, false
	if m.forgetsFinding {
		s.anchor.journal.finding = min(s.process.finding, findingNeedsStatement)
	}
}

func (m *trustModel) releaseAnchor(s *trustState) {
	s.anchor.keptJournal, s.anchor.journal.finding = anchorJournal{}, findingMatched
	if m.deletesEarlierAnchor {
		s.earlierAnchor = noID
	} else if s.earlierAnchor != noID {
		s.earlierAnchor = upgradedID
	}
}

func (m *trustModel) completeRecovery(s *trustState) {
	if !m.releasesLate {
		m.releaseAnchor(s)
	}
	s.data = dataDirectory{wasDeclared: s.isDeclared}
	s.process, s.isRolledBack = process{phase: phaseActive, boot: s.process.boot}, false
	s.commitWrite()
}

// revertMachine leaves out the anchor directory if it was declared at the snapshot. The configuration is managed separately.
func (s *trustState) revertMachine() {
	current := s.machine
	s.machine, s.isRolledBack = s.snapshot, true
	if s.snapshot.isDeclared {
		s.anchor = current.anchor
	} else if current.isDeclared {
		// The declared directory may be the same one, which the snapshot then restores although the declaration is true from now on.
		s.isDeclared = s.process.phase == phaseStopped
	}
}

// resumeProcess includes the handling of the pause. Without that signal the node is silent, which the group models cover.
func (m *trustModel) resumeProcess(s *trustState) {
	s.revertMachine()
	p := &s.process
	p.phase, p.hasStatement = phaseRecovering, p.hasStatement && m.keepsStatementAfterPause
	if !m.keepsBootAfterPause {
		p.boot = newID
	}
	if s.anchor != s.snapshot.anchor && !m.skipsReread {
		s.data.isDistrusted = true
	}
	s.renumberIDs()
	s.commitWrite()
}
