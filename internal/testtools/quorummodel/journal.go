package quorummodel

import "strings"

// journalModel covers the comparison of a store with its journal, whose checkpoints lag. A log is a string with
// one letter per commit: "c" for the node's own, and "r" for one that a rehearsal has added to a backup.
type journalModel struct {
	commitCount int
	// bypassesJournal writes a large commit only to the segment.
	bypassesJournal bool
	// isMatching reports whether a start takes the disk for intact.
	isMatching                                        func(segment string, j journalFile) bool
	rollsBackJournal, damagesLastFrame, hasRehearsals bool
}

// journalFile has frames, which continue base. On disk, base is a position and a hash.
type journalFile struct{ base, frames string }

func (j journalFile) getLog() string { return j.base + j.frames }

type journalState struct {
	acknowledged, segment, segmentBackup string
	journal, journalBackup               journalFile
	isStopped, hasFault                  bool
	// hasUnfinishedCheckpoint means that the segment has the frames, but the journal was not reset yet.
	hasUnfinishedCheckpoint bool
}

func (m *journalModel) getInitialState() journalState           { return journalState{} }
func (m *journalModel) computeKey(s journalState) journalState  { return s }
func (m *journalModel) decodeKey(key journalState) journalState { return key }

func replayJournal(segment string, j journalFile) string {
	if log := j.getLog(); len(log) > len(segment) {
		return segment + log[len(segment):]
	}
	return segment
}

func (m *journalModel) findViolation(s journalState) string {
	switch {
	case !s.isStopped:
	case !m.isMatching(s.segment, s.journal) && !s.hasFault:
		return violationFalseAlarm
	case m.isMatching(s.segment, s.journal) && !strings.HasPrefix(replayJournal(s.segment, s.journal), s.acknowledged):
		return violationUnnoticedLoss
	}
	return ""
}

func (m *journalModel) visitSuccessors(s journalState, visit func(journalState, step)) {
	visitChange := func(isEnabled bool, name string, change func(*journalState)) {
		if next := s; isEnabled {
			change(&next)
			visit(next, newStep(name))
		}
	}
	isRunning := !s.isStopped
	canCommit := isRunning && !s.hasUnfinishedCheckpoint && len(s.acknowledged) < m.commitCount
	visitChange(canCommit, "commit to the journal", func(n *journalState) {
		n.journal.frames += "c"
		n.acknowledged = n.journal.getLog()
	})
	visitChange(canCommit && m.bypassesJournal, "commit to the segment", func(n *journalState) {
		n.segment, n.hasUnfinishedCheckpoint = n.journal.getLog()+"c", true
		n.acknowledged = n.segment
	})
	visitChange(isRunning && len(s.segment) < len(s.journal.getLog()), "copy a frame to the segment", func(n *journalState) {
		n.segment = n.journal.getLog()[:len(n.segment)+1]
	})
	visitChange(isRunning && len(s.segment) >= len(s.journal.getLog()), "reset the journal", func(n *journalState) {
		n.journal, n.hasUnfinishedCheckpoint = journalFile{base: n.segment}, false
	})
	visitChange(true, "back up data/", func(n *journalState) { n.segmentBackup = n.segment })
	visitChange(m.rollsBackJournal, "back up the journal", func(n *journalState) { n.journalBackup = n.journal })
	visitChange(m.hasRehearsals && len(s.segmentBackup) <= m.commitCount, "boot the backup elsewhere", func(n *journalState) { n.segmentBackup += "r" })
	visitChange(isRunning, "power loss", func(n *journalState) { n.isStopped = true })
	visitChange(s.isStopped, "roll back data/", func(n *journalState) { n.segment, n.hasFault = n.segmentBackup, true })
	visitChange(s.isStopped && m.rollsBackJournal, "roll back the journal", func(n *journalState) { n.journal, n.hasFault = n.journalBackup, true })
	visitChange(s.isStopped && m.damagesLastFrame && s.journal.frames != "", "damage the last frame", func(n *journalState) {
		n.journal.frames, n.hasFault = n.journal.frames[1:], true
	})
	visitChange(s.isStopped && m.isMatching(s.segment, s.journal), "start", func(n *journalState) {
		n.isStopped, n.hasFault, n.hasUnfinishedCheckpoint = false, false, len(n.segment) > len(n.journal.getLog())
	})
}

func matchExactPosition(segment string, j journalFile) bool   { return len(segment) == len(j.base) }
func matchMinimumPosition(segment string, j journalFile) bool { return len(segment) >= len(j.base) }

func matchPositionRange(segment string, j journalFile) bool {
	return len(j.base) <= len(segment) && len(segment) <= len(j.getLog())
}

func matchHashChain(segment string, j journalFile) bool {
	return len(segment) >= len(j.base) && strings.HasPrefix(j.getLog(), segment)
}
