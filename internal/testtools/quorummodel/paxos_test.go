package quorummodel

import "testing"

func newPaxosChecker(m paxosModel) checker { return newChecker(&m) }

func TestPaxosIsSafe(t *testing.T) {
	runSafeCases(t, newPaxosChecker, []safeCase[paxosModel]{
		{"4/silent proposer", small, paxosModel{groupSize: 4, ballotCount: 2, silentBallots: 0b01}},
		{"4/silent proposer/one stale", small, paxosModel{groupSize: 4, ballotCount: 2, silentBallots: 0b01, staleCount: 1}},
		{"4/silent proposer/one stale/3 ballots", large, paxosModel{groupSize: 4, ballotCount: 3, silentBallots: 0b010, staleCount: 1}},
		{"6/silent acceptor/one stale", small, paxosModel{groupSize: 6, ballotCount: 2, staleCount: 1}},
		{"6/silent proposer", large, paxosModel{groupSize: 6, ballotCount: 2, silentBallots: 0b01}},
		{"6/silent proposer/one stale", large, paxosModel{groupSize: 6, ballotCount: 2, silentBallots: 0b01, staleCount: 1}},
		{"6/silent proposer/two stale in sequence", large, paxosModel{groupSize: 6, ballotCount: 2, silentBallots: 0b01, staleCount: 2}},
		{"6/silent proposer of both ballots", large, paxosModel{groupSize: 6, ballotCount: 2, silentBallots: 0b11}},
	})
}

func TestPaxosCounterexamples(t *testing.T) {
	silentProposer := paxosModel{groupSize: 6, ballotCount: 2, silentBallots: 0b01}
	runUnsafeCases(t, newPaxosChecker, []unsafeCase[paxosModel]{
		{
			"5/silent acceptor", paxosModel{groupSize: 6, ballotCount: 2}, func(m *paxosModel) { m.groupSize = 5 }, violationFork,
			"0 promises ballot 1; 0 promises ballot 2; 0 reverts silently; 1 promises ballot 1; 2 promises ballot 1; 3 promises ballot 2; " +
				"4 promises ballot 2; ballot 1 proposes X; 0 acknowledges X in ballot 1; 1 acknowledges X in ballot 1; " +
				"2 acknowledges X in ballot 1; ballot 2 proposes Y; 0 acknowledges Y in ballot 2; 3 acknowledges Y in ballot 2; " +
				"4 acknowledges Y in ballot 2",
		},
		{
			"6/a second value is acknowledged", silentProposer, func(m *paxosModel) { m.acknowledgesSecondValue = true }, violationFork,
			"0 promises ballot 1; 1 promises ballot 1; 2 promises ballot 1; 3 promises ballot 1; ballot 1 proposes X; " +
				"0 acknowledges X in ballot 1; 4 acknowledges X in ballot 1; 5 acknowledges X in ballot 1; 1 acknowledges X in ballot 1; " +
				"ballot 1 proposes Y; 0 acknowledges Y in ballot 1; 2 acknowledges Y in ballot 1; 3 acknowledges Y in ballot 1; " +
				"1 acknowledges Y in ballot 1",
		},
		{
			"6/the proposer ignores a tie", silentProposer, func(m *paxosModel) { m.ignoresTie = true }, violationFork,
			"0 promises ballot 1; 0 promises ballot 2; 1 promises ballot 1; 2 promises ballot 1; 3 promises ballot 1; ballot 1 proposes X; " +
				"4 acknowledges X in ballot 1; 5 acknowledges X in ballot 1; 1 acknowledges X in ballot 1; 2 acknowledges X in ballot 1; " +
				"4 promises ballot 2; 5 promises ballot 2; ballot 1 proposes Y; 3 acknowledges Y in ballot 1; 3 promises ballot 2; " +
				"ballot 2 proposes Y; 0 acknowledges Y in ballot 2; 1 acknowledges Y in ballot 2; 2 acknowledges Y in ballot 2; " +
				"4 acknowledges Y in ballot 2",
		},
		{
			"6/a recovery ignores a tie", paxosModel{groupSize: 6, ballotCount: 2, silentBallots: 0b01, staleCount: 1}, func(m *paxosModel) { m.copiesTiedValue = true }, violationFork,
			"0 promises ballot 1; 1 promises ballot 1; 2 promises ballot 1; 3 promises ballot 1; ballot 1 proposes X; " +
				"0 acknowledges X in ballot 1; 0 reverts silently; 4 acknowledges X in ballot 1; 5 acknowledges X in ballot 1; " +
				"1 acknowledges X in ballot 1; ballot 1 proposes Y; 0 acknowledges Y in ballot 1; 2 acknowledges Y in ballot 1; " +
				"3 acknowledges Y in ballot 1; 1 loses its disk and recovers from 0,2,3,4,5; 1 acknowledges Y in ballot 1",
		},
		{
			"6/lying proposer", paxosModel{groupSize: 6, ballotCount: 2, silentBallots: 0b10}, func(m *paxosModel) { m.isLiar = true }, violationFork,
			"0 promises ballot 1; 1 promises ballot 1; 2 promises ballot 1; 3 promises ballot 1; ballot 1 proposes X; " +
				"0 acknowledges X in ballot 1; 4 acknowledges X in ballot 1; 5 acknowledges X in ballot 1; 1 acknowledges X in ballot 1; " +
				"ballot 2 proposes Y; 0 acknowledges Y in ballot 2; 2 acknowledges Y in ballot 2; 3 acknowledges Y in ballot 2; " +
				"1 acknowledges Y in ballot 2",
		},
	})
}
