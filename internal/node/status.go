package node

import (
	"context"
	"errors"
	"maps"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func (s *server) GetStatus(ctx context.Context, request *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error) {
	var unresponsivePeers []string
	if request.GetProbePeers() {
		var err error
		if unresponsivePeers, err = s.loop.ProbePeers(ctx); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	status, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.GetStatusResponse, error)) {
		status := describeVerifier(v)
		if status.Ready && s.loop.IsDiskStalled() {
			status.Ready, status.WaitingFor = false, "a write to its data directory or anchor, whose file system is frozen or stalled"
		}
		if status.Ready && v.Recovery.IsGrowthRecoveryDue() {
			status.Ready, status.WaitingFor = false, "a recovery, which `qcmesh topology grow` requires"
		}
		if status.UnresponsivePeers = unresponsivePeers; !request.GetProbePeers() {
			status.UnresponsivePeers = s.loop.ListUnresponsivePeers()
		}
		if status.Ready && v.IsDiskFull {
			status.Ready, status.WaitingFor = false, "a working disk: its volume is full, so add space or prune records"
		}
		done(status, nil)
	})
	if err != nil {
		return nil, err
	}
	if request.GetSummarizeRegistry() {
		if status.RegistrySummary, err = s.summarizeRegistry(); err != nil {
			return nil, err
		}
	}
	if build, ok := debug.ReadBuildInfo(); ok {
		status.Version = build.Main.Version
	}
	status.PeerProtocol, status.KeyGeneration = wire.Protocol, uint64(s.config.Credentials.Identity().KeyGeneration)
	status.HasAnchorPath, status.AnchorDeclared = s.config.AnchorPath != "", s.config.IsAnchorDeclared()
	describeCredentials(status, s.config.Credentials.Check())
	status.SnapshotSignals, status.ConnectionRefusal = s.loop.GetSnapshotSignals(), s.refusals.getRecentReason()
	stats := s.loop.GetStats()
	status.FreeDiskBytes, status.UsedDiskBytes = stats.FreeDiskBytes, stats.DiskBytes
	status.Usage = &qcmeshv1.Usage{
		SentPeerMessageCount:  stats.SentMessageCount,
		PeerConnectionCount:   uint32(stats.PeerConnectionCount),
		ClientConnectionCount: uint32(s.clientConnectionCount.Load()),
		AcceptCount:           s.verdicts.getCount(certificate.VerdictAccept),
		RefuseCount:           s.verdicts.getCount(certificate.VerdictRefuse),
		HoldCount:             s.verdicts.getCount(certificate.VerdictHold),
		SyncCount:             stats.SyncCount,
		ReasonCounts:          s.listReasonCounts(),
	}
	measureProcess(status.Usage)
	return status, nil
}

func (s *server) listReasonCounts() (counts []*qcmeshv1.ReasonCount) {
	for _, reason := range slices.Sorted(maps.Keys(api.VerdictByReason)) {
		if voteCount, verdictCount := s.votes.counts[reason].Load(), s.verdicts.counts[reason].Load(); voteCount+verdictCount > 0 {
			counts = append(counts, &qcmeshv1.ReasonCount{
				Reason: qcmeshv1.Reason(reason), Verdict: qcmeshv1.Verdict(api.VerdictByReason[reason]), VoteCount: voteCount, VerdictCount: verdictCount,
			})
		}
	}
	return counts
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
		Checkpoint:           convertCheckpoint(v.Registry.Checkpoint()),
		WaitingFor:           recovery.WaitingFor,
		Mesh:                 v.Genesis.Anchor.Mesh,
		Group:                uint32(v.Group),
		Incarnation:          uint64(recovery.Incarnation),
		BootId:               uint64(recovery.Boot),
		BootAgeMillis:        uint64(max(v.Now.Sub(v.StartTime).Milliseconds(), 0)),
		UnixTimeMs:           uint64(v.Now.UnixMilli()),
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

// measureProcess fills in the figures that the operating system can give.
func measureProcess(usage *qcmeshv1.Usage) {
	var resources syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &resources) == nil {
		usage.CpuSeconds = time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds()
	}
	if process, err := procfs.Self(); err == nil {
		if stat, err := process.Stat(); err == nil {
			usage.ResidentBytes = uint64(stat.ResidentMemory())
		}
	}
}
