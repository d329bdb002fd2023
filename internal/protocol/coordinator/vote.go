package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// VoteResponder receives the replies to a request for this owner's vote, on the event
// loop. The values are valid only during the call.
type VoteResponder interface {
	// SendProofs may precede the vote.
	SendProofs(proofs []certificate.Evidence)
	// SendVote ends the request, in place of Responder.Respond.
	SendVote(vote *clientwire.Vote)
}

// voteStage says what a request for a vote waits for.
type voteStage uint8

const (
	stageRegistryLog voteStage = iota // the entries that the collector saw at another owner
	stageRecord                       // a disk read of the key's record, or its copy during a recovery
	stageEvidence                     // new evidence against a signer to be stored
	stageSeal                         // a majority of the owners to confirm the key's seal (seal.go) or the vote (confirm.go)
	stageSync                         // the commit of the record, and the signature for a receipt
)

// voting is the part of an operation that only a request for a vote has.
type voting struct {
	stage       voteStage
	logDeadline time.Time
	// pending are the signers whose evidence stageEvidence waits for.
	pending         bitset.Set
	isSealConfirmed bool
	vote            clientwire.Vote
}

// unsyncedVote waits until the write-ahead log is durable up to position. If the operation
// times out first, its attempt ID no longer equals id, and the vote is dropped.
type unsyncedVote struct {
	operation *operation
	id        wire.RequestID
	position  storage.Position
}

// beginVoting continues a request for a vote after its signature checks.
func (c *Coordinator) beginVoting(o *operation) {
	o.attempt.id, o.logDeadline = c.host.NewRequestID(), c.host.Now.Add(maxLogWait)
	for index := range o.Repair.Proofs {
		c.joinProof(o, &o.Repair.Proofs[index])
	}
	c.advanceVote(o)
}

// joinProof applies a proof that batch.check has verified.
func (c *Coordinator) joinProof(o *operation, proof *certificate.Evidence) {
	c.log.Proofs.SubmitProof(proof)
	if proof.Key != o.Certificate.Key {
		return
	}
	signer := bitset.Only(o.epoch.FindMember(&proof.PublicKey))
	for _, statement := range proof.Statements {
		o.conflicts.JoinSet(&record.StatementSet{Digest: statement.HeadDigest, Members: signer, Signatures: statement.Signature[:]})
	}
}

// advanceVote ends the wait for registry entries, for evidence or for a seal's confirmation, if it is over.
func (c *Coordinator) advanceVote(o *operation) {
	h := c.host
	switch {
	case o.stage == stageRegistryLog && h.Registry.Size() < o.Repair.RegistrySize && !h.IsDue(o.logDeadline):
		c.checker.clearInFlight(o)
		if h.IsDue(c.nextAnnounce) {
			c.nextAnnounce = h.Now.Add(minAnnounceInterval)
			c.log.AnnounceToGroup()
		}
	case o.stage == stageRegistryLog, o.stage == stageEvidence && !c.isAwaitingEvidence(o, o.pending&^o.epoch.Quarantined):
		c.loadAndVote(o)
	case o.stage == stageSeal:
		c.advanceSealConfirmation(o)
	}
}

func (c *Coordinator) loadAndVote(o *operation) {
	if o.stage = stageRecord; !c.replica.Keys.NeedsKeyCopy(o.key) {
		c.readAndVote(o)
		return
	}
	id := o.attempt.id
	c.checker.clearInFlight(o)
	if !c.replica.Keys.AwaitKeyCopy(o.key, func() {
		if o.attempt.id == id {
			c.readAndVote(o)
		}
	}) {
		c.hold(o, certificate.ReasonOverloaded)
	}
}

func (c *Coordinator) readAndVote(o *operation) {
	if stored := c.replica.Records.FindCachedStored(o.key); stored != nil {
		c.castVote(o, stored)
		return
	}
	c.loadRecordLater(o, c.castVote)
}

// castVote joins the certificate into stored, evaluates it, and queues the vote. If a
// signer has evidence that is not in the registry log, the collector gets the proofs at
// once, and castVote runs again when they are stored.
func (c *Coordinator) castVote(o *operation, stored *record.Stored) {
	switch {
	case !c.replica.Keys.IsServingKey(o.key):
		c.hold(o, certificate.ReasonNoMajority)
		return
	case c.host.Registry.IsSuspended(o.epoch, o.Certificate.Round):
		c.finish(o, c.results.buildSuspensionHold(o.Request))
		return
	case c.host.IsBacklogged():
		c.hold(o, certificate.ReasonOverloaded)
		return
	}
	merged := c.mergeOwnRecord(o, stored)
	if merged == nil {
		return
	}
	o.conflicts.Join(&record.Record{Sets: merged.Conflicts})
	c.Transfers.addUnrecorded(o.Client, o.listUnrecorded(), o.selectSignatures(o.unknownKeys))

	facts := c.getFacts(o)
	decision := verdict.Evaluate(&facts)
	if isAccepted := decision.Verdict == certificate.VerdictAccept; isAccepted != merged.Endorsed {
		panic(fmt.Sprintf("%s: the vote is %s, but endorsement is %t", o.Certificate.Key, decision.Verdict, merged.Endorsed))
	}
	if unlogged := (facts.Conflicting | facts.Unlogged) & facts.Valid &^ o.epoch.Accused; unlogged != 0 {
		o.VoteResponder.SendProofs(c.listProofs(o, unlogged))
	}
	o.pending = facts.GetPending() & o.signatures.Present
	if c.isAwaitingEvidence(o, o.pending) {
		o.stage = stageEvidence
		c.checker.clearInFlight(o)
		return
	}
	if o.needsSealConfirmation(decision) || c.needsMajorityConfirmation(o, &facts, decision) {
		o.stage = stageSeal
		c.checker.clearInFlight(o)
		c.startAttempt(o)
		return
	}
	marks := merged.Marks
	if o.isSealConfirmed {
		marks = o.listMarks(c.host.Layout.Majority())
	}
	c.buildVote(o, &facts, decision, marks)
	o.stage = stageSync
	c.queueVote(o)
}

// mergeOwnRecord joins the statements of o into stored. It returns nil if it has held or requeued o instead.
func (c *Coordinator) mergeOwnRecord(o *operation, stored *record.Stored) *wire.MergeReply {
	if c.mayStoreUnverified(o, stored) {
		if o.treatment == precheck.Skip {
			c.auditor.RecordUncheckedVote()
		}
		return c.replica.MergeUnverified(o.epoch, c.buildOwnMerge(o), stored)
	}
	if o.treatment == precheck.Skip && !o.isVerifiedBy(stored) {
		c.requeueOperation(o)
		o.rememberUnverified(stored)
		return nil
	}
	o.treatment = precheck.Verify // also for a later castVote
	authentic := c.auditor.Authenticate(o.key, stored, o.statements, o.authenticSet)
	if !c.applyQuota(o, authentic) {
		c.hold(o, certificate.ReasonOverloaded)
		return nil
	}
	isNewKey := stored.IsEmpty()
	merged := c.replica.MergeRecord(o.epoch, c.buildOwnMerge(o), authentic)
	if isNewKey && merged.Endorsed {
		c.auditor.RecordVerifiedMark(o.key)
	}
	return merged
}

// buildOwnMerge returns a value that is valid until the next merge.
func (c *Coordinator) buildOwnMerge(o *operation) *wire.Merge {
	c.merge = wire.Merge{Key: o.key, Statements: o.getMergedStatements(), Conflicts: o.conflicts.Sets, Client: o.Client}
	c.merge.Checkpoint.Size = o.epoch.Version
	return &c.merge
}

// listProofs returns one proof against each of members. It prefers a conflict on the
// operation's own key, with which other owners can refuse while the registry group is down.
func (c *Coordinator) listProofs(o *operation, members bitset.Set) []certificate.Evidence {
	conflicting := members & o.conflicts.GetConflicting()
	return append(c.log.Proofs.ListConflictProofs(o.epoch, o.Certificate.Round, &o.conflicts, conflicting),
		c.log.Proofs.ListMemberProofs(o.epoch, members&^conflicting)...)
}

func (c *Coordinator) buildVote(o *operation, facts *verdict.Facts, decision verdict.Decision, marks []certificate.Digest) {
	h, signers := c.host, c.results.fillSigners(o, facts, decision)
	o.vote = clientwire.Vote{
		Verdict: decision.Verdict, Reason: decision.Reason, Threshold: o.epoch.Threshold,
		Vector: *h.Vector, Checkpoint: clientwire.Checkpoint(h.Registry.Checkpoint()),
		EpochCount: h.Registry.EpochCount(), AddressBookVersion: c.log.Members.GetAddressBook().Version,
		Signers: c.coder.Append(o.vote.Signers[:0], (*clientwire.SignerList)(signers)),
	}
	if decision.Verdict == certificate.VerdictRefuse {
		o.vote.Marks, o.vote.HistoryIncomplete = marks, o.epoch.MayLackHistory(o.Certificate.Round)
	}
	// The collector derives ReasonQuorumLost from the marks of all deciding votes. The
	// owner derives it too, because its metrics count votes by reason.
	o.vote.Reason = verdict.RefineReason(decision.Reason, o.Certificate.HeadDigest, marks)
	for position := range *signers {
		switch (*signers)[position].Status {
		case certificate.SignerStatusCounted:
			o.vote.Counted |= 1 << position
		case certificate.SignerStatusQuarantined:
			o.vote.Quarantined |= 1 << position
		}
	}
}

// sendDurableVotes sends each vote for which every earlier write is durable.
func (c *Coordinator) sendDurableVotes() {
	h, count := c.host, 0
	for ; count < len(c.unsyncedVotes) && c.unsyncedVotes[count].position <= h.GetDurableEnd(); count++ {
		if following := c.unsyncedVotes[count+1:]; len(following) >= 2 {
			prefetch.Value(following[1].operation)
			prefetch.Value(following[0].operation.Request)
			prefetch.Slice(following[0].operation.vote.Signers)
		}
		switch o := c.unsyncedVotes[count].operation; {
		case o.attempt.id != c.unsyncedVotes[count].id:
		case h.Err() != nil || h.IsStopping():
			c.hold(o, certificate.ReasonNoMajority)
		default:
			c.queue.RecordReason(h.Now, &o.entry, o.vote.Reason)
			c.releaseOperation(o)
			o.VoteResponder.SendVote(&o.vote)
			c.recycleOperation(o)
		}
	}
	c.unsyncedVotes = slices.Delete(c.unsyncedVotes, 0, count)
}
