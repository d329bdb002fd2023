package loadgen

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/client"
)

// Deployment replaces clients during the timed part. A new client has its predecessor's identity,
// but no connection, TLS session or placement, and does not call Connect.
type Deployment struct {
	// Share is the fraction of the clients that is replaced.
	Share float64
	// The replacements are evenly spaced over Period, from Offset in the timed part.
	Offset, Period time.Duration
}

func (c *Config) validateDeployment() error {
	if c.Deployment == (Deployment{}) {
		return nil
	}
	return errors.Join(
		validateRange("deployment share", c.Deployment.Share, 1/float64(c.ClientCount), 1),
		validateRange("deployment offset", c.Deployment.Offset, 0, c.Duration),
		validateRange("deployment period", c.Deployment.Period, 0, max(c.Duration-c.Deployment.Offset, 0)),
	)
}

// listReplacementOffsets returns when this shard replaces its first clients. The shards take turns.
func (c *Config) listReplacementOffsets() []time.Duration {
	// Every shard has at least one client.
	totalCount := int(math.Round(c.Deployment.Share * float64(max(c.ClientCount, c.ShardCount))))
	offsets := make([]time.Duration, c.computeShare(totalCount))
	for index := range offsets {
		offsets[index] = c.Deployment.Offset + c.Deployment.Period/time.Duration(totalCount)*time.Duration(index*c.ShardCount+c.ShardIndex)
	}
	return offsets
}

// service is one identity, and the client that currently sends its requests.
type service struct {
	config  client.Config
	mutex   sync.Mutex
	current *instance
}

// instance is one client of a service.
type instance struct {
	*client.Client
	start     time.Duration // see history.Operation.ClientStart
	openCalls sync.WaitGroup
}

// acquireInstance returns the current instance, which stays open until the caller's openCalls.Done.
func (s *service) acquireInstance() *instance {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.openCalls.Add(1)
	return s.current
}

func (s *service) swapInstance(next *instance) (previous *instance) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.current = s.current, next
	return previous
}

// deployClients carries out the deployment. It closes each replaced client after its last call.
func (r *Run) deployClients(ctx context.Context, start time.Time) error {
	var replacements errgroup.Group
	for index, offset := range r.config.listReplacementOffsets() {
		replacements.Go(func() error {
			if err := SleepUntil(ctx, start.Add(offset)); err != nil {
				return err
			}
			created, err := client.New(r.services[index].config)
			if err != nil {
				return err
			}
			previous := r.services[index].swapInstance(&instance{Client: created, start: time.Since(r.History.Origin)})
			closeOnce := sync.OnceValue(previous.Close)
			defer context.AfterFunc(ctx, func() { _ = closeOnce() })()
			previous.openCalls.Wait()
			return closeOnce()
		})
	}
	return replacements.Wait()
}
