package registrylog

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Syncer coalesces majority reads of the log's size into numbered rounds.
type Syncer struct {
	host    *host.Host
	waiters *waiterList

	requestedRound, startedRound, finishedRound uint64
	// requestedUntil is at least the deadline of every caller.
	requestedUntil      time.Time
	nextStart, nextSend time.Time

	request *wire.Sync
	since   time.Time
	// tally counts the replies whose sender had no entry or accepted value that this node lacks.
	// Any majority of those shows that no other entry was chosen before the round started.
	tally quorum.Tally
	// uncounted has, by slot, the last reply that is not in tally.
	uncounted [topology.MaxReplicas]*wire.SyncReply
	// restoreID is the highest restore order in the round's replies.
	restoreID uint64
	// maxChosenSize is the longest log that the replies in tally allow to be chosen.
	maxChosenSize uint64
	latency       syncLatency
}

// Sync calls done once the local log holds every entry that was chosen before
// this call, or with host.ErrUnavailable.
func (s *Syncer) Sync(done func(error)) { s.syncWithTimeout(s.latency.getTimeout(), done) }

// SyncEvidence is SyncComplete with the timeout of Sync.
func (s *Syncer) SyncEvidence(done func(error)) { s.Sync(s.wrapWithRestoreCheck(done)) }

// SyncComplete is Sync for a reader that reports what the log lacks, with a timeout of at most
// syncTimeout. It also fails during a restore of the registry group, which replays lost
// epochs and imports lost proofs before its entry.
func (s *Syncer) SyncComplete(timeout time.Duration, done func(error)) {
	s.syncWithTimeout(min(timeout, syncTimeout), s.wrapWithRestoreCheck(done))
}

func (s *Syncer) wrapWithRestoreCheck(done func(error)) func(error) {
	return func(err error) {
		if restoreID := s.restoreID; err == nil && s.host.Registry.Groups.GetRestoreID(topology.RegistryGroup) < restoreID {
			err = fmt.Errorf("%w: restore %d of the registry group has not finished, so epochs and evidence may be missing", host.ErrUnavailable, restoreID)
		}
		done(err)
	}
}

// syncWithTimeout is Sync, and fails after timeout.
func (s *Syncer) syncWithTimeout(timeout time.Duration, done func(error)) {
	// A round that has already started may miss an entry chosen since.
	round := s.startedRound + 1
	s.requestedRound = round
	if until := s.host.Now.Add(s.latency.getTimeout()); until.After(s.requestedUntil) {
		s.requestedUntil = until
	}
	s.waiters.addWaiter(&waiter{
		subject:  "a majority of the registry group",
		deadline: s.host.Now.Add(timeout),
		poll:     func() (bool, error) { return s.finishedRound >= round, nil },
		done:     done,
	})
}

func (s *Syncer) driveSync() {
	h := s.host
	if s.requestedRound == s.finishedRound {
		return
	}
	if h.IsDue(s.requestedUntil) {
		s.request = nil
		return
	}
	if s.request != nil && s.requestedRound > s.startedRound && h.IsDue(s.since.Add(s.latency.getTimeout())) {
		s.request = nil // The round's callers have timed out, and later ones need a new round.
	}
	s.countSyncReplies()
	if s.request != nil && s.tally.GetValid().Count() >= h.Layout.Majority() {
		s.request, s.finishedRound = nil, s.startedRound
		s.waiters.pollWaiters()
	}
	if s.request == nil && s.requestedRound > s.startedRound && h.IsDue(s.nextStart) {
		s.startedRound++
		s.request, s.since, s.tally, s.restoreID = &wire.Sync{ID: h.NewRequestID()}, h.Now, quorum.Tally{}, 0
		s.maxChosenSize = 0
		clear(s.uncounted[:])
		s.latency.addRound(s.request.ID, h.Now)
		credit := min(h.Now.Sub(s.nextStart), (maxSyncBurst-1)*syncInterval)
		s.nextStart, s.nextSend = h.Now.Add(syncInterval-credit), h.Now
	}
	if s.request != nil && h.IsDue(s.nextSend) {
		// Ask every owner again: a new reply also brings an awaited entry.
		s.nextSend = h.GetResendTime(s.since, syncResendInterval)
		h.Broadcast(topology.RegistryGroup, 0, s.request)
	}
}

func (s *Syncer) handleSyncReply(from host.Peer, m *wire.SyncReply) {
	s.latency.addReply(m.ID, s.host.Layout.Slot(from.Node), s.host.Layout.Majority(), s.host.Now)
	if s.request != nil && m.ID == s.request.ID {
		s.countSyncReplies()
		s.uncounted[s.host.Layout.Slot(from.Node)], s.restoreID = m, max(s.restoreID, m.RestoreID)
	}
}

func (s *Syncer) countSyncReplies() {
	for slot, reply := range s.uncounted {
		if reply != nil && (!reply.HasValue || reply.Checkpoint.Size < s.host.Registry.Size()) {
			s.tally.Add(slot, &reply.Vector)
			s.uncounted[slot], s.maxChosenSize = nil, max(s.maxChosenSize, reply.Checkpoint.Size)
			if reply.HasValue {
				s.maxChosenSize = max(s.maxChosenSize, reply.Checkpoint.Size+1)
			}
		}
	}
}

// RefuteLastEntry calls done if a majority read of the registry group shows that the log's last entry is not chosen.
func (s *Syncer) RefuteLastEntry(done func()) {
	size := s.host.Registry.Size()
	s.Sync(func(err error) {
		if err == nil && s.maxChosenSize < size {
			done()
		}
	})
}
