package coordinator

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/signature"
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
	return facts.GetPending()&o.signatures.Present == 0 && verdict.Evaluate(&facts).Verdict == certificate.VerdictAccept
}

// isVerifiedBy reports whether stored is a verified record with the same bytes as every signature
// of the certificate. A check of o would then find what the skipped one has assumed.
func (o *operation) isVerifiedBy(stored *record.Stored) bool {
	return !stored.IsUnverified && o.statements.Members.Count() == len(o.Certificate.Signatures) &&
		slices.ContainsFunc(stored.Record.Sets, func(set record.StatementSet) bool {
			return o.statements.FindEqualStatements(&set) == o.statements.Members
		})
}

// requeueOperation returns o to the queue, for a check of all signatures that matter.
func (c *Coordinator) requeueOperation(o *operation) {
	c.removeDispatched(o)
	o.attempt, o.stage, o.isRequeued = attempt{}, stageRegistryLog, true
	c.checker.enqueue(o)
}

// rememberUnverified has a worker authenticate stored together with the second check of o. A re-check with other
// signers would otherwise make the event loop check the signatures that only the record has.
func (o *operation) rememberUnverified(stored *record.Stored) {
	if stored.IsUnverified {
		o.unverifiedSet = stored.Record.Sets[0]
		o.unverifiedSet.Signatures = slices.Clone(o.unverifiedSet.Signatures)
	}
}

// authenticateSets checks each unverifiedSet, after the operations' own signatures. It may run off the event
// loop. The loop checks a forged set again, and then reports its sender.
func authenticateSets(operations []*operation, mesh string, verifier signature.BatchVerifier) {
	var claims []precheck.Claim
	var claimants []*operation
	for _, o := range operations {
		if set := &o.unverifiedSet; set.Members != 0 {
			claims = append(claims, precheck.Claim{Epoch: o.epoch, Round: o.Certificate.Round, Set: set, Verified: o.statements.FindEqualStatements(set)})
			claimants = append(claimants, o)
		}
	}
	if len(claims) == 0 {
		return
	}
	precheck.CheckClaims(verifier, mesh, claims)
	for index, o := range claimants {
		if claims[index].IsAuthentic {
			o.authenticSet = o.unverifiedSet
		}
	}
}
