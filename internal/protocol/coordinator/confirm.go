package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// needsMajorityConfirmation reports whether a vote must wait for another merge at the owners. The replies to the
// last merge must support decision by the rule of decide. That applies to an endorsement
// for a receipt: a client can keep a signed vote for any time, and join it with one from an owner that lags.
//
// A compacted epoch is exempt, because its seal is stored and it has no marks.
func (c *Coordinator) needsMajorityConfirmation(o *operation, facts *verdict.Facts, decision verdict.Decision) bool {
	// A merge for an endorsement must not pass for the confirmation of a later seal.
	isForReceipt := o.IncludeReceipt && (decision.Verdict == certificate.VerdictAccept || o.isSealConfirmed)
	if !isForReceipt || decision.Verdict == certificate.VerdictHold || o.epoch.ID == registry.CompactedEpochID {
		return false
	}
	supporters := o.attempt.tally.GetValid() & o.attempt.getSupporters(facts, decision)
	return o.attempt.version != o.epoch.Version || supporters.Count() < c.host.Layout.Majority()
}
