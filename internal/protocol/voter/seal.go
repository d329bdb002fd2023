package voter

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

// needsSealConfirmation reports whether a vote with decision must speak for a majority.
//
// ReasonSealed promises that no unlisted digest is ever accepted. That takes a majority with the
// seal, and the marks that they wrote before it. If the counted signers reach the threshold, only
// owners with the seal refuse, so the deciding votes are that majority. Below the threshold,
// owners without the seal refuse too, and this vote may be the only one that reports it.
//
// A compacted epoch is exempt, because its seal is stored and it has no marks.
func (o *openVote) needsSealConfirmation(decision verdict.Decision) bool {
	return decision.Reason == certificate.ReasonSealed && decision.Counted.Count() < o.Epoch.Threshold &&
		o.Epoch.ID != registry.CompactedEpochID
}

// startSealConfirmation merges o at all owners. An owner answers a merge only once it durably
// holds the sender's registry entries about the epoch, and its reply lists its marks.
func (v *Voter) startSealConfirmation(o *openVote, isUnrecorded bool) {
	if o.seal == nil {
		o.seal = new(coordinator.NewMerge(&o.Operation, o))
	}
	o.stage, o.seal.IsUnrecorded = stageSeal, isUnrecorded
	v.intake.EndFlight(&o.Operation)
	v.coordinator.StartAttempt(o.seal)
}

// HandleMergeReply implements coordinator.ReplyHandler.
func (o *openVote) HandleMergeReply() { o.voter.advanceSealConfirmation(o) }

func (v *Voter) isSealConfirmed(o *openVote) bool {
	return o.seal != nil && !o.seal.IsOutdated() && o.seal.CountReplies() >= v.host.GetLayout().Majority()
}

// advanceSealConfirmation votes again once a majority has answered the merge, and resends it until then.
func (v *Voter) advanceSealConfirmation(o *openVote) {
	if o.seal.CountReplies() < v.host.GetLayout().Majority() {
		v.coordinator.ResendIfDue(o.seal)
		return
	}
	v.coordinator.StopMerge(o.seal) // a later reply must not change the queued vote
	v.loadAndVote(o)
}
