package meshclient

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// revocationSurvey joins the revocations that nodes report, because a revoked node omits its own.
type revocationSurvey struct {
	observer    *Observer
	revocations credentials.NodeRevocations

	mutex          sync.Mutex
	replicas       int
	hasRevocations bool
	// endpoints grows by the addresses in replies.
	endpoints []string
	// servers has the certificate of each endpoint that has answered. A server may have several endpoints.
	servers map[string]*x509.Certificate
	failure error
}

// LearnRevocations makes later handshakes reject the keys that nodes report as revoked. It asks as many nodes as form
// a majority of a group. Unless needsMajority is set, all that answer suffice. Certificates override replicas.
func (o *Observer) LearnRevocations(ctx context.Context, replicas int, needsMajority bool) (hasRevocations bool, err error) {
	survey := &revocationSurvey{observer: o, replicas: replicas, servers: map[string]*x509.Certificate{}}
	for _, id := range o.ListNodes() {
		survey.endpoints = append(survey.endpoints, o.Addresses.Find(id).API)
	}
	timeout, cancel := o.StartTimeout(ctx)
	defer cancel()
	if err := o.WaitUntil(ctx, func() error {
		survey.askEndpoints(timeout)
		nodeCount, majority := survey.countNodes()
		switch {
		case nodeCount >= majority, nodeCount > 0 && !needsMajority:
			return nil
		case IsPermanent(survey.failure):
			return fmt.Errorf("the mesh %w: %w", ErrRejected, survey.failure)
		}
		return fmt.Errorf("%d nodes answer, and %d are required to rule out a revoked one: %w", nodeCount, majority, cmp.Or(survey.failure, credentials.ErrRevoked))
	}); err != nil || !survey.hasRevocations {
		return false, err
	}
	o.HTTP.CloseIdleConnections()
	o.HTTP = newHTTPClient(survey.revocations.RestrictConfig(o.HTTP.Transport.(*http.Transport).TLSClientConfig))
	return true, nil
}

// countNodes counts the unrevoked nodes that have answered.
func (s *revocationSurvey) countNodes() (nodeCount, majority int) {
	nodes := map[topology.NodeID]bool{}
	for _, leaf := range s.servers {
		if node, err := s.revocations.CheckServer(leaf); err == nil {
			nodes[node] = true
		}
	}
	return len(nodes), topology.Layout{Replicas: s.replicas}.Majority()
}

// askEndpoints asks each endpoint that has not answered yet, until enough nodes have.
func (s *revocationSurvey) askEndpoints(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The second pass has the addresses that the first has learned. A liar could name new ones forever.
	for pass, askedCount := 0, 0; pass < 2 && ctx.Err() == nil; pass++ {
		pending := slices.DeleteFunc(slices.Clone(s.endpoints[askedCount:]), func(endpoint string) bool { return s.servers[endpoint] != nil })
		askedCount = len(s.endpoints)
		var calls errgroup.Group
		calls.SetLimit(2 * topology.MaxReplicas)
		for _, endpoint := range pending {
			calls.Go(func() error {
				if ctx.Err() == nil && s.askEndpoint(ctx, endpoint) {
					cancel()
				}
				return nil
			})
		}
		_ = calls.Wait()
	}
}

func (s *revocationSurvey) askEndpoint(ctx context.Context, endpoint string) (isComplete bool) {
	var leaf *x509.Certificate
	ctx = credentials.WithServerCertificate(ctx, &leaf)
	single := *s.observer
	single.Addresses = buildEndpointBook(endpoint)
	result := CallEach(ctx, &single, single.ListNodes(), NodeClient.GetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxUint32})[0]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result.Err != nil {
		if !IsPermanent(s.failure) {
			s.failure = fmt.Errorf("%s: %w", endpoint, result.Err)
		}
		return false
	}
	s.servers[endpoint] = leaf
	certified, _ := credentials.GetReplicas(leaf)
	s.replicas = cmp.Or(certified, s.replicas)
	for _, node := range result.Response.Nodes {
		s.hasRevocations = s.revocations.RevokeBelow(node.Id, topology.KeyGeneration(node.MinKeyGeneration)) || s.hasRevocations
		if !slices.Contains(s.endpoints, node.Endpoint) {
			s.endpoints = append(s.endpoints, node.Endpoint)
		}
	}
	nodeCount, majority := s.countNodes()
	return nodeCount >= max(majority, 2)
}
