package coordinator

import (
	"golang.org/x/time/rate"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// quota stops one signer from filling the disks with keys that are never accepted.
type quota map[certificate.PublicKey]*rate.Limiter

// needsQuota reports whether the certificate would be stored without being accepted.
func (c *Coordinator) needsQuota(o *operation) bool {
	facts := c.getFacts(o)
	if facts.Valid == 0 || o.epoch.IsPruned(facts.Round) {
		return false
	}
	return o.epoch.IsSealed(facts.Round) || verdict.Evaluate(&facts).Counted.Count() < o.epoch.Threshold
}

// applyQuota reports whether the operation may continue with stored, its key's record.
// The quota applies only to a new key, since a known one may yield evidence.
//
// A seal makes its refusal final whatever is stored, and services re-check sealed keys in
// bulk after a restore. Beyond the quota, such a certificate is refused and not recorded.
func (c *Coordinator) applyQuota(o *operation, stored *record.Record) (mayContinue bool) {
	switch {
	case len(stored.Sets) > 0 || !c.needsQuota(o):
		return true
	case o.epoch.IsSealed(o.Certificate.Round):
		o.isUnrecorded = !o.permit.client.account.ConsumeSealedWrite(c.host.Now) || !c.consumeQuota(o)
		return true
	}
	return c.consumeQuota(o)
}

// consumeQuota charges the certificate's signers. One with allowance left admits all of it.
func (c *Coordinator) consumeQuota(o *operation) (isAdmitted bool) {
	for index := range o.statements.Members.All() {
		signer := o.epoch.Members[index].PublicKey
		if c.quota[signer] == nil {
			c.quota[signer] = admission.NewWriteLimiter()
		}
		isAdmitted = c.quota[signer].AllowN(c.host.Now, 1) || isAdmitted
	}
	return isAdmitted
}

// getMergedStatements returns the statements that the owners join into the record.
func (o *operation) getMergedStatements() record.StatementSet {
	if o.isUnrecorded {
		return record.StatementSet{Digest: o.statements.Digest}
	}
	return o.statements
}
