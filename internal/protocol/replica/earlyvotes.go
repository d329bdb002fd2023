package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// earlyKeys has the keys on which one incarnation may vote before its recovery ends: those above the highest
// rounds of enough fenced peers (roundscan.go), and those that it has copied from enough of them (keycopy.go).
// A key stays in the set if those peers fail.
type earlyKeys struct {
	// highestRounds has, by space, the highest round that any peer has listed, apart from outliers. Both are final from firstSpace on.
	highestRounds map[uint32]uint64
	outliers      map[storage.Key]bool
	firstSpace    uint32
	scans         [topology.MaxReplicas]roundScan

	// A full copied replaces earlierCopied. A key that neither has is copied again.
	copied, earlierCopied map[storage.Key]bool
	copies                map[storage.Key]*keyCopy
	// queue is ordered by resendAt, and may have copies that have ended.
	queue []*keyCopy
}

func newEarlyKeys() *earlyKeys {
	return &earlyKeys{
		highestRounds: make(map[uint32]uint64), outliers: make(map[storage.Key]bool), firstSpace: host.FirstMetadataSpace,
		copied: make(map[storage.Key]bool), copies: make(map[storage.Key]*keyCopy),
	}
}

func (e *earlyKeys) hasKey(key storage.Key) bool {
	highest, hasRecords := e.highestRounds[key.Space]
	return key.Space >= e.firstSpace && (!hasRecords || key.Round > highest) && !e.outliers[key] || e.copied[key] || e.earlierCopied[key]
}

func (e *earlyKeys) addCopiedKey(key storage.Key) {
	if len(e.copied) == maxCopiedKeyCount {
		e.earlierCopied, e.copied = e.copied, make(map[storage.Key]bool)
	}
	e.copied[key] = true
}

// IsVotingEarly reports whether the node recovers, and merges and reads the records for which IsServingKey is true.
func (r *Replica) IsVotingEarly() bool {
	return r.recovery.IsVotingEarly() && r.log.GetSplitView() == nil
}

// IsVoting reports whether the node may merge and read any record, if necessary after AwaitKeyCopy.
func (r *Replica) IsVoting() bool { return r.IsServing() || r.IsVotingEarly() }

// IsServingKey reports whether the node may merge and read the record at key, whose epoch it must know.
func (r *Replica) IsServingKey(key storage.Key) bool {
	return r.IsServing() || r.IsVotingEarly() && (r.earlyKeys.hasKey(key) || r.host.FindEpoch(key).IsPruned(key.Round))
}

// NeedsKeyCopy reports whether a merge or a read of key must wait for AwaitKeyCopy.
func (r *Replica) NeedsKeyCopy(key storage.Key) bool {
	return r.IsVotingEarly() && !r.IsServingKey(key)
}

// discardEarlyKeys runs for a new incarnation, and at the end of a recovery. The waiters of open copies resume at the next tick.
func (r *Replica) discardEarlyKeys() {
	if r.earlyKeys != nil {
		for _, open := range r.earlyKeys.queue {
			r.abandonedWaiters = append(r.abandonedWaiters, open.waiters...)
		}
	}
	r.earlyKeys = nil
}

// restartEarlySource discards what the peer at slot has answered before its latest fence reply, even in the same
// start: its disk may have been stale then, and count as trusted now.
func (r *Replica) restartEarlySource(slot int) {
	if e := r.earlyKeys; e != nil {
		e.scans[slot] = roundScan{}
		for _, open := range e.queue {
			open.id, open.joined = r.newKeyCopyID(open.key), open.joined&^bitset.Only(slot)
		}
	}
}
