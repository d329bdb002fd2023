package interfaces

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const probeInterval = 5 * time.Millisecond

// measureRegistry times `qcmesh registry apply`, and new certificates during it.
func (b *benchmark) measureRegistry(ctx context.Context) error {
	b.printHeader("`registry apply`", "Seconds", "CPU seconds per verifier", "Verify meanwhile: p50 ms", "p99 ms", "Maximum ms")
	for _, row := range []struct {
		name        string
		signerCount int
	}{{"One committee", 0}, {fmt.Sprintf("%d signers", b.SignerCount), b.SignerCount}, {"One committee after that", 0}} {
		err := b.measureRow(ctx, row.name, func(ctx context.Context) ([]float64, error) {
			return b.measureApply(ctx, registrytest.Population{SignerCount: row.signerCount}.BuildUpdate(registrytest.DerivePublicKey))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measureApply applies population and one more committee, whose certificate must
// then be accepted.
func (b *benchmark) measureApply(ctx context.Context, population *registry.Update) ([]float64, error) {
	added, update := b.buildWorkload(smallShape, 1)
	var file bytes.Buffer
	for _, part := range []*registry.Update{population, update} {
		if err := registryfile.Write(&file, part); err != nil {
			return nil, err
		}
	}
	probed, err := b.registerWorkload(ctx, smallShape, 1)
	if err != nil {
		return nil, err
	}
	verify, err := b.connectGoClient(ctx)
	if err != nil {
		return nil, err
	}
	var applied measurement
	var command errgroup.Group
	done := make(chan struct{})
	command.Go(func() (err error) {
		defer close(done)
		applied, err = b.measureLoad(load{1, func(_, _ int) error {
			_, err := b.runCommand(ctx, file.Bytes(), "registry", "apply", "-")
			return err
		}}, 1, 0)
		return err
	})
	probes, err := b.sendProbes(verify, probed, done)
	if err := errors.Join(err, command.Wait()); err != nil {
		return nil, err
	}
	_, err = b.storeNewCertificates(ctx, added, 1)
	return []float64{applied.seconds, applied.cpu.getServerTotal().Seconds() / nodeCount, probes.P50Ms, probes.P99Ms, probes.MaxMs}, err
}

// sendProbes sends a new certificate every probeInterval, open-loop, until done is closed.
func (b *benchmark) sendProbes(verify verifyFunc, committees workload, done <-chan struct{}) (history.Distribution, error) {
	var probes errgroup.Group
	var mutex sync.Mutex
	var latencies []time.Duration
	for ticks := time.Tick(probeInterval); ; {
		probe := newVerifyLoad(b.signCertificates(committees, 1), checkAccepted, verify)
		probes.Go(func() error {
			latency, err := probe.runWorkers(1, 0)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, latency...)
			return err
		})
		select {
		case <-ticks:
		case <-done:
			err := probes.Wait()
			return history.ComputeDistribution(latencies), err
		}
	}
}
