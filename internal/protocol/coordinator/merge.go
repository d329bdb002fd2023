package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// attempt is one merge at the key's owners.
type attempt struct {
	id wire.RequestID
	// version is the epoch's version when the attempt started.
	version  uint64
	unlogged bitset.Set
	nextSend time.Time
	tally    quorum.Tally
	endorsed quorum.Slots
	// conflicting has, by slot, the conflicts that each owner holds durably.
	conflicting [topology.MaxReplicas]bitset.Set
	// marks has, by slot, those that a reply lists. It is nil until one lists any.
	marks *[topology.MaxReplicas][]certificate.Digest
	// markDeadline ends the wait of isAwaitingMarkComparison. It is zero until that wait begins.
	markDeadline time.Time
}

// startWithinQuota starts the first attempt of o, or holds o if its signers have no quota left.
func (c *Coordinator) startWithinQuota(o *operation, stored *record.Stored) {
	if c.applyQuota(o, c.auditor.Authenticate(o.key, stored, o.statements)) {
		c.startAttempt(o)
	} else {
		c.hold(o, certificate.ReasonOverloaded)
	}
}

// startAttempt merges o at the owners under a new ID, so that earlier replies no longer count.
func (c *Coordinator) startAttempt(o *operation) {
	if o.attempt.id != 0 {
		delete(c.byRequestID, o.attempt.id)
	}
	o.attempt = attempt{version: o.epoch.Version, unlogged: c.log.Proofs.GetUnlogged(o.epoch)}
	o.attempt.id = c.host.NewRecordRequestID(o.key, o.statements.Digest, uint64(o.statements.Members)<<32|uint64(o.attempt.unlogged), o.attempt.version)
	c.byRequestID[o.attempt.id] = o
	c.sendAttempt(o)
}

// sendAttempt sends the current attempt to the owners that have not answered it. This
// node is one of them, and receives its message through the host's loopback queue.
func (c *Coordinator) sendAttempt(o *operation) {
	h, a := c.host, &o.attempt
	a.nextSend = h.Now.Add(resendInterval)
	c.merge = wire.Merge{
		Dependency: h.DependOn(a.version),
		ID:         a.id,
		Key:        o.key,
		Statements: o.getMergedStatements(),
		Unlogged:   a.unlogged,
		Conflicts:  o.conflicts.Sets,
		Client:     o.Client,
		Unrecorded: o.listUnrecorded(),
		Unverified: o.selectSignatures(o.unknownKeys),
	}
	h.Broadcast(h.Group, a.tally.GetValid(), &c.merge)
}

// handleMergeReply applies m to each operation that it answers. An owner endorses
// consecutive merges with one reply.
func (c *Coordinator) handleMergeReply(from host.Peer, m *wire.MergeReply) {
	if c.host.Layout.Group(from.Node) != c.host.Group {
		return
	}
	slot := c.host.Layout.Slot(from.Node)
	c.marks.recordReply(slot)
	c.answered = c.answered[:0]
	c.addAnswered(m.ID)
	for _, id := range m.FurtherIDs {
		c.addAnswered(id)
	}
	for index, answered := range c.answered {
		c.prefetchAnswered(c.answered[index+1:])
		if answered.attempt.id == answered.id { // A resent merge may be answered twice, and the first answer may end its attempt.
			c.addReply(answered.operation, slot, m)
		}
	}
}

// answeredAttempt is an operation with the ID of the attempt that a reply answers.
type answeredAttempt struct {
	*operation
	id wire.RequestID
}

func (c *Coordinator) addAnswered(id wire.RequestID) {
	if o := c.byRequestID[id]; o != nil {
		c.answered = append(c.answered, answeredAttempt{o, id})
	}
}

// prefetchAnswered starts to load the memory of the operations that get a reply next.
func (c *Coordinator) prefetchAnswered(following []answeredAttempt) {
	if len(following) < 2 {
		return
	}
	prefetch.Value(following[1].operation)
	if o := following[0]; o.attempt.endorsed.Count()+1 >= c.host.Layout.Majority() {
		prefetch.Value(o.Request)
		prefetch.Slice(o.epoch.Members)
	}
}

func (c *Coordinator) addReply(o *operation, slot int, m *wire.MergeReply) {
	c.log.Proofs.JoinProofs(c.host.Layout.Owner(c.host.Group, slot), m.Proofs)
	reported := record.Record{Sets: m.Conflicts}
	if len(m.Conflicts) > 0 && o.conflicts.Join(&record.Record{Sets: reported.CopyStatements(bitset.Every)}) {
		c.log.Proofs.SubmitConflicts(o.epoch, o.Certificate.Round, &o.conflicts)
	}

	a := &o.attempt
	if a.tally.Add(slot, &m.Vector) {
		a.conflicting[slot] = reported.GetConflicting()
		if len(m.Marks) > 0 {
			if a.marks == nil {
				a.marks = new([topology.MaxReplicas][]certificate.Digest)
			}
			a.marks[slot] = append(a.marks[slot], m.Marks...)
		}
		a.endorsed &^= bitset.Only(slot)
		if m.Endorsed {
			a.endorsed |= bitset.Only(slot)
		}
	}
	if o.VoteResponder != nil {
		c.advanceVote(o)
	} else {
		c.decide(o)
	}
}
