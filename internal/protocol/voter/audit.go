package voter

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// handleAudit reports whether this owner has the registry checkpoint, the progress and the acceptances
// that a client remembers. A client may lie, so a missing one changes nothing at this node.
func (v *Voter) handleAudit(session Session, m *clientwire.AuditRequest) {
	account := v.admitRead(session, m.ID)
	if account == nil {
		return
	}
	account.ChargeAlways(v.host.Now, clientwire.MaxAuditedAcceptances*admission.CostDiskRead)
	if count := len(m.Acceptances); count > clientwire.MaxAuditedAcceptances {
		rejection := fmt.Sprintf("the audit has %d acceptances, at most %d are allowed", count, clientwire.MaxAuditedAcceptances)
		session.Send(&clientwire.Abstention{ID: m.ID, Rejection: rejection})
		return
	}
	state := v.host.Registry
	reply := &clientwire.AuditReply{ID: m.ID, Vector: *v.host.Vector, HasVector: m.ID.AcceptsAuditVector()}
	reply.HasCheckpoint = m.Checkpoint.Size <= state.Size() && clientwire.Checkpoint(state.CheckpointAt(m.Checkpoint.Size)) == m.Checkpoint
	if m.Progress != nil && v.replica.HasStartedBehind(m.Progress[:]) {
		reply.HasCheckpoint = false
	}
	v.continueAudit(session, m.Acceptances, 0, reply)
}

// continueAudit checks the acceptances from index on, with one read at a time.
func (v *Voter) continueAudit(session Session, acceptances []clientwire.Acceptance, index int, reply *clientwire.AuditReply) {
	if !v.replica.IsServing() {
		session.Send(&clientwire.Abstention{ID: reply.ID, Reason: certificate.ReasonNoMajority})
		return
	}
	if index == len(acceptances) {
		session.Send(reply)
		return
	}
	accepted := acceptances[index]
	proceed := func(isConfirmed bool) {
		if isConfirmed {
			reply.Confirmed |= bitset.Only(index)
		}
		v.continueAudit(session, acceptances, index+1, reply)
	}
	epoch := v.host.Registry.FindEpoch(accepted.Key.Committee, accepted.Key.Epoch)
	if epoch == nil {
		proceed(false)
		return
	}
	isQueued := v.replica.LoadRecordLater(storage.Key{Space: epoch.ID, Round: accepted.Key.Round}, func(stored *record.Record) {
		proceed(epoch.MayLackHistory(accepted.Key.Round) ||
			slices.ContainsFunc(stored.Marks, func(mark record.Mark) bool { return mark.Digest == accepted.Digest }))
	})
	if !isQueued {
		session.Send(&clientwire.Abstention{ID: reply.ID, Reason: certificate.ReasonOverloaded})
	}
}
