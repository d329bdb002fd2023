package quorummodel

import "testing"

func newTrustChecker(m trustModel) checker { return newChecker(&m) }

func TestTrustIsSafe(t *testing.T) {
	runSafeCases(t, newTrustChecker, []safeCase[trustModel]{
		{"declared", small, trustModel{startsDeclared: true}},
		{"undeclared", large, trustModel{}},
		{"upgrade/declared", small, trustModel{startsBeforeUpgrade: true, startsDeclared: true}},
		{"upgrade/undeclared", large, trustModel{startsBeforeUpgrade: true}},
	})
}

func TestTrustCounterexamples(t *testing.T) {
	declared, undeclared, upgrade := trustModel{startsDeclared: true}, trustModel{}, trustModel{startsBeforeUpgrade: true, startsDeclared: true}
	runUnsafeCases(t, newTrustChecker, []unsafeCase[trustModel]{
		{
			"a crash erases the finding", declared, func(m *trustModel) { m.forgetsFinding = true }, violationUnnoticedLoss,
			"empty data/; start; crash; start; commit the finding; sign a statement; deliver the statement",
		},
		{
			"the kept journal outlasts the activation", declared, func(m *trustModel) { m.releasesLate = true }, violationUnnoticedLoss,
			"take a snapshot; empty data/; start; commit the finding; recover from the peers; acknowledge a write; crash; roll back data/; " +
				"start; commit the finding; sign a statement; deliver the statement",
		},
		{
			"a declaration vouches for anchor.bin", upgrade, func(m *trustModel) { m.trustsDeclaredUpgrade = true }, violationUnnoticedLoss,
			"take a snapshot; start; commit the finding; recover from the peers; acknowledge a write; roll back the machine's disks; " +
				"lose the anchor directory; start; commit the finding",
		},
		{
			"the upgrade deletes anchor.bin", upgrade, func(m *trustModel) { m.deletesEarlierAnchor = true }, violationUnnoticedLoss,
			"take a snapshot; start; commit the finding; recover from the peers; acknowledge a write; crash; lose the anchor directory; " +
				"roll back data/; start; commit the finding; sign a statement; deliver the statement",
		},
		{
			"a declaration vouches for the past", undeclared, func(m *trustModel) { m.trustsLateDeclaration = true }, violationUnnoticedLoss,
			"start; commit the finding; recover from the peers; take a snapshot; acknowledge a write; roll back the machine's disks; " +
				"declare the anchor directory; start; commit the finding",
		},
		{
			"a statement outlasts a pause", undeclared, func(m *trustModel) { m.keepsStatementAfterPause = true }, violationUnnoticedLoss,
			"start; commit the finding; sign a statement; deliver the statement; take a snapshot; recover from the peers; " +
				"acknowledge a write; revert to the memory snapshot",
		},
		{
			"a boot ID outlasts a pause", undeclared, func(m *trustModel) { m.keepsBootAfterPause = true }, violationUnnoticedLoss,
			"start; commit the finding; sign a statement; recover from the peers; take a snapshot; acknowledge a write; " +
				"revert to the memory snapshot; deliver the statement",
		},
		{
			"the journal is not read after a pause", declared, func(m *trustModel) { m.skipsReread = true }, violationUnnoticedLoss,
			"start; commit the finding; recover from the peers; take a snapshot; acknowledge a write; revert to the memory snapshot",
		},
	})
}
