package quorummodel

import "testing"

func newGroupChecker(m groupModel) checker { return newChecker(&m) }

func newGroupModel(groupSize, restartCount int, bound faultBound, options ...func(*groupModel)) groupModel {
	m := groupModel{groupSize: groupSize, restartCount: restartCount, canRecover: canRecoverAsBuilt, isWithinBound: bound}
	for _, apply := range options {
		apply(&m)
	}
	return m
}

func serializeRecoveries(m *groupModel) { m.hasSerialRecoveries = true }
func addOldCopy(m *groupModel)          { m.hasOldCopy = true }
func checkBarrier(m *groupModel)        { m.property = propertyBarrier }
func checkVoidMark(m *groupModel)       { m.property = propertyVoidMark }

func TestGroupIsSafe(t *testing.T) {
	runSafeCases(t, newGroupChecker, []safeCase[groupModel]{
		{"2/any stale/3 restarts", small, newGroupModel(2, 3, allowAnyStale)},
		{"2/one silent/3 restarts", small, newGroupModel(2, 3, allowOneSilent)},
		{"3/any stale/3 restarts", small, newGroupModel(3, 3, allowAnyStale)},
		{"4/fault model/1 restart", small, newGroupModel(4, 1, allowFaultModel)},
		{"4/fault model/2 restarts", large, newGroupModel(4, 2, allowFaultModel)},
		{"5/any stale/2 restarts", small, newGroupModel(5, 2, allowAnyStale)},
		{"5/any stale/3 serial restarts", large, newGroupModel(5, 3, allowAnyStale, serializeRecoveries)},
		{"5/old copy/2 restarts", large, newGroupModel(5, 2, allowAnyStale, addOldCopy)},
		{"5/barrier/2 restarts", small, newGroupModel(5, 2, allowAnyStale, checkBarrier)},
		{"5/void mark/2 restarts", large, newGroupModel(5, 2, allowAnyStale, checkVoidMark)},
		{"6/fault model/1 restart", small, newGroupModel(6, 1, allowFaultModel)},
		{"6/fault model/2 restarts", large, newGroupModel(6, 2, allowFaultModel)},
		{"6/any stale/3 serial restarts", large, newGroupModel(6, 3, allowAnyStale, serializeRecoveries)},
		{"6/old copy/2 restarts", large, newGroupModel(6, 2, allowAnyStale, addOldCopy)},
		{"6/barrier/1 restart", small, newGroupModel(6, 1, allowFaultModel, checkBarrier)},
		{"6/barrier/2 restarts", large, newGroupModel(6, 2, allowFaultModel, checkBarrier)},
		{"7/any stale/1 restart", small, newGroupModel(7, 1, allowAnyStale)},
		{"7/any stale/2 restarts", large, newGroupModel(7, 2, allowAnyStale)},
	})
}

func TestGroupCounterexamples(t *testing.T) {
	five, six := newGroupModel(5, 2, allowAnyStale), newGroupModel(6, 2, allowFaultModel)
	setBound := func(bound faultBound) func(*groupModel) {
		return func(m *groupModel) { m.isWithinBound = bound }
	}
	setRule := func(rule func(readSet) bool) func(*groupModel) {
		return func(m *groupModel) { m.canRecover = func(_ int, set readSet) bool { return rule(set) } }
	}
	runUnsafeCases(t, newGroupChecker, []unsafeCase[groupModel]{
		{
			"5/one silent", five, setBound(allowOneSilent), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:Y; 4:Y; 0 reverts silently; 0:Y",
		},
		{
			"5/unvouched disks count", five, setRule(func(set readSet) bool { return set.ownerCount >= 3 }), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:Y; 4:Y; 0 restarts from an image; 0 selects 2 peers; 0 copies 3; 0 copies 4 and is active; 0:Y",
		},
		{
			"6/two silent", six, setBound(func(stale, silent int) bool { return stale == 0 && silent <= 2 }), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:X; 4:Y; 5:Y; 0 reverts silently; 1 reverts silently; 0:Y; 1:Y",
		},
		{
			"6/one silent and two stale", six, setBound(func(stale, silent int) bool { return stale <= 2 && silent <= 1 }), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:X; 4:Y; 5:Y; 0 reverts silently; 1 restarts from an image; 2 restarts from an image; 0:Y; " +
				"1 selects 4 peers; 1 copies 0; 1 copies 2; 1 copies 4; 1 copies 5 and is active; 1:Y",
		},
		{
			"6/a second silent owner during a recovery", six, func(m *groupModel) { m.endsFaultsEarly = true }, violationSecondDigest,
			"0:X; 1:X; 2:X; 3:X; 0 reverts silently; 1 restarts from an image; 0 restarts on its disk; 0 selects 3 peers; 0 copies 5; " +
				"1 selects 4 peers; 1 copies 4; 1 copies 5; 1 copies 0; 0 copies 2; 0 copies 3 and is active; 4:Y; 5:Y; " +
				"3 reverts silently; 1 copies 3 and is active; 1:Y; 3:Y",
		},
		{
			"6/a second silent owner during a dispute", newGroupModel(6, 2, allowAnyStale, checkVoidMark, serializeRecoveries), setBound(allowFaultModel), violationVoidMark,
			"0:X; 1:X; 2:X; 3:X; 0 reverts silently; 0 stores the grounds of a refusal; 0 restarts on its disk; 0 selects 3 peers; " +
				"0 copies 1; 0 copies 2; 0 copies 3 and is active; 4:Y; 5:Y; 1 reverts silently; 0:Y; 1:Y",
		},
		{
			"6/no fences", six, func(m *groupModel) { m.omitsFences = true }, violationSecondDigest,
			"0:X; 1:X; 2:X; 3:Y; 4:Y; 0 reverts silently; 1 restarts from an image; 0:Y; 1 selects 4 peers; 1 copies 5; 5:X; " +
				"1 copies 0; 1 copies 3; 1 copies 4 and is active; 1:Y",
		},
		{
			"6/three trusted among four", six, setRule(func(set readSet) bool { return set.ownerCount >= 4 && set.trustedCount >= 3 }), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:X; 4:Y; 5:Y; 0 reverts silently; 1 restarts from an image; 0:Y; 1 selects 3 peers; " +
				"1 copies 0; 1 copies 4; 1 copies 5 and is active; 1:Y",
		},
		{
			"6/unvouched disks count", newGroupModel(6, 2, allowAnyStale), setRule(func(set readSet) bool { return set.ownerCount >= 4 }), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:X; 4:Y; 5:Y; 0 restarts from an image; 1 restarts from an image; 0 selects 3 peers; 0 copies 1; 0 copies 4; " +
				"0 copies 5 and is active; 0:Y; 1 selects 3 peers; 1 copies 4; 1 copies 5; 1 copies 0 and is active; 1:Y",
		},
	})
}
