package node

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/api"
)

// verdictMetrics counts the answers that this node gave.
type verdictMetrics struct {
	counts   [certificate.ReasonRollbackDetected + 1]atomic.Uint64
	duration prometheus.Histogram
}

// voteMetrics counts this node's votes and abstentions by reason. Index 0 counts
// rejected, misrouted and declined requests.
type voteMetrics struct {
	declinedCount atomic.Uint64
	counts        [certificate.ReasonRollbackDetected + 1]atomic.Uint64
}

func (m *verdictMetrics) observe(result *certificate.Result, duration time.Duration) {
	m.counts[result.Reason].Add(1)
	if result.Verdict != certificate.VerdictHold {
		m.duration.Observe(duration.Seconds())
	}
}

func (m *verdictMetrics) getCount(verdict certificate.Verdict) (count uint64) {
	for reason, reasonVerdict := range api.VerdictByReason {
		if reasonVerdict == verdict {
			count += m.counts[reason].Load()
		}
	}
	return count
}

// newMetricsHandler serves /metrics, /healthz (the event loop responds) and
// /readyz (the node decides certificates). None of them reveals a certificate.
func (s *server) newMetricsHandler() http.Handler {
	s.verdicts.duration = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "qcmesh_verdict_duration_seconds",
		Help:    "Time from a request's arrival at its coordinator to an acceptance or a refusal.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})
	checkLiveness := func(ctx context.Context) error {
		_, err := s.GetStatus(ctx, nil)
		return err
	}
	return api.NewMetricsHandler(checkLiveness, api.NewReadinessProbe(s), s.verdicts.duration, statusCollector{s}, limitCollector{s.policy}, summaryCollector{s}, precheckCollector{s})
}

// statusCollector exports GetStatus. It describes nothing in advance, because
// that would need the event loop before it runs.
type statusCollector struct{ server *server }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status, err := c.server.GetStatus(context.Background(), nil)
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	build := prometheus.NewDesc("qcmesh_build_info", "Always 1. The labels describe the binary.", []string{"version", "peer_protocol"}, nil)
	metrics <- prometheus.MustNewConstMetric(build, prometheus.GaugeValue, 1, status.Version, status.PeerProtocol)
	verdicts := prometheus.NewDesc("qcmesh_verdicts_total", "Answers given as coordinator.", []string{"verdict", "reason"}, nil)
	votes := prometheus.NewDesc("qcmesh_votes_total", "Votes and abstentions given as one owner. A vote is not a verdict.", []string{"reason"}, nil)
	for reason, verdict := range api.VerdictByReason {
		metrics <- prometheus.MustNewConstMetric(votes, prometheus.CounterValue, float64(c.server.votes.counts[reason].Load()), reason.String())
		count := float64(c.server.verdicts.counts[reason].Load())
		metrics <- prometheus.MustNewConstMetric(verdicts, prometheus.CounterValue, count, verdict.String(), reason.String())
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	credentials := c.server.config.Credentials.Check()
	flag := map[bool]float64{true: 1}
	for _, metric := range []struct {
		name, help string
		kind       prometheus.ValueType
		value      float64
	}{
		{"ready", "1 if the node has recovered and decides certificates.", gauge, flag[status.Ready]},
		{"group", "The node's group.", gauge, float64(status.Group)},
		{"disk_known_stale", "1 if the disk is known to lack acknowledged writes.", gauge, flag[status.KnownStale]},
		{"needs_resume", "1 if the node waits for `qcmesh resume`, or for `qcmesh restore` if a machine was rolled back.", gauge, flag[status.NeedsResume]},
		{"needs_restore", "1 if the node waits for `qcmesh restore`.", gauge, flag[status.NeedsRestore]},
		{"anchor_declared", "1 if config.json declares an anchorDirectory.", gauge, flag[status.AnchorDeclared]},
		{"archive_failing", "1 if an owner of group 0 cannot write a registry entry to its anchor directory.", gauge, flag[status.ArchiveError != ""]},
		{"snapshot_signals", "Hypervisor signals that reveal a memory snapshot to the node.", gauge, float64(len(status.SnapshotSignals))},
		{"split_view", "1 if another node showed a different registry log.", gauge, flag[status.SplitView]},
		{"evidence_pending", "Proofs of equivocation that are not stored yet.", gauge, float64(status.PendingEvidenceCount)},
		{"evidence_stored", "Quarantined signers.", gauge, float64(status.StoredEvidenceCount)},
		{"registry_log_entries", "Size of the registry log.", gauge, float64(status.Checkpoint.Size)},
		{"disk_free_bytes", "Free space on the data directory's file system.", gauge, float64(status.FreeDiskBytes)},
		{"disk_used_bytes", "Size of the data directory.", gauge, float64(status.UsedDiskBytes)},
		{"disk_unconverted_bytes", "Size of the log whose index still has the format of an earlier release.", gauge, float64(c.server.loop.GetStats().UnconvertedBytes)},
		{"disk_syncs_total", "Group commits.", counter, float64(status.Usage.SyncCount)},
		{"votes_declined_total", "Optional requests for a vote that the node declined for lack of CPU time.", counter, float64(c.server.votes.declinedCount.Load())},
		{"peer_messages_sent_total", "Messages sent to other nodes.", counter, float64(status.Usage.SentPeerMessageCount)},
		{"peer_connections", "Open connections to and from other nodes.", gauge, float64(status.Usage.PeerConnectionCount)},
		{"client_connections", "Open connections on the API port.", gauge, float64(status.Usage.ClientConnectionCount)},
		{"client_refusals_total", "Connections refused to identities that had none, at a limit of the node.", counter, float64(c.server.refusals.count.Load())},
		{"tls_certificate_usable", "1 if the TLS certificate in use is valid now and for the node's address.", gauge, flag[credentials.InUse == nil]},
		{"tls_files_usable", "0 if the node could not adopt the cert.pem, key.pem and ca.pem on its disk.", gauge, flag[credentials.Files == nil]},
		{"tls_certificate_expiry_timestamp_seconds", "Expiry of the node's TLS certificate.", gauge, float64(c.server.config.Credentials.NotAfter().Unix())},
	} {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("qcmesh_"+metric.name, metric.help, nil, nil), metric.kind, metric.value)
	}
}
