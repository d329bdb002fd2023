package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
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

// KeyGate decides on which keys this owner may vote, and during a recovery copies the keys that votes wait for.
type KeyGate struct {
	host      *host.Host
	recovery  *recovery.Recovery
	readiness readiness
	records   *RecordStore
	joiner    *joiner
	// copier has the latency of each peer.
	copier *copier
	// fencedBoots has, by slot, the start of the peer that has answered the latest fence.
	fencedBoots [topology.MaxReplicas]wire.BootID
	// earlyKeys is nil until a recovery begins early votes. abandonedWaiters are those of an earlier set's copies.
	earlyKeys        *earlyKeys
	abandonedWaiters []func()
}

// IsServingKey reports whether the node may merge and read the record at key, whose epoch it must know.
func (g *KeyGate) IsServingKey(key storage.Key) bool {
	return g.readiness.isServing() || g.readiness.isVotingEarly() && (g.earlyKeys.hasKey(key) || g.host.FindEpoch(key).IsPruned(key.Round))
}

// NeedsKeyCopy reports whether a merge or a read of key must wait for AwaitKeyCopy.
func (g *KeyGate) NeedsKeyCopy(key storage.Key) bool {
	return g.readiness.isVotingEarly() && !g.IsServingKey(key)
}

// discardEarlyKeys runs for a new incarnation, and at the end of a recovery. The waiters of open copies resume at the next tick.
func (g *KeyGate) discardEarlyKeys() {
	if g.earlyKeys != nil {
		for _, open := range g.earlyKeys.queue {
			g.abandonedWaiters = append(g.abandonedWaiters, open.waiters...)
		}
	}
	g.earlyKeys = nil
}

// restartEarlySource discards what the peer at slot has answered before its latest fence reply, even in the same
// start: its disk may have been stale then, and count as trusted now.
func (g *KeyGate) restartEarlySource(slot int, boot wire.BootID) {
	g.fencedBoots[slot] = boot
	if e := g.earlyKeys; e != nil {
		e.scans[slot] = roundScan{}
		for _, open := range e.queue {
			open.id, open.joined = g.newKeyCopyID(open.key), open.joined&^bitset.Only(slot)
		}
	}
}
