package voter

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/records"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// voteStage says what a request for a vote waits for.
type voteStage uint8

const (
	stageRegistryLog voteStage = iota // the entries that the collector saw at another owner
	stageRecord                       // a disk read of the key's record
	stageEvidence                     // new evidence against a signer, or its revocation, to be stored
	stageSeal                         // a majority of the owners to confirm the key's seal (seal.go)
	stageSync                         // the commit of the record, and the signature for a receipt
)

// openVote is an unanswered request for a vote. It implements intake.Handler and intake.Responder.
type openVote struct {
	intake.Operation
	request intake.Request
	voter   *Voter
	session Session
	id      clientwire.RequestID

	stage       voteStage
	logDeadline time.Time
	// pending are the signers whose evidence stageEvidence waits for.
	pending bitset.Set
	// seal is nil until the vote first needs stageSeal.
	seal *coordinator.Merge
	vote clientwire.Vote
}

// unsyncedVote waits until the write-ahead log is durable up to position. It is
// dropped if the request of generation times out first.
type unsyncedVote struct {
	open       *openVote
	generation uint64
	position   storage.Position
}

func (u *unsyncedVote) hasTimedOut() bool { return u.open.GetGeneration() != u.generation }

func (o *openVote) Start() {
	v := o.voter
	o.stage, o.logDeadline = stageRegistryLog, v.host.Now().Add(maxLogWait)
	for index := range o.Repair.Proofs {
		v.joinProof(o, &o.Repair.Proofs[index])
	}
	v.advanceVote(o)
}

func (o *openVote) Advance() { o.voter.advanceVote(o) }

func (o *openVote) Recycle() {
	if o.seal != nil {
		o.voter.coordinator.StopMerge(o.seal)
	}
	o.session, o.seal, o.request.Repair.Proofs, o.vote = nil, nil, nil, clientwire.Vote{Signers: o.vote.Signers}
	o.voter.idleVotes.Add(o)
}

func (o *openVote) Respond(hold *certificate.Result) {
	o.session.Send(&clientwire.Abstention{ID: o.id, Load: o.GetLoad(), Reason: hold.Reason})
}

// Redirect abstains. The collector asks every owner itself, so an owner forwards nothing.
func (o *openVote) Redirect(group topology.GroupID, _ time.Time) {
	if group == o.voter.host.GetGroup() {
		o.session.Send(&clientwire.Abstention{ID: o.id, Reason: certificate.ReasonNoMajority})
	} else {
		o.session.Send(&clientwire.Abstention{ID: o.id, IsMisrouted: true})
	}
}

// joinProof applies a proof that package intake has verified.
func (v *Voter) joinProof(o *openVote, proof *certificate.Evidence) {
	v.log.SubmitProof(proof)
	if proof.Key != o.Certificate.Key {
		return
	}
	signer := bitset.Only(o.Epoch.FindMember(&proof.PublicKey))
	for _, statement := range proof.Statements {
		o.Conflicts.JoinSet(&record.StatementSet{Digest: statement.HeadDigest, Members: signer, Signatures: statement.Signature[:]})
	}
}

// advanceVote ends the wait for registry entries, for evidence or for a seal's confirmation, if it is over.
func (v *Voter) advanceVote(o *openVote) {
	h := v.host
	switch {
	case o.stage == stageRegistryLog && h.GetRegistry().Size() < o.Repair.RegistrySize && !h.IsDue(o.logDeadline):
		v.intake.EndFlight(&o.Operation)
		if h.IsDue(v.nextAnnounce) {
			v.nextAnnounce = h.Now().Add(minAnnounceInterval)
			v.log.AnnounceToGroup()
		}
	case o.stage == stageRegistryLog, o.stage == stageEvidence && !v.intake.IsAwaitingEvidence(&o.Operation, o.pending&^o.Epoch.Quarantined):
		v.loadAndVote(o)
	case o.stage == stageSeal:
		v.advanceSealConfirmation(o)
	}
}

func (v *Voter) loadAndVote(o *openVote) {
	o.stage = stageRecord
	if stored := v.replica.FindCachedRecord(o.GetKey()); stored != nil {
		v.castVote(o, stored)
		return
	}
	v.intake.LoadRecordLater(&o.Operation, func(stored *record.Record) { v.castVote(o, stored) })
}

// castVote joins the certificate into stored, evaluates it, and queues the vote. If a
// signer has evidence that is not in the registry log, the collector gets the proofs at
// once, and castVote runs again when they are stored.
func (v *Voter) castVote(o *openVote, stored *record.Record) {
	switch {
	case !v.replica.IsServingKey(o.GetKey()):
		v.intake.Hold(&o.Operation, certificate.ReasonNoMajority)
		return
	case v.host.IsBacklogged():
		v.intake.Hold(&o.Operation, certificate.ReasonOverloaded)
		return
	}
	merged := v.replica.MergeRecord(&records.Submission{
		Epoch: o.Epoch, Round: o.Certificate.Round, Statements: &o.Statements, Conflicts: o.Conflicts.Sets, Client: o.Client, MayEndorse: true,
	}, stored, func(decision verdict.Decision) bool {
		return !o.NeedsQuota(decision) || v.intake.AllowNewRecord(&o.Operation)
	})
	if merged.IsDropped && merged.Decision.Reason != certificate.ReasonSealed {
		v.intake.Hold(&o.Operation, certificate.ReasonOverloaded)
		return
	}
	o.Conflicts.Join(&record.Record{Sets: merged.Conflicts})

	facts := &merged.Facts
	if unlogged := (facts.Conflicting | facts.Unlogged) & facts.Valid &^ o.Epoch.Accused; unlogged != 0 {
		o.session.Send(&clientwire.Proofs{ID: o.id, Evidence: v.listProofs(o, unlogged)})
	}
	o.pending = facts.GetPending()
	switch {
	case v.intake.IsAwaitingEvidence(&o.Operation, o.pending):
		o.stage = stageEvidence
		v.intake.EndFlight(&o.Operation)
	case o.needsSealConfirmation(merged.Decision) && !v.isSealConfirmed(o):
		v.startSealConfirmation(o, merged.IsDropped)
	default:
		o.stage = stageSync
		v.buildVote(o, &merged)
		v.queueVote(o)
	}
}

// listProofs returns one proof against each of members. It prefers a conflict on the
// operation's own key, with which other owners can refuse while the registry group is down.
func (v *Voter) listProofs(o *openVote, members bitset.Set) []certificate.Evidence {
	conflicting := members & o.Conflicts.GetConflicting()
	return append(v.log.ListConflictProofs(o.Epoch, o.Certificate.Round, &o.Conflicts, conflicting),
		v.log.ListMemberProofs(o.Epoch, members&^conflicting)...)
}

func (v *Voter) buildVote(o *openVote, merged *records.MergeResult) {
	h, decision := v.host, merged.Decision
	v.signers = o.AppendSigners(v.signers[:0], &merged.Facts, decision)
	o.vote = clientwire.Vote{
		Verdict: decision.Verdict, Reason: decision.Reason, Threshold: o.Epoch.Threshold,
		Vector: h.GetVector(), Checkpoint: clientwire.Checkpoint(h.GetRegistry().Checkpoint()), RestoreID: h.GetRegistry().GetRestoreID(h.GetGroup()),
		EpochCount: h.GetRegistry().EpochCount(), AddressBookVersion: v.log.GetAddressBook().Version,
		Signers: v.coder.Append(o.vote.Signers[:0], &v.signers),
	}
	if decision.Verdict == certificate.VerdictRefuse {
		if o.seal != nil {
			merged.Marks = o.seal.AppendMarks(merged.Marks)
		}
		o.vote.Marks = verdict.CompactMarks(merged.Marks)
		o.vote.HistoryIncomplete = o.Epoch.MayLackHistory(o.Certificate.Round)
		o.vote.Reason = verdict.RefineReason(decision.Reason, o.Certificate.HeadDigest, o.vote.Marks)
	}
	for position := range v.signers {
		switch v.signers[position].Status {
		case certificate.SignerStatusCounted:
			o.vote.Counted |= 1 << position
		case certificate.SignerStatusQuarantined:
			o.vote.Quarantined |= 1 << position
		}
	}
}

// sendDurableVotes sends each vote for which every earlier write is durable.
func (v *Voter) sendDurableVotes() {
	h, count := v.host, 0
	for ; count < len(v.unsyncedVotes) && v.unsyncedVotes[count].position <= h.GetDurableEnd(); count++ {
		switch o := v.unsyncedVotes[count].open; {
		case v.unsyncedVotes[count].hasTimedOut():
		case h.Err() != nil || h.IsStopping():
			v.intake.Hold(&o.Operation, certificate.ReasonNoMajority)
		default:
			v.intake.SampleLatency(&o.Operation)
			v.intake.Release(&o.Operation)
			o.vote.ID, o.vote.Load = o.id, o.GetLoad()
			o.session.Send(&o.vote)
			o.Close()
		}
	}
	v.unsyncedVotes = slices.Delete(v.unsyncedVotes, 0, count)
}
