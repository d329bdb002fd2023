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

var disabledEpochsDescription = prometheus.NewDesc("qcmesh_committee_epochs_disabled",
	"Unsealed committee epochs that cannot reach their thresholds. Only the nodes of group 0 export it.", nil, nil)

// committeeCollector counts the disabled epochs when a scrape finds a changed registry log.
// Every node has the same log, so the other groups are spared the work.
type committeeCollector struct {
	server *server

	mutex sync.Mutex
	// count is at least as new as checkpoint.
	count      int
	checkpoint registry.Checkpoint
}

func (*committeeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- disabledEpochsDescription
}

func (c *committeeCollector) Collect(metrics chan<- prometheus.Metric) {
	if c.server.layout.Group(c.server.config.ID) != topology.RegistryGroup {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.updateCount(); err != nil {
		metrics <- prometheus.NewInvalidMetric(disabledEpochsDescription, err)
		return
	}
	metrics <- prometheus.MustNewConstMetric(disabledEpochsDescription, prometheus.GaugeValue, float64(c.count))
}

func (c *committeeCollector) updateCount() error {
	checkpoint, err := callLoop(context.Background(), c.server, func(v *protocol.Verifier, done func(registry.Checkpoint, error)) {
		done(v.Registry.Checkpoint(), nil)
	})
	if err != nil || checkpoint == c.checkpoint {
		return err
	}
	var counter registry.DisabledEpochCounter
	job := c.server.loop.GetPacing().StartJob()
	for isDone := false; !isDone; job.PauseIfDue() {
		isDone, err = callLoop(context.Background(), c.server, func(v *protocol.Verifier, done func(bool, error)) {
			isComplete := false
			for deadline := time.Now().Add(committeeStepDuration); !isComplete && time.Now().Before(deadline); {
				isComplete = counter.ExamineNext(v.Registry)
			}
			done(isComplete, nil)
		})
		if err != nil {
			return err
		}
	}
	c.count, c.checkpoint = counter.Count, checkpoint
	return nil
}
