package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// The owners that lack a restore have not sealed its epochs, and may still form a majority.
func TestAlarmEndsOnlyWhenAllDecidingVotesReportARestore(t *testing.T) {
	for restoredCount, expected := range map[int]certificate.Reason{2: certificate.ReasonRollbackDetected, 3: certificate.ReasonQuorumMet} {
		h := newConnectedHarness(t)
		h.groups[0].audit.recordFailure(new(auditProgress))
		call := h.startCall(false, time.Minute)
		for index, to := range h.takeRequests()[:3] {
			vote := h.buildEndorsement(to)
			if index < restoredCount {
				vote.RestoreID = 1
			}
			h.reply(to, vote)
		}
		h.requireReason(call, expected)
	}
}

// decideAtGroup starts a call at group, and has three owners endorse it with the changes of modify.
func (h *harness) decideAtGroup(group topology.GroupID, modify func(index int, vote *clientwire.Vote)) *testCall {
	h.advanceTime(time.Second) // ends the pause after a hold
	h.takeRequests()
	epoch := uint64(group) + 1
	h.Directory.addPlacement(clientwire.Placement{Committee: "payments", Epoch: epoch, Stripes: topology.Stripes{group}})
	call := h.startCallInEpoch(epoch, false, time.Minute)
	for index, to := range selectRequests[*clientwire.VoteRequest](h.takeRequests())[:3] {
		vote := h.buildEndorsement(to)
		modify(index, vote)
		h.reply(to, vote)
	}
	return call
}

func refuseVote(vote *clientwire.Vote, isQuarantined bool) {
	vote.Verdict, vote.Reason, vote.Counted = certificate.VerdictRefuse, certificate.ReasonBelowThreshold, 0
	vote.Signers = codec.Append(nil, &clientwire.SignerList{{Status: certificate.SignerStatusInvalidSignature}})
	if isQuarantined {
		vote.Quarantined = 1
	}
}

func TestNoGroupCountsASignerThatAMajorityReportedAsQuarantined(t *testing.T) {
	for reporterCount, expected := range map[int]certificate.Reason{2: certificate.ReasonQuorumMet, 3: certificate.ReasonRollbackDetected} {
		h := newConnectedHarness(t)
		h.requireReason(h.decideAtGroup(0, func(index int, vote *clientwire.Vote) { refuseVote(vote, index < reporterCount) }), certificate.ReasonBelowThreshold)
		h.requireReason(h.decideAtGroup(1, func(int, *clientwire.Vote) {}), expected)
		h.requireReason(h.decideAtGroup(1, func(_ int, vote *clientwire.Vote) { vote.RestoreID = 1 }), certificate.ReasonQuorumMet)
	}
}

func TestVotesThatWereRequestedBeforeAQuarantineRaiseNoAlarm(t *testing.T) {
	h := newConnectedHarness(t)
	early := h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.requireReason(h.decideAtGroup(1, func(_ int, vote *clientwire.Vote) { refuseVote(vote, true) }), certificate.ReasonBelowThreshold)
	h.endorse(requests, clientwire.LoadNormal)
	h.requireReason(early, certificate.ReasonQuorumMet)
}

func TestAlarmMakesOtherGroupsConfirmTheMeshCheckpoint(t *testing.T) {
	h := newConnectedHarness(t)
	decide := func(group topology.GroupID, size, restoreID uint64, hasCheckpoint bool) *testCall {
		call := h.decideAtGroup(group, func(_ int, vote *clientwire.Vote) { vote.Checkpoint.Size, vote.RestoreID = size, restoreID })
		for _, to := range selectRequests[*clientwire.AuditRequest](h.takeRequests()) {
			h.reply(to, &clientwire.AuditReply{ID: to.id, HasCheckpoint: hasCheckpoint})
		}
		return call
	}
	h.requireReason(decide(0, 5, 0, false), certificate.ReasonQuorumMet)
	h.requireReason(decide(1, 4, 0, false), certificate.ReasonQuorumMet) // lags, without an alarm
	falseCheckpoint := h.decideAtGroup(0, func(index int, vote *clientwire.Vote) { vote.Checkpoint.Size = []uint64{99, 5, 5}[index] })
	h.requireReason(falseCheckpoint, certificate.ReasonQuorumMet)
	h.groups[0].audit.recordFailure(new(auditProgress))
	h.requireReason(decide(0, 4, 0, false), certificate.ReasonRollbackDetected)

	h.requireReason(decide(1, 4, 0, false), certificate.ReasonRollbackDetected)
	h.requireReason(decide(1, 6, 0, false), certificate.ReasonRollbackDetected) // a longer fork
	h.requireReason(decide(1, 5, 0, false), certificate.ReasonQuorumMet)        // has caught up
	h.requireReason(decide(1, 6, 0, true), certificate.ReasonQuorumMet)
	h.requireReason(decide(1, 3, 1, false), certificate.ReasonQuorumMet) // restored
	h.requireReason(decide(1, 4, 1, false), certificate.ReasonQuorumMet)
}

// Votes that precede the last verdict make an audit due, although no owner has restarted since that verdict.
func TestAuditAfterOutdatedVotesRaisesNoAlarm(t *testing.T) {
	h := newConnectedHarness(t)
	current := quorum.Vector{2, 2, 2, 2, 2}
	h.groups[0].audit.incarnations, h.groups[0].audit.checkpoint.Size = current, 1
	call := h.decideAtGroup(0, func(_ int, vote *clientwire.Vote) { vote.Vector = quorum.Vector{1, 1, 1, 1, 1} })
	audits := selectRequests[*clientwire.AuditRequest](h.takeRequests())
	require.Equal(t, "audit requests", len(audits), 3)
	for _, to := range audits {
		h.reply(to, &clientwire.AuditReply{ID: to.id, HasCheckpoint: true, Confirmed: 1<<clientwire.MaxAuditedAcceptances - 1, Vector: current, HasVector: true})
	}
	require.Equal(t, "isRolledBack", h.groups[0].audit.isRolledBack, false)
	h.requireReason(call, certificate.ReasonNoMajority)
	h.requireReason(h.decideAtGroup(0, func(_ int, vote *clientwire.Vote) { vote.Vector = current }), certificate.ReasonQuorumMet)
}

func TestLostQuarantineCountsAsARollbackOfEachGroupUntilItsRestore(t *testing.T) {
	h := newConnectedHarness(t)
	decide := func(restoreID uint64) *testCall {
		return h.decideAtGroup(0, func(_ int, vote *clientwire.Vote) { vote.RestoreID = restoreID })
	}
	h.requireReason(h.decideAtGroup(1, func(_ int, vote *clientwire.Vote) { refuseVote(vote, true); vote.RestoreID = 5 }), certificate.ReasonBelowThreshold)
	require.Equal(t, "IsRolledBack before the alarm", h.IsRolledBack(0, 5), false)
	h.requireReason(decide(5), certificate.ReasonRollbackDetected)
	h.requireReason(h.decideAtGroup(0, func(_ int, vote *clientwire.Vote) { refuseVote(vote, false); vote.RestoreID = 5 }), certificate.ReasonBelowThreshold)
	for group := range topology.GroupID(2) {
		require.Equal(t, "IsRolledBack with the earlier restore", h.IsRolledBack(group, 5), true)
		require.Equal(t, "IsRolledBack with a later restore", h.IsRolledBack(group, 6), false)
	}
	h.requireReason(decide(6), certificate.ReasonQuorumMet)
	require.Equal(t, "IsRolledBack of the restored group", h.IsRolledBack(0, 0), false)
	require.Equal(t, "IsRolledBack of the other group", h.IsRolledBack(1, 0), true)
}

func TestOnlyTheVoteOfAnUnseenIncarnationNeedsAnAudit(t *testing.T) {
	h := newConnectedHarness(t)
	for index, step := range []struct {
		vector          quorum.Vector
		isAuditExpected bool
	}{
		{quorum.Vector{5, 5, 5, 5, 5}, false}, // The client has no checkpoint yet.
		{quorum.Vector{5, 5, 5, 5, 6}, false}, // An owner that does not decide has restarted.
		{quorum.Vector{6, 5, 5, 5, 6}, true},
		{quorum.Vector{5, 5, 5, 5, 6}, false}, // These votes were delayed.
		{quorum.Vector{6, 5, 5, 5, 6}, false},
		{quorum.Vector{4, 5, 5, 5, 6}, true}, // A rollback can lower an incarnation.
	} {
		h.advanceTime(time.Second)
		call := h.startCall(false, time.Minute)
		for _, to := range selectRequests[*clientwire.VoteRequest](h.takeRequests()) {
			if to.link.Node < 3 {
				vote := h.buildEndorsement(to)
				vote.Vector, vote.Checkpoint.Size = step.vector, 1
				h.reply(to, vote)
			}
		}
		audits := selectRequests[*clientwire.AuditRequest](h.takeRequests())
		require.Equal(t, fmt.Sprintf("audit in step %d", index), len(audits) > 0, step.isAuditExpected)
		for _, to := range audits {
			h.reply(to, &clientwire.AuditReply{ID: to.id, HasCheckpoint: true, Confirmed: 1<<clientwire.MaxAuditedAcceptances - 1, Vector: step.vector, HasVector: true})
		}
		h.requireReason(call, certificate.ReasonQuorumMet)
	}
}
