package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
)

// chooseTreatment runs before each signature check of o. Only the first may be skipped, and only for
// an unsigned vote that waits for nothing but its record.
func (k *checker) chooseTreatment(o *operation) precheck.Treatment {
	isRepair := o.Repair.RegistrySize > 0 || len(o.Repair.Proofs) > 0
	if !o.IsPrechecked || o.isRequeued || o.IncludeReceipt || isRepair {
		return precheck.Verify
	}
	return k.auditor.ChooseTreatment(o.Client, o.epoch)
}

// mayStoreUnverified reports whether the vote of o is an endorsement that involves no evidence,
// and whose statements meet no other bytes in stored.
func (c *Coordinator) mayStoreUnverified(o *operation, stored *record.Stored) bool {
	if o.treatment == precheck.Verify || c.auditor.IsForger(o.Client) || !stored.AdmitsUnverified(&o.statements) {
		return false
	}
	facts := c.getFacts(o)
	return facts.GetPending()&o.present == 0 && verdict.Evaluate(&facts).Verdict == certificate.VerdictAccept
}

// requeueOperation returns o to the queue, for a check of all signatures that matter.
func (c *Coordinator) requeueOperation(o *operation) {
	c.removeDispatched(o)
	o.attempt, o.stage, o.isRequeued = attempt{}, stageRegistryLog, true
	c.checker.enqueue(o)
}
