package client

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/routing"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	topologyTimeout    = 2 * time.Second
	minRefreshInterval = 250 * time.Millisecond
	// maxTopologyAge is how long a replaced verifier's old address stays in use.
	maxTopologyAge = time.Minute
)

// topologyCache only affects speed: any verifier forwards any certificate.
type topologyCache struct {
	current      atomic.Pointer[topologyView]
	isRefreshing atomic.Bool
	seeds        []string

	// refreshLock serializes refreshes. Unlike a mutex, it obeys a waiter's context.
	refreshLock *semaphore.Weighted
	seedIndex   int
}

// topologyView is immutable.
type topologyView struct {
	requestedAt        time.Time
	addressBookVersion uint64
	groups             [][]string
	sites              map[string]string // by endpoint
	placements         map[committeeEpoch]topology.Stripes
}

type committeeEpoch struct {
	committee string
	epoch     uint64
}

func newTopologyCache(seeds []string) *topologyCache {
	cache := &topologyCache{seeds: shuffle(seeds), refreshLock: semaphore.NewWeighted(1)}
	cache.current.Store(&topologyView{placements: make(map[committeeEpoch]topology.Stripes)})
	return cache
}

func (t *topologyCache) getSite(endpoint string) string { return t.current.Load().sites[endpoint] }

func shuffle[T any](values []T) []T {
	shuffled := slices.Clone(values)
	rand.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled
}

// locate returns the owners of key or, until it has learned them, any verifiers.
func (c *Client) locate(key certificate.Key) routing.Route {
	cache := c.topology
	view := cache.current.Load()
	route, isCurrent := routing.Route{Endpoints: cache.seeds[:min(len(cache.seeds), routing.MaxEndpoints)]}, false
	if stripes := view.placements[committeeEpoch{key.Committee, key.Epoch}]; len(stripes) > 0 {
		if group := int(stripes.Locate(key)); group < len(view.groups) {
			// All clients use the same relays, which therefore stay connected.
			route = routing.Route{Endpoints: view.groups[group]}
			if len(view.groups) > 1 {
				route.Relays = view.groups[(group+1)%len(view.groups)]
			}
			isCurrent = time.Since(view.requestedAt) < maxTopologyAge
		}
	}
	if !isCurrent && !cache.isRefreshing.Swap(true) {
		go func() {
			ctx, cancel := context.WithTimeout(c.ctx, DefaultTimeout)
			defer cancel()
			_ = c.refreshTopology(ctx) // a later request tries again
			time.AfterFunc(minRefreshInterval, func() { cache.isRefreshing.Store(false) })
		}()
	}
	return route
}

func (c *Client) refreshTopology(ctx context.Context) (err error) {
	cache, calledAt := c.topology, time.Now()
	if err := cache.refreshLock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("get topology: %w", err)
	}
	defer cache.refreshLock.Release(1)
	view := cache.current.Load()
	if view.requestedAt.After(calledAt) {
		return nil
	}
	for range cache.seeds {
		var refreshed *topologyView
		if refreshed, err = c.fetchTopology(ctx, cache.seeds[cache.seedIndex], view); err == nil {
			cache.current.Store(refreshed)
			return nil
		}
		if cache.seedIndex = (cache.seedIndex + 1) % len(cache.seeds); ctx.Err() != nil {
			break
		}
	}
	return fmt.Errorf("get topology: %w", err)
}

func (c *Client) fetchTopology(ctx context.Context, endpoint string, known *topologyView) (*topologyView, error) {
	ctx, cancel := context.WithTimeout(ctx, topologyTimeout)
	defer cancel()
	view := *known
	view.requestedAt = time.Now()
	response, err := c.Service(endpoint).GetTopology(ctx, &qcmeshv1.GetTopologyRequest{PlacementOffset: uint32(len(known.placements))})
	if err != nil {
		return nil, err
	}
	if response.AddressBookVersion >= view.addressBookVersion {
		var endpoints []string
		view.sites = make(map[string]string, len(response.Nodes))
		for _, node := range response.Nodes {
			endpoints = append(endpoints, node.Endpoint)
			view.sites[node.Endpoint] = node.Site
		}
		view.addressBookVersion = response.AddressBookVersion
		view.groups = slices.Collect(slices.Chunk(endpoints, max(int(response.Replicas), 1)))
	}
	if len(response.Placements) > 0 {
		view.placements = maps.Clone(view.placements)
	}
	for _, placement := range response.Placements {
		stripes := make(topology.Stripes, len(placement.Groups))
		for index, group := range placement.Groups {
			stripes[index] = topology.GroupID(group)
		}
		view.placements[committeeEpoch{placement.Committee, placement.Epoch}] = stripes
	}
	return &view, nil
}
