package quorummodel

import "testing"

func newGrowthChecker(m growthModel) checker { return newChecker(&m) }

func TestGrowthIsSafe(t *testing.T) {
	runSafeCases(t, newGrowthChecker, []safeCase[growthModel]{
		{"no lost disk", small, growthModel{}},
		{"one lost disk", large, growthModel{lossCount: 1}},
		{"three lost disks", large, growthModel{lossCount: 3}},
		{"only the added owner recovers", large, growthModel{lossCount: 1, skipsRecoveries: true}},
	})
}

func TestGrowthCounterexamples(t *testing.T) {
	runUnsafeCases(t, newGrowthChecker, []unsafeCase[growthModel]{
		{
			"three replies from a group of six", growthModel{}, func(m *growthModel) { m.countsLargerGroup = true }, violationSecondDigest,
			"0 endorses X; the authority signs phase 1; 1 counts six; 2 counts six; 3 counts six; 4 counts six; 0 counts six; 5 recovers from 0,1,2,3,4; " +
				"the authority signs phase 2; 1 recovers from 2,3,4; 2 recovers from 1,3,4; 3 endorses X; 4 endorses X; three of five accept X; " +
				"0 recovers from 1,2,3,4,5; 3 recovers from 0,1,2,4,5; 4 recovers from 0,1,2,3,5; 5 recovers from 0,1,2,3,4; the authority signs phase 3; " +
				"0 is silently reverted; 0 endorses Y; 1 endorses Y; 2 endorses Y; three of five accept Y",
		},
		{
			"a silent owner before the end", growthModel{}, func(m *growthModel) { m.toleratesEarlySilence = true }, violationSecondDigest,
			"0 endorses X; 1 endorses X; 2 endorses X; three of five accept X; all requests end; 0 is silently reverted; " +
				"0 endorses Y; 3 endorses Y; 4 endorses Y; three of five accept Y",
		},
	})
}
