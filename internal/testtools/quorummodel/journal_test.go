package quorummodel

import "testing"

func newJournalChecker(m journalModel) checker { return newChecker(&m) }

var builtJournal = journalModel{commitCount: 8, isMatching: matchHashChain, hasRehearsals: true}

func TestJournalIsSafe(t *testing.T) {
	runSafeCases(t, newJournalChecker, []safeCase[journalModel]{{"8 commits", small, builtJournal}})
}

func TestJournalCounterexamples(t *testing.T) {
	runUnsafeCases(t, newJournalChecker, []unsafeCase[journalModel]{
		{
			"the position must be exact", builtJournal, func(m *journalModel) { m.isMatching = matchExactPosition }, violationFalseAlarm,
			"commit to the journal; copy a frame to the segment; power loss",
		},
		{
			"large commits bypass the journal", builtJournal, func(m *journalModel) {
				m.bypassesJournal, m.hasRehearsals, m.isMatching = true, false, matchMinimumPosition
			}, violationUnnoticedLoss,
			"commit to the segment; power loss; roll back data/",
		},
		{
			"no hash", builtJournal, func(m *journalModel) { m.isMatching = matchPositionRange }, violationUnnoticedLoss,
			"commit to the journal; boot the backup elsewhere; power loss; roll back data/",
		},
		{
			"false declaration", builtJournal, func(m *journalModel) { m.rollsBackJournal = true }, violationUnnoticedLoss,
			"commit to the journal; power loss; roll back the journal",
		},
		{
			"a damaged frame passes for a torn one", builtJournal, func(m *journalModel) { m.damagesLastFrame = true }, violationUnnoticedLoss,
			"commit to the journal; power loss; damage the last frame",
		},
	})
}
