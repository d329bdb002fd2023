package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestAcceptanceAtAnotherGroupNeedsTheCheckpointOfTheEpoch(t *testing.T) {
	type step struct {
		group                                     topology.GroupID
		restoreID                                 uint64
		isRefusal, isAuditExpected, hasCheckpoint bool
		isOtherEpoch                              bool
		expected                                  certificate.Reason
	}
	const accepted, held = certificate.ReasonQuorumMet, certificate.ReasonRollbackDetected
	for name, steps := range map[string][]step{
		"same group": {{expected: accepted}},
		"compaction": {{group: 1, isRefusal: true, expected: certificate.ReasonBelowThreshold}, {group: 1, isAuditExpected: true, expected: held}},
		"rollback and restore": {
			{group: 1, isAuditExpected: true, expected: held},
			{group: 1, isAuditExpected: true, expected: held},
			{group: 1, restoreID: 1, expected: accepted},
			{group: 0, restoreID: 1, isAuditExpected: true, expected: held},
		},
		"restore seen in another epoch": {
			{group: 1, restoreID: 1, isOtherEpoch: true, expected: accepted},
			{expected: accepted},
			{group: 1, restoreID: 1, isAuditExpected: true, expected: held},
		},
		"lagging group":        {{group: 1, isAuditExpected: true, expected: held}, {group: 1, isAuditExpected: true, hasCheckpoint: true, expected: accepted}},
		"restore and rollback": {{restoreID: 1, expected: accepted}, {group: 1, restoreID: 1, isAuditExpected: true, expected: held}},
		"false placement":      {{group: 1, isAuditExpected: true, hasCheckpoint: true, expected: accepted}, {group: 1, expected: accepted}},
	} {
		t.Run(name, func(t *testing.T) {
			const checkpointSize = 5
			h := newConnectedHarness(t)
			for _, step := range append([]step{{expected: accepted}}, steps...) {
				epoch := uint64(7)
				if step.isOtherEpoch {
					epoch++
				}
				h.advanceTime(time.Second) // ends the pause after a hold
				h.takeRequests()
				h.Directory.addPlacement(clientwire.Placement{Committee: "payments", Epoch: epoch, Stripes: topology.Stripes{step.group}})
				call := h.startCallInEpoch(epoch, false, time.Minute)
				for _, to := range selectRequests[*clientwire.VoteRequest](h.takeRequests())[:3] {
					vote := h.buildEndorsement(to)
					vote.Checkpoint.Size, vote.RestoreID = checkpointSize, step.restoreID
					if step.isRefusal {
						refuseVote(vote, false)
					}
					h.reply(to, vote)
				}
				audits := selectRequests[*clientwire.AuditRequest](h.takeRequests())
				require.Equal(t, "has an audit", len(audits) > 0, step.isAuditExpected)
				for _, to := range audits {
					require.Equal(t, "audited checkpoint size", to.message.(*clientwire.AuditRequest).Checkpoint.Size, checkpointSize)
					h.reply(to, &clientwire.AuditReply{ID: to.id, HasCheckpoint: step.hasCheckpoint})
				}
				h.requireReason(call, step.expected)
				require.Equal(t, "IsRolledBack", h.IsRolledBack(step.group, step.restoreID), step.expected == held)
				require.Equal(t, "IsRolledBack with a later restore", h.IsRolledBack(step.group, step.restoreID+1), false)
			}
		})
	}
}

// A verifier that forwards a request names only the group of its key.
func TestStripesOfACallAreNoPlacementOfItsEpoch(t *testing.T) {
	h := newConnectedHarness(t)
	for group := range topology.GroupID(2) {
		call := new(testCall)
		call.Call = Call{
			Certificate: &certificate.Certificate{Key: certificate.Key{Committee: "payments", Epoch: 7, Round: uint64(group)}, Signatures: make([]certificate.Signature, 1)},
			Stripes:     topology.Stripes{group}, Deadline: h.now.Add(time.Minute), Done: func(*certificate.Result, error) { call.isDone = true },
		}
		h.takeRequests()
		h.Start(&call.Call)
		for _, to := range selectRequests[*clientwire.VoteRequest](h.takeRequests())[:3] {
			vote := h.buildEndorsement(to)
			vote.Checkpoint.Size = 5
			h.reply(to, vote)
		}
		h.requireReason(call, certificate.ReasonQuorumMet)
	}
}

func TestRestoreOfAnotherGroupReplacesNoPlacementsCheckpoint(t *testing.T) {
	h := newConnectedHarness(t)
	for _, step := range []struct {
		epoch, restoreID, checkpointSize uint64
		group                            topology.GroupID
	}{{7, 0, 5, 0}, {8, 1, 6, 1}, {7, 0, 7, 0}} {
		h.takeRequests()
		h.Directory.addPlacement(clientwire.Placement{Committee: "payments", Epoch: step.epoch, Stripes: topology.Stripes{step.group}})
		call := h.startCallInEpoch(step.epoch, false, time.Minute)
		for _, to := range selectRequests[*clientwire.VoteRequest](h.takeRequests())[:3] {
			vote := h.buildEndorsement(to)
			vote.Checkpoint.Size, vote.RestoreID = step.checkpointSize, step.restoreID
			h.reply(to, vote)
		}
		h.requireReason(call, certificate.ReasonQuorumMet)
	}
	placement := h.acceptedPlacements[epochName{"payments", 7}]
	require.Equal(t, "checkpoint size and restore ID", []uint64{placement.checkpoint.Size, placement.restoreID}, []uint64{5, 1})
}
