package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	// Connections are reliable, so a resend matters only after one broke or an
	// owner restarted. A short interval would add load when the mesh is slow.
	resendInterval = 400 * time.Millisecond
	// maxEvidenceWait is how long evidence may be pending before requests stop
	// waiting for it to be stored.
	maxEvidenceWait = time.Second
)

// operation is an admitted request.
type operation struct {
	*Request // nil once finished
	// index is the position in Coordinator.merging, once attempt.id is set.
	index    int
	epoch    *registry.Epoch
	permit   permit
	priority priority
	deadline time.Time
	next     *operation
	// accused is epoch.Accused at the start of the signature check.
	accused bitset.Set
	// isInFlight lasts from then until a majority has replied.
	isInFlight bool
	// isLoading means that the operation waits for a read of the key's record.
	isLoading bool
	// isUnrecorded means that the key is sealed, and that the quota allows no new record.
	isUnrecorded bool
	checked
	voting

	attempt attempt
	// conflicts and marks accumulate over all attempts.
	conflicts record.Record
	marks     []certificate.Digest
	isMarked  bool // an owner endorsed the certificate's own digest
}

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
}

func (o *operation) isFinished() bool { return o.Request == nil }

func (c *Coordinator) getFacts(o *operation) verdict.Facts {
	return verdict.Facts{
		Epoch:       o.epoch,
		Relations:   c.host.Registry.Resolve(o.epoch),
		Round:       o.Certificate.Round,
		Valid:       o.statements.Members,
		Conflicting: o.conflicts.GetConflicting(),
		Unlogged:    c.log.GetUnlogged(o.epoch),
	}
}

func (c *Coordinator) beginMerging(o *operation) {
	o.index, c.merging = len(c.merging), append(c.merging, o)
	switch {
	case o.Voter != nil:
		c.beginVoting(o)
	case c.needsQuota(o):
		o.attempt.id = c.host.NewRequestID()
		c.loadRecordLater(o, c.startWithinQuota)
	default:
		c.startAttempt(o)
	}
}

func (c *Coordinator) startWithinQuota(o *operation, stored *record.Record) {
	if c.applyQuota(o, stored) {
		c.startAttempt(o)
	} else {
		c.finish(o, c.buildHold(certificate.ReasonOverloaded))
	}
}

func (c *Coordinator) startAttempt(o *operation) {
	if o.attempt.id != 0 {
		delete(c.byRequestID, o.attempt.id)
	}
	o.attempt = attempt{id: c.host.NewRequestID(), version: o.epoch.Version, unlogged: c.log.GetUnlogged(o.epoch)}
	c.byRequestID[o.attempt.id] = o
	c.sendAttempt(o)
}

func (c *Coordinator) sendAttempt(o *operation) {
	h, a := c.host, &o.attempt
	a.nextSend = h.Now.Add(resendInterval)
	c.merge = wire.Merge{
		Dependency: h.DependOn(a.version),
		ID:         a.id,
		Key:        o.permit.key,
		Statements: o.getMergedStatements(),
		Unlogged:   a.unlogged,
		Conflicts:  o.conflicts.Sets,
		Client:     o.Client,
	}
	h.Broadcast(h.Group, a.tally.GetValid(), &c.merge)
}

func (c *Coordinator) handleMergeReply(from host.Peer, m *wire.MergeReply) {
	if c.host.Layout.Group(from.Node) != c.host.Group {
		return
	}
	slot := c.host.Layout.Slot(from.Node)
	answered := c.answered[:0]
	for offset := range wire.RequestID(m.RepeatCount) + 1 {
		if o := c.byRequestID[m.ID+offset]; o != nil {
			answered = append(answered, o)
		}
	}
	for index, o := range answered {
		c.prefetchAnswered(answered[index+1:])
		c.addReply(o, slot, m)
	}
	c.answered = answered
}

// prefetchAnswered prepares for the operations that get a reply next.
func (c *Coordinator) prefetchAnswered(following []*operation) {
	if len(following) < 2 {
		return
	}
	prefetch.Value(following[1])
	if o := following[0]; o.attempt.endorsed.Count()+1 >= c.host.Layout.Majority() {
		prefetch.Value(o.Request)
		prefetch.Slice(o.epoch.Members)
	}
}

func (c *Coordinator) addReply(o *operation, slot int, m *wire.MergeReply) {
	c.log.JoinProofs(c.host.Layout.Owner(c.host.Group, slot), m.Proofs)
	reported := record.Record{Sets: m.Conflicts}
	if len(m.Conflicts) > 0 && o.conflicts.Join(&record.Record{Sets: reported.CopyStatements(bitset.Every)}) {
		c.log.SubmitConflicts(o.epoch, o.Certificate.Round, &o.conflicts)
	}
	o.marks, o.isMarked = append(o.marks, m.Marks...), o.isMarked || m.Endorsed

	a := &o.attempt
	if a.tally.Add(slot, &m.Vector) {
		a.conflicting[slot] = reported.GetConflicting()
		a.endorsed &^= bitset.Only(slot)
		if m.Endorsed {
			a.endorsed |= bitset.Only(slot)
		}
	}
	c.decide(o)
}

func (c *Coordinator) revisitMerge(o *operation) {
	switch {
	case o.isLoading:
	case o.Voter != nil:
		c.advanceVote(o)
	default:
		c.decide(o)
	}
	switch {
	case o.isFinished():
	case c.host.IsDue(o.deadline):
		c.finish(o, c.buildHold(certificate.ReasonNoMajority))
	case o.Voter == nil && !o.isLoading && c.host.IsDue(o.attempt.nextSend):
		c.sendAttempt(o)
	}
}

// decide answers the request if the replies so far are enough.
func (c *Coordinator) decide(o *operation) {
	a, majority := &o.attempt, c.host.Layout.Majority()
	// A reply is delivered only once this node has the owner's entries about the
	// epoch, so this also catches an owner that was ahead.
	if a.version != o.epoch.Version {
		c.startAttempt(o)
		return
	}
	valid := a.tally.GetValid()
	if valid.Count() < majority || c.log.GetSplitView() != nil {
		return
	}
	c.sampleLatency(o)
	c.clearInFlight(o)
	facts := c.getFacts(o)
	decision := verdict.Evaluate(&facts)
	if (valid & a.getSupporters(&facts, decision)).Count() < majority {
		c.startAttempt(o)
		return
	}
	if c.isAwaitingEvidence(o, facts.GetPending()&o.present) {
		return
	}
	if merged := o.statements.Members; decision.Counted&^merged != 0 {
		panic(fmt.Sprintf("%s: counted members %b, but merged only %b", o.Certificate.Key, decision.Counted, merged))
	}
	c.finish(o, c.buildResult(o, &facts, decision))
}

// getSupporters returns the owners whose durable state backs decision. For a
// refusal they must hold every conflict that it uses, or a later majority
// could accept the same certificate.
func (a *attempt) getSupporters(facts *verdict.Facts, decision verdict.Decision) quorum.Slots {
	if decision.Verdict == certificate.VerdictAccept {
		return a.endorsed
	}
	if decision.Reason == certificate.ReasonSealed {
		// The seal alone makes it final, and a pruned key stores no conflict.
		return bitset.Every
	}
	var supporters quorum.Slots
	used := facts.Conflicting & facts.Valid &^ facts.Epoch.Accused
	for slot, conflicting := range a.conflicting {
		if used&^conflicting == 0 {
			supporters |= bitset.Only(slot)
		}
	}
	return supporters
}

// isAwaitingEvidence delays an answer until new evidence against its signers is
// stored, so that the caller's next request sees the quarantine at any verifier.
func (c *Coordinator) isAwaitingEvidence(o *operation, pending bitset.Set) bool {
	for index := range pending.All() {
		since := c.log.GetPendingSince(o.epoch.Members[index].PublicKey)
		if !c.host.IsDue(since.Add(maxEvidenceWait)) && !c.host.IsDue(o.deadline) {
			return true
		}
	}
	return false
}

func (c *Coordinator) buildResult(o *operation, facts *verdict.Facts, decision verdict.Decision) *certificate.Result {
	result := c.buildHold(decision.Reason)
	if decision.Verdict != certificate.VerdictHold {
		result.Verdict, result.RetryAfter = decision.Verdict, 0
	}
	result.Weight, result.Threshold = decision.Counted.Count(), o.epoch.Threshold
	c.describeSigners(o, facts, decision)
	if decision.Verdict == certificate.VerdictRefuse {
		o.reportHistory(result)
	}
	return result
}

// describeSigners fills c.result.Signers with the status of each signature, and returns it.
func (c *Coordinator) describeSigners(o *operation, facts *verdict.Facts, decision verdict.Decision) *[]certificate.SignerResult {
	result := &c.result
	result.Signers = result.Signers[:0]
	for index := range o.Certificate.Signatures {
		var signer certificate.SignerResult
		if memberIndex := int(o.members[index]); memberIndex < 0 {
			signer.PublicKey, signer.Status = o.Certificate.Signatures[index].PublicKey, certificate.SignerStatusNotMember
		} else {
			signer = facts.DescribeMember(memberIndex, decision)
			if int(o.chosen[memberIndex]) != index {
				signer.Status, signer.SharedAncestor = certificate.SignerStatusDuplicate, ""
			}
		}
		result.Signers = append(result.Signers, signer)
	}
	return &result.Signers
}

// reportHistory tells the receiver of a refusal what may have been paid.
func (o *operation) reportHistory(result *certificate.Result) {
	if o.isMarked {
		o.marks = append(o.marks, o.Certificate.HeadDigest)
	}
	slices.SortFunc(o.marks, func(a, b certificate.Digest) int { return bytes.Compare(a[:], b[:]) })
	result.PossiblyAcceptedDigests = slices.Compact(o.marks)
	result.HistoryIncomplete = o.epoch.MayLackHistory(o.Certificate.Round)
	if result.Reason == certificate.ReasonBelowThreshold && slices.Contains(result.PossiblyAcceptedDigests, o.Certificate.HeadDigest) {
		result.Reason = certificate.ReasonQuorumLost
	}
}
