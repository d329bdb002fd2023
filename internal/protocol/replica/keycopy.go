package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// keyCopy joins one record from the fenced peers, ahead of the copies of their logs.
type keyCopy struct {
	id  wire.RequestID
	key storage.Key
	// joined has the peers whose values the store has.
	joined             quorum.Slots
	resendAt, deadline time.Time
	waiters            []func()
}

// AwaitKeyCopy must follow a true result of NeedsKeyCopy. Unless it returns false or the node fails
// first, it calls done in a later event, also if the copy has failed.
func (r *Replica) AwaitKeyCopy(key storage.Key, done func()) (isQueued bool) {
	h, e := r.host, r.earlyKeys
	open := e.copies[key]
	switch {
	case open == nil && len(e.copies) == maxKeyCopyCount, open != nil && len(open.waiters) == maxKeyWaiterCount:
		return false
	case open == nil:
		open = &keyCopy{id: r.newKeyCopyID(key), key: key, deadline: h.Now.Add(keyCopyTimeout)}
		e.copies[key] = open
		r.sendKeyCopy(open)
	}
	open.waiters = append(open.waiters, done)
	return true
}

func (r *Replica) newKeyCopyID(key storage.Key) wire.RequestID {
	return r.host.NewRecordRequestID(key, certificate.Digest{})
}

func (r *Replica) sendKeyCopy(open *keyCopy) {
	h, e := r.host, r.earlyKeys
	open.resendAt, e.queue = h.Now.Add(minCopyResendInterval), append(e.queue, open)
	request := &wire.KeyCopy{Dependency: h.DependOn(h.FindEpoch(open.key).Version), ID: open.id, Key: open.key}
	for slot := range (r.recovery.GetUncopied() &^ open.joined).All() {
		request.Boot = r.fenceEnds[slot].Boot
		h.Send(h.GetOwner(h.Group, slot), request)
	}
}

// expireKeyCopies repeats the requests that are due, and resumes the waiters of the copies that have ended without a reply.
func (r *Replica) expireKeyCopies() {
	waiters := r.abandonedWaiters
	r.abandonedWaiters = nil
	for _, done := range waiters {
		done()
	}
	for e := r.earlyKeys; e != nil && len(e.queue) > 0 && r.host.IsDue(e.queue[0].resendAt); {
		open := e.queue[0]
		e.queue[0], e.queue = nil, e.queue[1:]
		if e.copies[open.key] == open && !r.finishKeyCopy(open) {
			r.sendKeyCopy(open)
		}
	}
}

// finishKeyCopy ends open if it has succeeded, is unneeded or has timed out, and reports whether it did.
func (r *Replica) finishKeyCopy(open *keyCopy) bool {
	e := r.earlyKeys
	if r.recovery.CanVoteAfterReading(open.joined) {
		e.addCopiedKey(open.key)
	} else if !r.IsServingKey(open.key) && !r.host.IsDue(open.deadline) {
		return false
	}
	waiters := open.waiters
	open.waiters = nil
	delete(e.copies, open.key)
	for _, done := range waiters {
		done()
	}
	return true
}

// handleKeyCopy answers with what the store has, as for a scan. The sender knows how this disk counts.
func (r *Replica) handleKeyCopy(from host.Peer, m *wire.KeyCopy) {
	h := r.host
	if m.Boot != r.boot || h.FindEpoch(m.Key) == nil {
		return
	}
	r.useStored(m.Key, func(stored *record.Stored) {
		reply := &wire.KeyCopyReply{KeyCopy: *m, Value: *stored}
		reply.Dependency = h.DependOn(h.Registry.Size())
		h.SendWhenDurable(from, reply)
	})
}

func (r *Replica) handleKeyCopyReply(slot int, m *wire.KeyCopyReply) {
	if r.findKeyCopy(m) == nil {
		return
	}
	join := func(own *record.Stored) {
		open := r.findKeyCopy(m)
		if open == nil {
			return
		}
		if own != nil {
			r.joinCopiedRecord(m.Key, own, &m.Value)
		}
		open.joined |= bitset.Only(slot)
		r.finishKeyCopy(open)
	}
	if m.Value.IsEmpty() {
		join(nil)
	} else if !r.host.IsBacklogged() {
		r.useStored(m.Key, join)
	}
}

// findKeyCopy returns the open copy that m answers, or nil.
func (r *Replica) findKeyCopy(m *wire.KeyCopyReply) *keyCopy {
	if r.earlyKeys == nil {
		return nil
	}
	if open := r.earlyKeys.copies[m.Key]; open != nil && open.id == m.ID {
		return open
	}
	return nil
}
