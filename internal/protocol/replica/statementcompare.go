package replica

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/statements"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// statementComparer finds the conflicts between the list and the records, because a member's statement for a sealed
// key may be in either. It compares each new entry of the list, and those whose record has been written since.
// A refill imports records without RecordStore, so comparisons wait for the end of a recovery.
type statementComparer struct {
	host       *host.Host
	readiness  readiness
	records    *RecordStore
	statements *statements.List
	isRunning  bool
}

// statementComparison has an entry of the list, and the value at its key once that is read.
type statementComparison struct {
	listed wire.SavedCertificate
	epoch  *registry.Epoch
	key    storage.Key
	value  []byte
}

// startComparisons reads the records of one batch off the event loop, and then starts the next batch.
func (c *statementComparer) startComparisons() {
	h := c.host
	if c.isRunning || h.Err() != nil || !c.readiness.isServing() {
		return
	}
	uncompared := c.statements.TakeUncompared(maxComparisonCount)
	if c.isRunning = len(uncompared) > 0; !c.isRunning {
		return
	}
	var batch []statementComparison
	for _, listed := range uncompared {
		epoch := h.Registry.FindEpoch(listed.Committee, listed.Epoch)
		isMember := func(signed certificate.Signature) bool { return epoch.FindMember(&signed.PublicKey) >= 0 }
		if epoch != nil && !epoch.IsPruned(listed.Round) && slices.ContainsFunc(listed.Signatures, isMember) {
			batch = append(batch, statementComparison{listed: listed, epoch: epoch, key: storage.Key{Space: epoch.ID, Round: listed.Round}})
		}
	}
	var err error
	h.Environment.Offload(host.WorkDisk, func() {
		for index := 0; index < len(batch) && err == nil; index++ {
			batch[index].value, err = h.Store.GetCopy(batch[index].key)
		}
	}, func() {
		if err != nil {
			h.Fail(fmt.Errorf("read a record to compare its statements: %w", err))
		}
		for index := 0; index < len(batch) && h.Err() == nil; index++ {
			c.submitConflicts(&batch[index])
		}
		c.isRunning = false
		c.startComparisons()
	})
}

// submitConflicts checks the signatures of an unverified record only if its digest differs from the listed one.
func (c *statementComparer) submitConflicts(compared *statementComparison) {
	listed, stored := &compared.listed, c.records.decodeRecord(compared.key, compared.value)
	if stored.Record.GetOtherSigners(listed.HeadDigest) == 0 {
		return
	}
	joined := record.Record{Sets: slices.Clone(c.records.auditor.Authenticate(compared.key, stored).Sets)}
	joinMemberStatements(compared.epoch, &listed.Certificate, &joined)
	c.records.log.Proofs.SubmitConflicts(compared.epoch, listed.Round, &joined)
}
