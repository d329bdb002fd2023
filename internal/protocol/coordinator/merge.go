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
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// ReplyHandler continues an operation after each reply to its Merge.
type ReplyHandler interface{ HandleMergeReply() }

// Merge joins an operation's statements into the records of all owners. It adds the
// conflicts in their replies to the operation.
type Merge struct {
	// IsUnrecorded omits the statements, for a sealed key whose signers have no quota left.
	IsUnrecorded bool

	operation *intake.Operation
	handler   ReplyHandler
	attempt   attempt
	// marks and isMarked accumulate over all attempts.
	marks    []certificate.Digest
	isMarked bool // an owner endorsed the certificate's own digest
}

// attempt is one message to the key's owners, and their replies.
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
}

// NewMerge returns a merge that has not started.
func NewMerge(operation *intake.Operation, handler ReplyHandler) Merge {
	return Merge{operation: operation, handler: handler}
}

// CountReplies returns the number of owners whose replies to the current attempt count.
func (m *Merge) CountReplies() int { return m.attempt.tally.GetValid().Count() }

// IsOutdated reports whether the registry has changed the epoch since the attempt started, so that the
// replies may rest on old facts. This also catches an owner whose log was ahead, because its reply
// is delivered only after this node has pulled that owner's entries about the epoch.
func (m *Merge) IsOutdated() bool { return m.attempt.version != m.operation.Epoch.Version }

// AppendMarks appends the digests that the owners who replied have endorsed.
func (m *Merge) AppendMarks(marks []certificate.Digest) []certificate.Digest {
	if m.isMarked {
		marks = append(marks, m.operation.Certificate.HeadDigest)
	}
	return append(marks, m.marks...)
}

// StartAttempt sends m to the owners under a new ID, so that earlier replies no longer count.
// StopMerge must follow before the operation is admitted again.
func (c *Coordinator) StartAttempt(m *Merge) {
	c.StopMerge(m)
	epoch := m.operation.Epoch
	m.attempt = attempt{id: c.host.NewRequestID(), version: epoch.Version, unlogged: c.log.GetUnlogged(epoch)}
	c.merges[m.attempt.id] = m
	c.sendAttempt(m)
}

// StopMerge ignores all further replies to the current attempt, if there is one.
func (c *Coordinator) StopMerge(m *Merge) {
	if m.attempt.id != 0 {
		delete(c.merges, m.attempt.id)
	}
}

// ResendIfDue repeats the current attempt once per resendInterval.
func (c *Coordinator) ResendIfDue(m *Merge) {
	if c.host.IsDue(m.attempt.nextSend) {
		c.sendAttempt(m)
	}
}

// sendAttempt sends the current attempt to the owners that have not answered it. This
// node is one of them, and receives its message through the host's loopback queue.
func (c *Coordinator) sendAttempt(m *Merge) {
	h, a, o := c.host, &m.attempt, m.operation
	a.nextSend = h.Now().Add(resendInterval)
	c.message = wire.Merge{
		Dependency: h.DependOn(a.version),
		ID:         a.id,
		Key:        o.GetKey(),
		Statements: o.Statements,
		Unlogged:   a.unlogged,
		Conflicts:  o.Conflicts.Sets,
		Client:     o.Client,
	}
	if m.IsUnrecorded {
		c.message.Statements = record.StatementSet{Digest: o.Statements.Digest}
	}
	h.Broadcast(h.GetGroup(), a.tally.GetValid(), &c.message)
}

// handleMergeReply applies reply to each merge that it answers. An owner endorses
// consecutive request IDs with one reply.
func (c *Coordinator) handleMergeReply(from host.Peer, reply *wire.MergeReply) {
	if c.host.GetLayout().Group(from.Node) != c.host.GetGroup() {
		return
	}
	slot := c.host.GetLayout().Slot(from.Node)
	answered := c.answered[:0]
	for offset := range wire.RequestID(reply.RepeatCount) + 1 {
		if m := c.merges[reply.ID+offset]; m != nil {
			answered = append(answered, m)
		}
	}
	for index, m := range answered {
		c.prefetchAnswered(answered[index+1:])
		c.addReply(m, slot, reply)
	}
	c.answered = answered
}

// prefetchAnswered starts to load the memory of the merges that get a reply next.
func (c *Coordinator) prefetchAnswered(following []*Merge) {
	if len(following) < 3 {
		return
	}
	prefetch.Value(following[2])
	prefetch.Value(following[1].operation)
	if m := following[0]; m.attempt.endorsed.Count()+1 >= c.host.GetLayout().Majority() {
		prefetch.Value(m.operation.Request)
		prefetch.Slice(m.operation.Epoch.Members)
	}
}

func (c *Coordinator) addReply(m *Merge, slot int, reply *wire.MergeReply) {
	c.log.JoinProofs(c.host.GetLayout().Owner(c.host.GetGroup(), slot), reply.Proofs)
	o, reported := m.operation, record.Record{Sets: reply.Conflicts}
	if len(reply.Conflicts) > 0 && o.Conflicts.Join(&record.Record{Sets: reported.CopyStatements(bitset.Every)}) {
		c.log.SubmitConflicts(o.Epoch, o.Certificate.Round, &o.Conflicts)
	}
	m.marks, m.isMarked = append(m.marks, reply.Marks...), m.isMarked || reply.Endorsed

	a := &m.attempt
	if a.tally.Add(slot, &reply.Vector) {
		a.conflicting[slot] = reported.GetConflicting()
		a.endorsed &^= bitset.Only(slot)
		if reply.Endorsed {
			a.endorsed |= bitset.Only(slot)
		}
	}
	m.handler.HandleMergeReply()
}
