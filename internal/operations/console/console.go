// Package console serves read-only web pages about a mesh. It polls the mesh at a fixed
// interval and answers every viewer from memory, with responses of bounded size.
package console

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

const (
	// PollInterval is the least time between the starts of two reads of one kind.
	PollInterval = 2 * time.Second
	// defaultMaxFreshAge exceeds the time for which a survey of 1,000 nodes waits for an unresponsive one.
	defaultMaxFreshAge = 20 * time.Second
)

// Source reads a mesh. admin.Monitor implements it, and documents the methods.
type Source interface {
	FetchSurvey(context.Context) *reports.Survey
	FetchRegistry(context.Context) (*admin.RegistryView, error)
}

// Console holds the latest data of a Source.
type Console struct {
	source      Source
	maxFreshAge time.Duration
	// mesh and registry are nil until their first poll.
	mesh     atomic.Pointer[meshSnapshot]
	registry atomic.Pointer[registrySnapshot]
}

type registrySnapshot struct {
	// index is nil if no read has returned a registry.
	index *registryIndex
	// version increases with each new index.
	version int
	// confirmedAt is the zero time if no majority has ever confirmed the registry.
	confirmedAt time.Time
	err         error
}

// New returns a console without data.
func New(source Source) *Console { return &Console{source: source, maxFreshAge: defaultMaxFreshAge} }

// Poll reads the source until ctx ends. The registry has its own goroutine, so that an outage of its group delays no survey.
func (c *Console) Poll(ctx context.Context, interval time.Duration) {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	startRegistryPoller := sync.OnceFunc(func() { pollers.Go(func() { runPeriodically(ctx, interval, c.pollRegistry) }) })
	runPeriodically(ctx, interval, func(ctx context.Context) {
		c.pollMesh(ctx)
		startRegistryPoller()
	})
}

func runPeriodically(ctx context.Context, interval time.Duration, run func(context.Context)) {
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		run(ctx)
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func (c *Console) pollMesh(ctx context.Context) {
	survey := c.source.FetchSurvey(ctx)
	c.mesh.Store(newMeshSnapshot(c.mesh.Load(), survey, time.Now()))
}

func (c *Console) pollRegistry(ctx context.Context) {
	var next registrySnapshot
	if previous := c.registry.Load(); previous != nil {
		next = *previous
	}
	view, err := c.source.FetchRegistry(ctx)
	if view != nil && (next.index == nil || next.index.view != view) {
		next.index, next.version = newRegistryIndex(view), next.version+1
	}
	if next.err = err; err == nil {
		next.confirmedAt = time.Now()
	}
	c.registry.Store(&next)
}

// freshness describes one kind of data. UpdatedAt is omitted if a read has never succeeded.
type freshness struct {
	HasData   bool      `json:"hasData"`
	UpdatedAt time.Time `json:"updatedAt,omitzero"`
	IsStale   bool      `json:"isStale"`
	Error     string    `json:"error,omitempty"`
}

// summary is what every page polls.
type summary struct {
	Mesh            string          `json:"mesh"`
	Status          freshness       `json:"status"`
	Registry        freshness       `json:"registry"`
	RegistryVersion int             `json:"registryVersion"`
	Counts          *registryCounts `json:"counts,omitempty"`
}

func (c *Console) buildSummary(now time.Time) (result summary) {
	if mesh := c.mesh.Load(); mesh != nil {
		result.Mesh, result.Status = mesh.survey.Mesh, freshness{HasData: true, UpdatedAt: mesh.UpdatedAt, IsStale: now.Sub(mesh.UpdatedAt) > c.maxFreshAge}
	}
	if registry := c.registry.Load(); registry != nil {
		result.RegistryVersion = registry.version
		result.Registry = freshness{HasData: registry.index != nil, UpdatedAt: registry.confirmedAt, IsStale: now.Sub(registry.confirmedAt) > c.maxFreshAge}
		if registry.err != nil {
			result.Registry.IsStale, result.Registry.Error = true, registry.err.Error()
		}
		if registry.index != nil {
			result.Counts = &registry.index.counts
		}
	}
	return result
}
