package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// needsMajorityConfirmation reports whether a vote for a request with NeedsMajority must wait for another
// merge at the owners. The replies to the last merge must support decision by the rule of decide.
//
// A compacted epoch is exempt, because its seal is stored and it has no marks.
func (c *Coordinator) needsMajorityConfirmation(o *operation, facts *verdict.Facts, decision verdict.Decision) bool {
	if !o.NeedsMajority || decision.Verdict == certificate.VerdictHold || o.epoch.ID == registry.CompactedEpochID {
		return false
	}
	supporters := o.attempt.tally.GetValid() & o.attempt.getSupporters(facts, decision)
	return o.attempt.version != o.epoch.Version || supporters.Count() < c.host.Layout.Majority()
}
