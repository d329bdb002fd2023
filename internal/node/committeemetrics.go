package node

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
)

// committeeStepDuration bounds the time for which a count occupies the event loop at once.
const committeeStepDuration = 200 * time.Microsecond

func newRegistryDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("qcmesh_"+name, help+" Only the nodes of group 0 export it.", nil, nil)
}

var (
	disabledEpochsDescription  = newRegistryDescription("committee_epochs_disabled", "Unsealed committee epochs that cannot reach their thresholds.")
	relatedPairsDescription    = newRegistryDescription("signer_pairs_related", "Pairs of signers that share an ancestor and an epoch that is not pruned.")
	revokedSignersDescription  = newRegistryDescription("signers_revoked", "Signers that the registry log revokes.")
	pendingBarriersDescription = newRegistryDescription("registry_changes_pending", "Registry changes and proofs that wait for a majority of an affected group.")
)

// committeeCollector surveys the epochs when a scrape finds a changed registry log.
// Every node has the same log, so the other groups are spared the work.
type committeeCollector struct {
	server *server

	mutex sync.Mutex
	// counts is at least as new as checkpoint.
	counts     map[*prometheus.Desc]int
	checkpoint registry.Checkpoint
}

func (*committeeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- disabledEpochsDescription
	descriptions <- relatedPairsDescription
	descriptions <- revokedSignersDescription
	descriptions <- pendingBarriersDescription
}

func (c *committeeCollector) Collect(metrics chan<- prometheus.Metric) {
	if c.server.layout.Group(c.server.config.ID) != topology.RegistryGroup {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.updateCounts(); err != nil {
		metrics <- prometheus.NewInvalidMetric(disabledEpochsDescription, err)
		return
	}
	for description, count := range c.counts {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(count))
	}
}

func (c *committeeCollector) updateCounts() error {
	type summary struct {
		checkpoint                 registry.Checkpoint
		revokedCount, pendingCount int
	}
	log, err := callLoop(context.Background(), c.server, func(v *protocol.Verifier, done func(summary, error)) {
		done(summary{v.GetRegistry().Checkpoint(), len(v.GetRegistry().ListRevokedSigners()), len(v.GetRegistry().GetPendingBarriers())}, nil)
	})
	if err != nil || log.checkpoint == c.checkpoint {
		return err
	}
	var survey registry.EpochSurvey
	job := c.server.loop.GetPacing().StartJob()
	for isDone := false; !isDone; job.PauseIfDue() {
		isDone, err = callLoop(context.Background(), c.server, func(v *protocol.Verifier, done func(bool, error)) {
			isComplete := false
			for deadline := time.Now().Add(committeeStepDuration); !isComplete && time.Now().Before(deadline); {
				isComplete = survey.ExamineNext(v.GetRegistry())
			}
			done(isComplete, nil)
		})
		if err != nil {
			return err
		}
	}
	c.checkpoint, c.counts = log.checkpoint, map[*prometheus.Desc]int{
		disabledEpochsDescription: survey.DisabledCount, relatedPairsDescription: survey.CountRelatedPairs(),
		revokedSignersDescription: log.revokedCount, pendingBarriersDescription: log.pendingCount,
	}
	return nil
}
