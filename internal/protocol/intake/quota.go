package intake

import (
	"golang.org/x/time/rate"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// quota limits, per signer, the rate of new records that no acceptance needs. Without
// it, one signer could fill the disks with certificates below the threshold.
type quota map[certificate.PublicKey]*rate.Limiter

// NeedsQuota reports whether decision, the evaluation of o, would store its certificate without accepting it.
func (o *Operation) NeedsQuota(decision verdict.Decision) bool {
	round := o.Certificate.Round
	return o.Statements.Members != 0 && !o.Epoch.IsPruned(round) && (o.Epoch.IsSealed(round) || decision.Counted.Count() < o.Epoch.Threshold)
}

// AllowNewRecord consumes quota for an operation that needs it, and reports whether there was any. Call
// it only for a key without statements, because one more statement for another key may be evidence.
//
// Without quota, a request is held unless its key is sealed. The seal makes that refusal final
// whatever is stored, and services check sealed keys in bulk after a restore.
func (i *Intake) AllowNewRecord(o *Operation) bool {
	if o.Epoch.IsSealed(o.Certificate.Round) && !o.permit.client.account.ConsumeSealedWrite(i.host.Now()) {
		return false
	}
	return i.consumeQuota(o)
}

// consumeQuota takes a token from each signer of o, and reports whether any had one.
func (i *Intake) consumeQuota(o *Operation) (isAdmitted bool) {
	for index := range o.Statements.Members.All() {
		signer := o.Epoch.Members[index].PublicKey
		if i.quota[signer] == nil {
			i.quota[signer] = admission.NewWriteLimiter()
		}
		isAdmitted = i.quota[signer].AllowN(i.host.Now(), 1) || isAdmitted
	}
	return isAdmitted
}
