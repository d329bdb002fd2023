package quorummodel

import "testing"

func addEarlyVotes(m *groupModel) { m.hasEarlyVotes = true }

func TestEarlyVotesAreSafe(t *testing.T) {
	runSafeCases(t, newGroupChecker, []safeCase[groupModel]{
		{"3/any stale/3 restarts", small, newGroupModel(3, 3, allowAnyStale, addEarlyVotes)},
		{"5/any stale/1 restart", small, newGroupModel(5, 1, allowAnyStale, addEarlyVotes)},
		{"5/any stale/2 restarts", large, newGroupModel(5, 2, allowAnyStale, addEarlyVotes)},
		{"5/any stale/3 serial restarts", large, newGroupModel(5, 3, allowAnyStale, addEarlyVotes, serializeRecoveries)},
		{"5/old copy/2 restarts", large, newGroupModel(5, 2, allowAnyStale, addEarlyVotes, addOldCopy)},
		{"5/barrier/2 restarts", large, newGroupModel(5, 2, allowAnyStale, addEarlyVotes, checkBarrier)},
		{"5/void mark/2 restarts", large, newGroupModel(5, 2, allowAnyStale, addEarlyVotes, checkVoidMark)},
		{"6/fault model/1 restart", small, newGroupModel(6, 1, allowFaultModel, addEarlyVotes)},
		{"6/fault model/2 serial restarts", large, newGroupModel(6, 2, allowFaultModel, addEarlyVotes, serializeRecoveries)},
		{"6/any stale/2 restarts", large, newGroupModel(6, 2, allowAnyStale, addEarlyVotes)},
		{"6/old copy/2 serial restarts", large, newGroupModel(6, 2, allowAnyStale, addEarlyVotes, addOldCopy, serializeRecoveries)},
		{"6/barrier/1 restart", small, newGroupModel(6, 1, allowFaultModel, addEarlyVotes, checkBarrier)},
	})
}

func TestEarlyVoteCounterexamples(t *testing.T) {
	five, six := newGroupModel(5, 2, allowAnyStale, addEarlyVotes), newGroupModel(6, 1, allowFaultModel, addEarlyVotes)
	setRules := func(rules earlyRules) func(*groupModel) {
		return func(m *groupModel) { m.early = rules }
	}
	runUnsafeCases(t, newGroupChecker, []unsafeCase[groupModel]{
		{
			"5/one peer is read", five, setRules(earlyRules{readsOnePeer: true}), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:Y; 4:Y; 0 restarts from an image; 0 selects 3 peers; 0 fences 2; 0 fences 3; 0 fences 4; 0 reads 3 and votes early; 0:Y",
		},
		{
			"6/one peer is read", six, setRules(earlyRules{readsOnePeer: true}), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:X; 4:Y; 5:Y; 0 reverts silently; 1 restarts from an image; 0:Y; 1 selects 4 peers; 1 fences 0; 1 reads 0; " +
				"1 fences 3; 1 fences 4; 1 fences 5 and votes early; 1:Y",
		},
		{
			"5/a read precedes its fence", five, setRules(earlyRules{readsBeforeFence: true}), violationSecondDigest,
			"0:X; 1:X; 2:Y; 3:Y; 0 restarts from an image; 0 selects 3 peers; 0 reads 4; 4:X; 0 fences 4; 0 fences 2; 0 fences 3; " +
				"0 reads 2; 0 reads 3 and votes early; 0:Y",
		},
		{
			"5/a restarted peer is read", five, setRules(earlyRules{readsRestartedPeer: true}), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:Y; 4:Y; 0 restarts from an image; 0 selects 3 peers; 0 fences 2; 2 restarts from an image; 0 reads 2; " +
				"0 fences 3; 0 fences 4; 0 reads 3; 0 reads 4 and votes early; 0:Y",
		},
		{
			"5/a half-filled disk is trusted", five, setRules(earlyRules{trustsHalfFilled: true}), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:Y; 4:Y; 0 restarts from an image; 0 selects 3 peers; 0 fences 2; 0 fences 3; 0 fences 4; " +
				"0 restarts on its disk; 0 selects 2 peers; 0 fences 3; 0 fences 4; 0 reads 3; 0 reads 4 and votes early; 0:Y",
		},
		{
			"5/a disk stores its keys", five, setRules(earlyRules{storesKeys: true}), violationSecondDigest,
			"0:X; 1:X; 2:X; 3:Y; 4:Y; 0 restarts on its disk; 0 selects 2 peers; 0 fences 3; 0 fences 4; 0 reads 3; " +
				"0 reads 4 and votes early; 0 restarts from an image; 0 selects 3 peers; 0 fences 2; 0 fences 3; 0 fences 4 and votes early; 0:Y",
		},
	})
}
