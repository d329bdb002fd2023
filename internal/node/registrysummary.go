package node

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// summaryStepDuration bounds the time for which a summary occupies the event loop at once.
const summaryStepDuration = 200 * time.Microsecond

var (
	disabledEpochsDescription = prometheus.NewDesc("qcmesh_committee_epochs_disabled",
		"Unsealed committee epochs that cannot reach their thresholds. Only the nodes of group 0 export it.", nil, nil)
	revokedSignersDescription = prometheus.NewDesc("qcmesh_signers_revoked",
		"Signers that the registry log revokes, themselves or through an ancestor. Only the nodes of group 0 export it.", nil, nil)
)

// summaryCache has the last summary of the registry, which is at least as new as checkpoint.
type summaryCache struct {
	mutex      sync.Mutex
	summary    *qcmeshv1.RegistrySummary
	checkpoint registry.Checkpoint
}

// summarizeRegistry returns a message that the caller must not modify. Every node has the
// same log, so the nodes outside the registry group are spared the work, and return nil.
func (s *server) summarizeRegistry() (*qcmeshv1.RegistrySummary, error) {
	if s.config.GetGroup() != topology.RegistryGroup {
		return nil, nil
	}
	cache := &s.summaryCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	checkpoint, err := callLoop(context.Background(), s, func(v *protocol.Verifier, done func(registry.Checkpoint, error)) {
		done(v.Registry.Checkpoint(), nil)
	})
	if err != nil || checkpoint == cache.checkpoint {
		return cache.summary, err
	}
	var summarizer registry.Summarizer
	job := s.loop.GetPacing().StartJob()
	for isDone := false; !isDone; job.PauseIfDue() {
		isDone, err = callLoop(context.Background(), s, func(v *protocol.Verifier, done func(bool, error)) {
			isComplete := false
			for deadline := time.Now().Add(summaryStepDuration); !isComplete && time.Now().Before(deadline); {
				isComplete = summarizer.ExamineNext(v.Registry)
			}
			done(isComplete, nil)
		})
		if err != nil {
			return nil, err
		}
	}
	cache.summary, cache.checkpoint = convertSummary(&summarizer.Summary), checkpoint
	return cache.summary, nil
}

func convertSummary(summary *registry.Summary) *qcmeshv1.RegistrySummary {
	message := &qcmeshv1.RegistrySummary{
		RevokedSignerCount: uint32(summary.RevokedSignerCount), PendingRevokedSignerCount: uint32(summary.PendingRevokedSignerCount),
		DisabledEpochCount: uint32(summary.DisabledEpochCount),
	}
	for _, epoch := range summary.DisabledEpochs {
		message.DisabledEpochs = append(message.DisabledEpochs, &qcmeshv1.DisabledEpoch{
			Committee: epoch.Committee, Epoch: epoch.Epoch, AttainableWeight: uint32(epoch.AttainableWeight), Threshold: uint32(epoch.Threshold),
		})
	}
	return message
}

// summaryCollector exports the counts of summarizeRegistry.
type summaryCollector struct{ server *server }

func (summaryCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- disabledEpochsDescription
	descriptions <- revokedSignersDescription
}

func (c summaryCollector) Collect(metrics chan<- prometheus.Metric) {
	switch summary, err := c.server.summarizeRegistry(); {
	case err != nil:
		metrics <- prometheus.NewInvalidMetric(disabledEpochsDescription, err)
	case summary != nil:
		metrics <- prometheus.MustNewConstMetric(disabledEpochsDescription, prometheus.GaugeValue, float64(summary.DisabledEpochCount))
		metrics <- prometheus.MustNewConstMetric(revokedSignersDescription, prometheus.GaugeValue, float64(summary.RevokedSignerCount+summary.PendingRevokedSignerCount))
	}
}
