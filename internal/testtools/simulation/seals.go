package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
)

func (c *call) isSealed() bool { return c.result.Reason == certificate.ReasonSealed }

// checkSealedRefusals requires that each refusal as sealed lists the key's accepted digest,
// whichever of the two answers came first.
func (k *checker) checkSealedRefusals(history *keyHistory) {
	for _, refused := range history.refused {
		result, accepted := refused.result, history.accepted
		if accepted != nil && refused.isSealed() && !result.HistoryIncomplete && !slices.Contains(result.PossiblyAcceptedDigests, accepted.digest) {
			reportViolation("seal finality", "%s refused %s as sealed without listing %s, which %s accepted",
				refused.decider, refused.submission, accepted.submission, accepted.decider)
		}
	}
}

func (k *checker) checkSealDurability(refused *call) {
	key := refused.key
	if k.hasMajority(k.locateRecord(key), func(p *process) bool {
		epoch := p.verifier.Registry.FindEpoch(key.Committee, key.Epoch)
		return p.verifier.Replica.IsServing() && epoch != nil && epoch.Stripes.Locate(key) == p.node.group && !epoch.IsSealed(key.Round)
	}) {
		reportViolation("seal finality", "%s refused %s as sealed, but a majority of active owners lacks the seal", refused.decider, refused.submission)
	}
}
