package coordinator

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// quota limits, per signer, the rate of new records that no acceptance needs. Without
// it, one signer could fill the disks with certificates below the threshold.
type quota map[certificate.PublicKey]*rate.Limiter

// needsQuota reports whether the certificate would be stored without being accepted.
func (c *Coordinator) needsQuota(o *operation) bool {
	facts := c.getFacts(o)
	if facts.Valid == 0 || o.epoch.IsPruned(facts.Round) {
		return false
	}
	return o.epoch.IsSealed(facts.Round) || verdict.Evaluate(&facts).Counted.Count() < o.epoch.Threshold
}

// applyQuota consumes quota if o needs it, and reports whether o may continue. stored is
// the record of its key. A key with statements is exempt, because one more may be evidence.
//
// A certificate for a sealed key always continues: the seal makes its refusal final
// whatever is stored, and services check sealed keys in bulk after a restore. Beyond the
// quota, such a certificate is refused without being recorded.
func (c *Coordinator) applyQuota(o *operation, stored *record.Record) (mayContinue bool) {
	switch {
	case len(stored.Sets) > 0 || !c.needsQuota(o):
		return true
	case o.epoch.IsSealed(o.Certificate.Round):
		o.isUnrecorded = !o.entry.GetAccount().ConsumeSealedWrite(c.host.Now) || !c.quota.consumeTokens(o, c.host.Now)
		return true
	}
	return c.quota.consumeTokens(o, c.host.Now)
}

// consumeTokens takes a token from each signer of o, and reports whether any had one.
func (q quota) consumeTokens(o *operation, now time.Time) (isAdmitted bool) {
	for index := range o.statements.Members.All() {
		signer := o.epoch.Members[index].PublicKey
		if q[signer] == nil {
			q[signer] = admission.NewWriteLimiter()
		}
		isAdmitted = q[signer].AllowN(now, 1) || isAdmitted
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
