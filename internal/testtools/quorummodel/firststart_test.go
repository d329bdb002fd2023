package quorummodel

import (
	"fmt"
	"testing"
)

func newFirstStartChecker(m firstStartModel) checker { return newChecker(&m) }

func TestFirstStartIsSafe(t *testing.T) {
	var cases []safeCase[firstStartModel]
	for groupSize := 1; groupSize <= 6; groupSize++ {
		for lossCount := 1; lossCount <= 2; lossCount++ {
			prefix := fmt.Sprintf("%d/%d losses/", groupSize, lossCount)
			cases = append(cases,
				safeCase[firstStartModel]{prefix + "the witness survives", small, firstStartModel{groupSize: groupSize, lossCount: lossCount}},
				safeCase[firstStartModel]{prefix + "one disk survives", small, firstStartModel{groupSize: groupSize, lossCount: lossCount, keepsOneDisk: true, losesWitness: true, hasStaleStatement: true}},
			)
		}
	}
	runSafeCases(t, newFirstStartChecker, cases)
}

func TestFirstStartCounterexamples(t *testing.T) {
	withWitness := firstStartModel{groupSize: 5, lossCount: 1}
	withDisk := firstStartModel{groupSize: 5, lossCount: 1, keepsOneDisk: true, losesWitness: true, hasStaleStatement: true}
	runUnsafeCases(t, newFirstStartChecker, []unsafeCase[firstStartModel]{
		{
			"all disks must be new", withWitness, func(m *firstStartModel) { m.requiresAllNew = true }, violationNoFirstStart,
			"0,1,2,3,4 pass the test of a first start; 0 recovers from 1,2,3,4",
		},
		{
			"an epoch is placed before the start", withWitness, func(m *firstStartModel) { m.placesBeforeStart = true }, violationNoFirstStart,
			"the epoch is placed",
		},
		{
			"the witness is not asked", withWitness, func(m *firstStartModel) { m.ignoresWitness = true }, violationSecondDigest,
			"0,1,2,3,4 pass the test of a first start; 0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; " +
				"the epoch is placed; 0,1,2 accept X; 0,1,2,3,4 are installed again; 0,1,2,3,4 pass the test of a first start; " +
				"0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; 0,1,2 accept Y",
		},
		{
			"all disks are lost and the statement is stale", withWitness, func(m *firstStartModel) { m.hasStaleStatement = true }, violationSecondDigest,
			"0,1,2,3,4 pass the test of a first start; 0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; " +
				"the epoch is placed; 0,1,2 accept X; 0,1,2,3,4 are installed again; 0,1,2,3,4 pass the test of a first start; " +
				"0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; 0,1,2 accept Y",
		},
		{
			"all disks and the witness are lost", withWitness, func(m *firstStartModel) { m.losesWitness = true }, violationSecondDigest,
			"0,1,2,3,4 pass the test of a first start; 0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; " +
				"the epoch is placed; 0,1,2 accept X; 0,1,2,3,4 are installed again; 0,1,2,3,4 pass the test of a first start; " +
				"0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; 0,1,2 accept Y",
		},
		{
			"fences are ignored", withDisk, func(m *firstStartModel) { m.ignoresFences = true }, violationSecondDigest,
			"0,1,2,3,4 pass the test of a first start; 0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; " +
				"the epoch is placed; 3 recovers from 0,1,2,4; 4 recovers from 0,1,2,3; 2,3,4 accept X; 2,3,4 are installed again; " +
				"2,3,4 pass the test of a first start; 2 recovers from 0,1,3,4; 0,1,2 accept Y",
		},
		{
			"the statement replaces owners", withDisk, func(m *firstStartModel) { m.statementSkipsOwners = true }, violationSecondDigest,
			"0,1,2,3,4 pass the test of a first start; 0 recovers from 1,2,3,4; 1 recovers from 0,2,3,4; 2 recovers from 0,1,3,4; " +
				"the epoch is placed; 3 recovers from 0,1,2,4; 4 recovers from 0,1,2,3; 2,3,4 accept X; 2,3,4 are installed again; " +
				"2,3,4 pass the test of a first start; 2 recovers from 3,4; 0,1,2 accept Y",
		},
	})
}
