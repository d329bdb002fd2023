package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/paxos"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// majorityReader coalesces majority reads of the log's size into numbered rounds.
type majorityReader struct {
	host    *host.Host
	waiters *waiterList

	requestedRound, startedRound, finishedRound uint64
	// requestedUntil is at least the deadline of every caller.
	requestedUntil      time.Time
	nextStart, nextSend time.Time

	request *wire.Sync
	tally   quorum.Tally
	// size bounds the entries that were chosen before the round started.
	size uint64
	// restoreID is the highest restore order in the round's replies.
	restoreID uint64
}

func (r *majorityReader) getRestoreID() uint64 { return r.restoreID }

// startRead is Log.Sync, and fails after the lesser of timeout and syncTimeout.
func (r *majorityReader) startRead(timeout time.Duration, done func(error)) {
	// A round that has already started may miss an entry chosen since.
	round := r.startedRound + 1
	r.requestedRound, r.requestedUntil = round, r.host.Now().Add(syncTimeout)
	r.waiters.addWaiter(&waiter{
		subject:  "a majority of the registry group",
		deadline: r.host.Now().Add(min(timeout, syncTimeout)),
		poll:     func() (bool, error) { return r.finishedRound >= round, nil },
		done:     done,
	})
}

func (r *majorityReader) driveRounds() {
	h := r.host
	if r.requestedRound == r.finishedRound {
		return
	}
	if h.IsDue(r.requestedUntil) {
		r.request = nil
		return
	}
	if r.request != nil && r.tally.GetValid().Count() >= h.GetLayout().Majority() && h.GetRegistry().Size() >= r.size {
		r.request, r.finishedRound = nil, r.startedRound
		r.waiters.pollWaiters()
	}
	if r.request == nil && r.requestedRound > r.startedRound && h.IsDue(r.nextStart) {
		r.startedRound++
		r.request, r.tally, r.size, r.restoreID = &wire.Sync{ID: h.NewRequestID()}, quorum.Tally{}, 0, 0
		credit := min(h.Now().Sub(r.nextStart), (maxSyncBurst-1)*syncInterval)
		r.nextStart, r.nextSend = h.Now().Add(syncInterval-credit), h.Now()
	}
	if r.request != nil && h.IsDue(r.nextSend) {
		// Ask every owner again: a new reply also brings an awaited entry.
		r.nextSend = h.Now().Add(paxos.ResendInterval)
		h.Broadcast(topology.RegistryGroup, 0, r.request)
	}
}

func (r *majorityReader) handleReply(from host.Peer, m *wire.SyncReply) {
	if r.request != nil && m.ID == r.request.ID {
		r.tally.Add(r.host.GetLayout().Slot(from.Node), &m.Vector)
		r.restoreID = max(r.restoreID, m.RestoreID)
		if m.HasValue {
			r.size = max(r.size, m.Checkpoint.Size+1)
		}
	}
}
