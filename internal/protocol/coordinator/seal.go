package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// needsSealConfirmation reports whether a vote with decision must first be merged at a majority. An owner
// answers a merge only once it durably holds the sender's registry entries about the epoch, and lists its marks.
//
// ReasonSealed promises that no unlisted digest is ever accepted. That takes a majority with the
// seal, and the marks that they wrote before it. If the counted signers reach the threshold, only
// owners with the seal refuse, so the deciding votes are that majority. Below the threshold,
// owners without the seal refuse too, and this vote may be the only one that reports it.
//
// A compacted epoch is exempt, because its seal is stored and it has no marks.
func (o *operation) needsSealConfirmation(decision verdict.Decision) bool {
	return decision.Reason == certificate.ReasonSealed && decision.Counted.Count() < o.epoch.Threshold &&
		o.epoch.ID != registry.CompactedEpochID && !o.isSealConfirmed
}

// advanceSealConfirmation votes again once a majority has answered the merge, and resends it until then.
func (c *Coordinator) advanceSealConfirmation(o *operation) {
	switch {
	case o.attempt.tally.GetValid().Count() >= c.host.Layout.Majority() && !c.marks.isAwaitingMarkComparison(o):
		delete(c.byRequestID, o.attempt.id) // a later reply must not change the queued vote
		o.isSealConfirmed = true
		c.loadAndVote(o)
	case c.host.IsDue(o.attempt.nextSend):
		c.sendAttempt(o)
	}
}
