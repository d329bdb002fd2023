package node

import (
	"context"
	"maps"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/node/verifierstatus"
	"github.com/wilhaven/qcmesh/internal/protocol"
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
		status := verifierstatus.Describe(v, s.loop.IsDiskStalled())
		if status.Ready {
			status.MissingFact = s.describeAbandonedUpdate(v.Registry)
		}
		if status.UnresponsivePeers = unresponsivePeers; !request.GetProbePeers() {
			status.UnresponsivePeers = s.loop.ListUnresponsivePeers()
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
	if status.ArchiveError == "" && s.config.GetGroup() == topology.RegistryGroup {
		status.ArchiveError = describeArchiveSpace(s.config.GetAnchorDirectory())
	}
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
