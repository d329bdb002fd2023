// Package verifierstatus builds the part of a status that the protocol's state determines. The server and the simulator both call it.
package verifierstatus

import (
	"errors"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Describe must run on the event loop of v.
func Describe(v *protocol.Verifier, isDiskStalled bool) *qcmeshv1.GetStatusResponse {
	status := describeVerifier(v)
	if status.Ready && isDiskStalled {
		status.Ready, status.WaitingFor = false, "a write to its data directory or anchor, whose file system is frozen or stalled"
	}
	if status.Ready && v.Recovery.IsGrowthRecoveryDue() {
		status.Ready, status.WaitingFor = false, "a recovery, which `qcmesh topology grow` requires"
	}
	if status.Ready && v.IsDiskFull {
		status.Ready, status.WaitingFor = false, "a working disk: its volume is full, so add space or prune records"
	}
	if err := v.Log.Acceptor.GetArchiveError(); err != nil {
		status.ArchiveError = err.Error()
	}
	return status
}

// ConvertCheckpoint returns the API's form of checkpoint.
func ConvertCheckpoint(checkpoint registry.Checkpoint) *qcmeshv1.Checkpoint {
	return &qcmeshv1.Checkpoint{Size: checkpoint.Size, HeadHash: checkpoint.Head[:]}
}

func describeVerifier(v *protocol.Verifier) *qcmeshv1.GetStatusResponse {
	recovery := v.Recovery.GetStatus()
	if err := v.Err(); errors.Is(err, host.ErrResumed) {
		recovery.WaitingFor, recovery.NeedsResume = "a new recovery: "+err.Error(), false
	} else if err != nil {
		recovery.WaitingFor, recovery.NeedsRestore, recovery.NeedsResume = "a working disk: "+err.Error(), false, false
	}
	pendingCount, storedCount := v.Log.Proofs.CountProofs()
	return &qcmeshv1.GetStatusResponse{
		NodeId:               v.ID.String(),
		Ready:                v.Replica.IsServing(),
		Checkpoint:           ConvertCheckpoint(v.Registry.Checkpoint()),
		WaitingFor:           recovery.WaitingFor,
		Mesh:                 v.Genesis.Anchor.Mesh,
		Group:                uint32(v.Group),
		Incarnation:          uint64(recovery.Incarnation),
		BootId:               uint64(recovery.Boot),
		BootAgeMillis:        uint64(max(v.Now.Sub(v.StartTime).Milliseconds(), 0)),
		UnixTimeMs:           uint64(v.Now.UnixMilli()),
		PeerClocks:           listPeerClocks(v),
		NeedsRestore:         recovery.NeedsRestore,
		NeedsResume:          recovery.NeedsResume,
		DiskTrust:            recovery.Trust.String(),
		FromEarlierRelease:   recovery.IsUpgrading,
		KnownStale:           recovery.KnownStale,
		VotesEarly:           recovery.IsVotingEarly,
		LogUnchecked:         v.Log.IsUnchecked(),
		MinNextEpochId:       v.Log.Entries.GetMinNextEpochID(),
		SplitView:            v.Log.GetSplitView() != nil,
		PendingEvidenceCount: uint32(pendingCount),
		HasPendingTransfer:   v.Coordinator.Transfers.HasPendingTransfer(),
		StoredEvidenceCount:  uint32(storedCount),
		AwaitedGroups:        listAwaitedGroups(v),
		Observations:         listObservations(v),
		KeyRevocations:       listKeyRevocations(v),
		AddressBookVersion:   v.Log.Members.GetAddressBook().Version,
		RestoreId:            max(recovery.RestoreID, v.Registry.Groups.GetRestoreID(v.Group)),
	}
}

func listPeerClocks(v *protocol.Verifier) (clocks []*qcmeshv1.PeerClock) {
	for slot := range v.Layout.Replicas {
		if peerTime, isSampled := v.Replica.EstimatePeerTime(slot); isSampled {
			clocks = append(clocks, &qcmeshv1.PeerClock{NodeId: v.Layout.Owner(v.Group, slot).String(), UnixTimeMs: uint64(max(peerTime.UnixMilli(), 0))})
		}
	}
	return clocks
}

func listAwaitedGroups(v *protocol.Verifier) (groups []uint32) {
	for _, group := range v.Log.Barriers.ListAwaitedGroups() {
		groups = append(groups, uint32(group))
	}
	return groups
}

func listKeyRevocations(v *protocol.Verifier) []*qcmeshv1.KeyRevocation {
	var revocations []*qcmeshv1.KeyRevocation
	for node := range v.Log.Members.GetAddressBook().All() {
		if keys := v.Log.Members.GetKeys(node); keys.MinGeneration > 0 {
			revocations = append(revocations, &qcmeshv1.KeyRevocation{
				NodeId: node.String(), MinKeyGeneration: uint64(keys.MinGeneration), AwaitsReplacement: keys.AwaitsReplacement,
			})
		}
	}
	return revocations
}

func listObservations(v *protocol.Verifier) []*qcmeshv1.Observation {
	var observations []*qcmeshv1.Observation
	for _, observed := range v.Recovery.ListObservations() {
		observations = append(observations, &qcmeshv1.Observation{
			NodeId: observed.Node.String(), Incarnation: uint64(observed.Progress.Incarnation), Position: uint64(observed.Progress.Position),
		})
	}
	return observations
}
