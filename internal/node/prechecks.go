package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// recordsPerCheck fills the lanes of a batch, which then takes about as long as a job may run between pauses.
const recordsPerCheck = 12

// scannedRecord is a value that a scan has read.
type scannedRecord struct {
	key    storage.Key
	stored record.Stored
}

// scanAuthenticator authenticates the records of one page of a scan, off the event loop.
type scanAuthenticator struct {
	verifier signature.BatchVerifier
	mesh     string
	job      *pacing.Pacer
	// findEpochs replaces each value of its argument by the epoch with that ID.
	findEpochs func(map[uint32]*registry.Epoch) error
}

func (s *server) newScanAuthenticator(ctx context.Context, job *pacing.Pacer) *scanAuthenticator {
	return &scanAuthenticator{s.signatures, s.config.Genesis.Anchor.Mesh, job, func(epochs map[uint32]*registry.Epoch) error {
		_, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(struct{}, error)) {
			for id := range epochs {
				epochs[id] = v.Registry.FindEpochByID(id)
			}
			done(struct{}{}, nil)
		})
		return err
	}}
}

// visitAuthentic calls visit with the record that each element of scanned stands for.
func (a *scanAuthenticator) visitAuthentic(scanned []scannedRecord, visit func(storage.Key, *record.Record)) error {
	if len(scanned) == 0 {
		return nil
	}
	epochs := make(map[uint32]*registry.Epoch)
	for index := range scanned {
		epochs[scanned[index].key.Space] = nil
	}
	if err := a.findEpochs(epochs); err != nil {
		return err
	}
	for chunk := range slices.Chunk(scanned, recordsPerCheck) {
		claims := make([]precheck.Claim, len(chunk))
		for index := range chunk {
			key := chunk[index].key
			if claims[index] = (precheck.Claim{Epoch: epochs[key.Space], Round: key.Round, Set: &chunk[index].stored.Record.Sets[0]}); claims[index].Epoch == nil {
				return fmt.Errorf("%w: the registry log no longer has epoch ID %d", host.ErrUnavailable, key.Space)
			}
		}
		precheck.CheckClaims(a.verifier, a.mesh, claims)
		for index := range chunk {
			visit(chunk[index].key, chunk[index].stored.Authenticate(func(*record.StatementSet) bool { return claims[index].IsAuthentic }))
		}
		a.job.PauseIfDue()
	}
	return nil
}

// precheckCollector exports precheck.Stats. Like statusCollector, it describes nothing in advance.
type precheckCollector struct{ server *server }

func (precheckCollector) Describe(chan<- *prometheus.Desc) {}

func (c precheckCollector) Collect(metrics chan<- prometheus.Metric) {
	stats, err := callLoop(context.Background(), c.server, func(v *protocol.Verifier, done func(precheck.Stats, error)) {
		done(v.Auditor.GetStats(), nil)
	})
	if err != nil {
		return // statusCollector reports it.
	}
	unchecked := prometheus.NewDesc("qcmesh_votes_unchecked_total", "Endorsements that relied on the client's check of the signatures.", nil, nil)
	forgers := prometheus.NewDesc("qcmesh_forging_clients", "Identities that have sent an invalid signature as prechecked in the last 24 hours.", nil, nil)
	metrics <- prometheus.MustNewConstMetric(unchecked, prometheus.CounterValue, float64(stats.UncheckedVoteCount))
	metrics <- prometheus.MustNewConstMetric(forgers, prometheus.GaugeValue, float64(stats.ForgerCount))
}
