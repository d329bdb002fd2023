package quorummodel

import "testing"

func newCopiesChecker(m copiesModel) checker { return newChecker(&m) }

func newCopiesModel(groupSize, copyableCount, incarnationCount, splitCount int, options ...func(*copiesModel)) copiesModel {
	m := copiesModel{
		groupSize: groupSize, copyableCount: copyableCount, incarnationCount: incarnationCount, splitCount: splitCount,
		canRecover: canRecoverAsBuilt, keepsRunning: true,
	}
	for _, apply := range options {
		apply(&m)
	}
	return m
}

func keepDisks(m *copiesModel)             { m.keepsDisks = true }
func keepCopyableDisks(m *copiesModel)     { m.keepsCopyableDisks = true }
func stopOtherMachine(m *copiesModel)      { m.keepsRunning = false }
func boundByFaultModel(m *copiesModel)     { m.isWithinBound = allowFaultModel }
func boundByThreeStale(m *copiesModel)     { m.isWithinBound = allowThreeStale }
func addUnvouchedCopies(m *copiesModel)    { m.copyKind = copyUnvouched }
func followRestore(m *copiesModel)         { m.followsRestore = true }
func checkFalseAlarm(m *copiesModel)       { m.checksFalseAlarm = true }
func ignoreUntrustedFences(m *copiesModel) { m.ignoresUntrustedFences = true }

// A name has the group's size, and then the numbers of copyable owners (c), of their recoveries (i), and of split recoveries (s).
func TestCopiesAreSafe(t *testing.T) {
	runSafeCases(t, newCopiesChecker, []safeCase[copiesModel]{
		{"2/c1i4s1/only copies", small, newCopiesModel(2, 1, 4, 1, keepDisks)},
		{"2/c2i4s0/no running copies", small, newCopiesModel(2, 2, 4, 0, stopOtherMachine)},
		{"3/c2i3s1/any stale", large, newCopiesModel(3, 2, 3, 1)},
		{"4/c1i3s0/fault model", small, newCopiesModel(4, 1, 3, 0, boundByFaultModel)},
		{"4/c2i3s0/any stale", large, newCopiesModel(4, 2, 3, 0)},
		{"5/c1i2s1/any stale", small, newCopiesModel(5, 1, 2, 1)},
		{"5/c1i3s2/any stale", large, newCopiesModel(5, 1, 3, 2)},
		{"5/c1i4s2/any stale", large, newCopiesModel(5, 1, 4, 2)},
		{"5/c2i3s0/any stale", large, newCopiesModel(5, 2, 3, 0)},
		{"5/c2i4s0/others stale", large, newCopiesModel(5, 2, 4, 0, keepCopyableDisks)},
		{"5/c3i3s0/others stale", large, newCopiesModel(5, 3, 3, 0, keepCopyableDisks)},
		{"5/c2i3s0/unvouched copies", large, newCopiesModel(5, 2, 3, 0, keepCopyableDisks, addUnvouchedCopies)},
		{"5/c3i4s0/after a restore", small, newCopiesModel(5, 3, 4, 0, keepDisks, followRestore)},
		{"5/c1i3s1/only trusted fences", large, newCopiesModel(5, 1, 3, 1, ignoreUntrustedFences)},
		{"5/c1i4s3/false alarm", large, newCopiesModel(5, 1, 4, 3, checkFalseAlarm)},
		{"6/c1i2s0/fault model", small, newCopiesModel(6, 1, 2, 0, boundByFaultModel)},
		{"6/c1i2s2/fault model", large, newCopiesModel(6, 1, 2, 2, boundByFaultModel)},
		{"6/c1i4s0/fault model", large, newCopiesModel(6, 1, 4, 0, boundByFaultModel)},
		{"6/c2i2s0/fault model", large, newCopiesModel(6, 2, 2, 0, boundByFaultModel)},
		{"6/c2i3s0/fault model", large, newCopiesModel(6, 2, 3, 0, boundByFaultModel)},
		{"6/c1i3s2/any stale", large, newCopiesModel(6, 1, 3, 2)},
		{"6/c2i3s0/any stale", large, newCopiesModel(6, 2, 3, 0)},
		{"6/c3i2s0/any stale", large, newCopiesModel(6, 3, 2, 0)},
		{"6/c2i2s0/others stale", small, newCopiesModel(6, 2, 2, 0, keepCopyableDisks)},
		{"6/c2i2s2/others stale", large, newCopiesModel(6, 2, 2, 2, keepCopyableDisks)},
		{"6/c2i4s0/others stale", large, newCopiesModel(6, 2, 4, 0, keepCopyableDisks)},
		{"6/c3i3s0/others stale", large, newCopiesModel(6, 3, 3, 0, keepCopyableDisks)},
		{"6/c2i3s0/unvouched copies", large, newCopiesModel(6, 2, 3, 0, keepCopyableDisks, addUnvouchedCopies, boundByThreeStale)},
		{"6/c2i3s0/unvouched copies that stop", large, newCopiesModel(6, 2, 3, 0, keepCopyableDisks, addUnvouchedCopies, stopOtherMachine)},
		{"6/c3i4s0/after a restore", large, newCopiesModel(6, 3, 4, 0, keepCopyableDisks, followRestore)},
		{"6/c2i2s0/only trusted fences/fault model", large, newCopiesModel(6, 2, 2, 0, ignoreUntrustedFences, boundByFaultModel)},
		{"6/c2i4s0/only trusted fences/others stale", large, newCopiesModel(6, 2, 4, 0, ignoreUntrustedFences, keepCopyableDisks)},
		{"6/c1i2s2/false alarm", small, newCopiesModel(6, 1, 2, 2, checkFalseAlarm)},
		{"6/c1i4s3/false alarm", large, newCopiesModel(6, 1, 4, 3, checkFalseAlarm)},
	})
}

func TestCopiesCounterexamples(t *testing.T) {
	countReplacedOwners := func(m *copiesModel) {
		m.canRecover = func(groupSize int, set readSet) bool {
			set.replacedCount = 0
			return canRecoverAsBuilt(groupSize, set)
		}
	}
	acceptOneTrustedOwner := func(m *copiesModel) {
		m.canRecover = func(groupSize int, set readSet) bool {
			return canRecoverAsBuilt(groupSize, set) || set.trustedCount == 1 && set.replacedCount == 0
		}
	}
	runUnsafeCases(t, newCopiesChecker, []unsafeCase[copiesModel]{
		{
			"2/running copies of both owners", newCopiesModel(2, 2, 2, 0, keepDisks, stopOtherMachine), func(m *copiesModel) { m.keepsRunning = true }, violationSecondDigest,
			"0' recovers from 1; 0',1 accept X; 1' recovers from 0; 0,1' accept Y",
		},
		{
			"2/one trusted owner suffices", newCopiesModel(2, 1, 2, 0, stopOtherMachine), acceptOneTrustedOwner, violationSecondDigest,
			"0' recovers from 1; 0',1 accept X; 1 restarts known stale; 0 recovers from 1; 1 recovers from 0; 0,1 accept Y",
		},
		{
			"5/no fence rule", newCopiesModel(5, 1, 2, 0, keepDisks, stopOtherMachine), func(m *copiesModel) { m.omitsFenceRule = true }, violationSecondDigest,
			"0' recovers from 1,2,3,4; 0',3,4 accept X; 0 recovers from 1,2; 0,1,2 accept Y",
		},
		{
			"5/comparison with the last start", newCopiesModel(5, 1, 3, 0, keepDisks, stopOtherMachine), func(m *copiesModel) { m.comparesWithLastStart = true }, violationSecondDigest,
			"0 boots and chooses an incarnation; 0' recovers from 1,2,3,4; 0',3,4 accept X; 0 recovers from 1,2; 0,1,2 accept Y",
		},
		{
			"5/fences are not copied", newCopiesModel(5, 1, 2, 0, stopOtherMachine), func(m *copiesModel) { m.omitsFenceCopy = true }, violationSecondDigest,
			"0' recovers from 2,3,4; 2 restarts known stale; 2 recovers from 0',1,3,4; 0',3,4 accept X; 0 recovers from 1,2; " +
				"0,1,2 accept Y",
		},
		{
			"5/distrust is not stored", newCopiesModel(5, 1, 3, 1, keepDisks, stopOtherMachine), func(m *copiesModel) { m.omitsDurableDistrust = true }, violationSecondDigest,
			"0' recovers from 1,2,3,4; 0',3,4 accept X; 0 reserves at 1,2,3,4; 0 fences only at 1; 0 recovers from 1,2; 0,1,2 accept Y",
		},
		{
			"5/a higher reservation is ignored", newCopiesModel(5, 1, 2, 2, keepDisks), func(m *copiesModel) { m.ignoresHigherReservation = true }, violationSecondDigest,
			"0' reserves at 1,2,3,4; 0 reserves at 3,4; 0' completes its recovery from 1,2,3,4; 0',1,2 accept X; " +
				"0 completes its recovery from 3,4; 0,3,4 accept Y",
		},
		{
			"5/the original starts after a statement for its copy", newCopiesModel(5, 1, 2, 0, keepDisks, stopOtherMachine), func(m *copiesModel) { m.copyKind = copyVouched }, violationSecondDigest,
			"0' is an exact copy with a true statement; 0' recovers from 3,4; 0',3,4 accept X; 0 recovers from 1,2; 0,1,2 accept Y",
		},
		{
			"5/a disk from before a restore is trusted", newCopiesModel(5, 3, 3, 0, keepDisks, followRestore), func(m *copiesModel) { m.trustsDiskBeforeRestore = true }, violationSecondDigest,
			"0',1',2' accept X; 0 learns of the restore; 1 learns of the restore; 2 learns of the restore; 0,1,2 accept Y",
		},
		{
			"6/replaced owners count", newCopiesModel(6, 2, 2, 0, keepCopyableDisks, stopOtherMachine), countReplacedOwners, violationSecondDigest,
			"0' recovers from 1',3,4,5; 0',3,4,5 accept X; 3 restarts known stale; 4 restarts known stale; 0 recovers from 1,2,3,4; " +
				"3 recovers from 0,1,2,4; 4 recovers from 0,1,2,3; 0,2,3,4 accept Y",
		},
		{
			"6/a loss of data erases the replacement", newCopiesModel(6, 2, 1, 0), func(m *copiesModel) { m.forgetsReplacement = true }, violationSecondDigest,
			"0' restarts known stale; 1' restarts known stale; 0' recovers from 1',3,4,5; 0',3,4,5 accept X; 3 restarts known stale; " +
				"4 restarts known stale; 3 recovers from 0,1,2,4; 0,1,2,3 accept Y",
		},
		{
			"6/four stale with running copies", newCopiesModel(6, 2, 2, 0, keepCopyableDisks, addUnvouchedCopies, boundByThreeStale), func(m *copiesModel) { m.isWithinBound = nil }, violationSecondDigest,
			"0' is an exact, unvouched copy; 1' is an exact, unvouched copy; 0' recovers from 1',3,4,5; 0',3,4,5 accept X; " +
				"3 restarts known stale; 4 restarts known stale; 3 recovers from 0,1,2,4; 0,1,2,3 accept Y",
		},
		{
			"6/only the last start is stored", newCopiesModel(6, 1, 2, 2, keepDisks, checkFalseAlarm), func(m *copiesModel) { m.keepsOnlyLastStart = true }, violationFalseAlarm,
			"0 reserves at 1,2,3,4,5; 0 fences only at 1; 0 reserves at 1,2,3,4,5",
		},
		{
			"6/a start is stored after its fence", newCopiesModel(6, 1, 2, 1, keepDisks, checkFalseAlarm), func(m *copiesModel) { m.storesStartLate = true }, violationFalseAlarm,
			"0 reserves at 1,2,3,4,5; 0 loses power before its incarnation is durable; 0 fences only at 1",
		},
	})
}
