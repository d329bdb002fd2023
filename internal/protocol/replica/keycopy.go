package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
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
func (g *KeyGate) AwaitKeyCopy(key storage.Key, done func()) (isQueued bool) {
	h, e := g.host, g.earlyKeys
	open := e.copies[key]
	switch {
	case open == nil && len(e.copies) == maxKeyCopyCount, open != nil && len(open.waiters) == maxKeyWaiterCount:
		return false
	case open == nil:
		open = &keyCopy{id: g.newKeyCopyID(key), key: key, deadline: h.Now.Add(keyCopyTimeout)}
		e.copies[key] = open
		g.sendKeyCopy(open)
	}
	open.waiters = append(open.waiters, done)
	return true
}

func (g *KeyGate) newKeyCopyID(key storage.Key) wire.RequestID {
	return g.host.NewRecordRequestID(key, certificate.Digest{})
}

func (g *KeyGate) sendKeyCopy(open *keyCopy) {
	h, e := g.host, g.earlyKeys
	open.resendAt, e.queue = h.Now.Add(minCopyResendInterval), append(e.queue, open)
	request := &wire.KeyCopy{Dependency: h.DependOn(h.FindEpoch(open.key).Version), ID: open.id, Key: open.key}
	for slot := range (g.recovery.GetUncopied() &^ open.joined).All() {
		request.Boot = g.fencedBoots[slot]
		h.Send(h.GetOwner(h.Group, slot), request)
	}
}

// expireKeyCopies repeats the requests that are due, and resumes the waiters of the copies that have ended without a reply.
func (g *KeyGate) expireKeyCopies() {
	waiters := g.abandonedWaiters
	g.abandonedWaiters = nil
	for _, done := range waiters {
		done()
	}
	for e := g.earlyKeys; e != nil && len(e.queue) > 0 && g.host.IsDue(e.queue[0].resendAt); {
		open := e.queue[0]
		e.queue[0], e.queue = nil, e.queue[1:]
		if e.copies[open.key] == open && !g.finishKeyCopy(open) {
			g.sendKeyCopy(open)
		}
	}
}

// finishKeyCopy ends open if it has succeeded, is unneeded or has timed out, and reports whether it did.
func (g *KeyGate) finishKeyCopy(open *keyCopy) bool {
	e := g.earlyKeys
	if g.recovery.CanVoteAfterReading(open.joined) {
		e.addCopiedKey(open.key)
	} else if !g.IsServingKey(open.key) && !g.host.IsDue(open.deadline) {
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

func (g *KeyGate) handleKeyCopyReply(slot int, m *wire.KeyCopyReply) {
	if g.findKeyCopy(m) == nil {
		return
	}
	join := func(own *record.Stored) {
		open := g.findKeyCopy(m)
		if open == nil {
			return
		}
		if own != nil {
			g.joiner.joinCopiedRecord(m.Key, own, &m.Value)
		}
		open.joined |= bitset.Only(slot)
		g.finishKeyCopy(open)
	}
	if m.Value.IsEmpty() {
		join(nil)
	} else if !g.host.IsBacklogged() {
		g.records.useStored(m.Key, join)
	}
}

// findKeyCopy returns the open copy that m answers, or nil.
func (g *KeyGate) findKeyCopy(m *wire.KeyCopyReply) *keyCopy {
	if g.earlyKeys == nil {
		return nil
	}
	if open := g.earlyKeys.copies[m.Key]; open != nil && open.id == m.ID {
		return open
	}
	return nil
}
