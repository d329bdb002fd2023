package gateway

import (
	"cmp"
	"context"
	"crypto/x509"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	refreshInterval = time.Minute
	// A refresh asks topologySourceCount verifiers, because a revoked one does not report its own
	// revocation. Those after the first get confirmationTimeout together.
	topologySourceCount = 3
	confirmationTimeout = 2 * time.Second
	// maxComparisonAge is how long GetTopology relies on a refresh.
	maxComparisonAge = time.Second
)

type refreshResult struct {
	endedAt time.Time
	// newestSource is the endpoint with the highest address book version and, among those, the most epochs.
	newestSource string
}

// followTopology keeps the addresses and the revoked keys current until ctx ends, also
// at a gateway that gets no certificates. It fails if the first topology needs more file descriptors.
func (r *reader) followTopology(ctx context.Context) error {
	for isFirst := true; ctx.Err() == nil; {
		delay := refreshInterval
		if r.refreshTopology(ctx) != nil {
			delay = readTimeout
		} else if isFirst {
			if err := r.checkDescriptorLimit(); err != nil {
				return err
			}
			isFirst = false
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

// requireTopology precedes a read, so that the gateway knows the revoked keys.
func (r *reader) requireTopology(ctx context.Context) error {
	if r.lastRefresh.Load() != nil {
		return nil
	}
	return r.refreshTopology(ctx)
}

// requireRecentTopology refreshes the topology unless a refresh has ended within maxComparisonAge.
func (r *reader) requireRecentTopology(ctx context.Context) error {
	if last := r.lastRefresh.Load(); last != nil && time.Since(last.endedAt) <= maxComparisonAge {
		return nil
	}
	return r.refreshTopology(ctx)
}

// refreshTopology joins the running refresh, or starts one.
func (r *reader) refreshTopology(ctx context.Context) error {
	select {
	case result := <-r.refreshes.DoChan("", func() (any, error) { return nil, r.fetchTopology() }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *reader) fetchTopology() error {
	var sources []string
	var newestSource string
	var newest *qcmeshv1.GetTopologyResponse
	for deadline := time.Now().Add(readTimeout); len(sources) < topologySourceCount; {
		endpoints := slices.DeleteFunc(r.listEndpoints(), func(endpoint string) bool { return slices.Contains(sources, endpoint) })
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		reply, source, err := callEndpoints(ctx, r, endpoints, callGetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxInt32})
		cancel()
		if err != nil && len(sources) == 0 {
			return err
		} else if err != nil {
			break
		}
		response := reply.response
		r.joinTopology(reply.origin, response)
		if newest == nil || cmp.Or(cmp.Compare(response.AddressBookVersion, newest.AddressBookVersion), cmp.Compare(response.EpochCount, newest.EpochCount)) > 0 {
			newest, newestSource = response, source
		}
		if sources = append(sources, source); len(sources) == 1 {
			deadline = time.Now().Add(confirmationTimeout)
		}
	}
	r.lastRefresh.Store(&refreshResult{time.Now(), newestSource})
	return nil //nolint:nilerr // Reads go on while only one verifier answers.
}

type topologyReply struct {
	response *qcmeshv1.GetTopologyResponse
	origin   directory.Origin
}

// callGetTopology also returns the node and the key that TLS has authenticated.
func callGetTopology(verifier verifierClient, ctx context.Context, request *qcmeshv1.GetTopologyRequest) (*topologyReply, error) { //nolint:revive // It has the form of a method expression.
	var leaf *x509.Certificate
	response, err := verifier.GetTopology(credentials.WithServerCertificate(ctx, &leaf), request)
	if err != nil {
		return nil, err
	}
	if leaf == nil { // The transport has not named the server, so its revocations are permanent.
		return &topologyReply{response, directory.Origin{Node: directory.UnnamedReporter}}, nil
	}
	server, identityErr := credentials.FromCertificate(leaf)
	node, nodeErr := topology.ParseNodeID(server.Name)
	return &topologyReply{response, directory.Origin{Node: node, KeyGeneration: server.KeyGeneration}}, cmp.Or(identityErr, nodeErr)
}

// joinTopology updates the directory that reads and verdicts share.
func (r *reader) joinTopology(origin directory.Origin, response *qcmeshv1.GetTopologyResponse) {
	nodes := make([]clientwire.Node, len(response.Nodes))
	for index, node := range response.Nodes {
		nodes[index] = clientwire.Node{
			ID: getNodeID(response, index), Endpoint: node.Endpoint, MinKeyGeneration: topology.KeyGeneration(node.MinKeyGeneration), Site: topology.HashSiteName(node.Site),
		}
		if slices.Contains(response.RetiredGroups, node.Group) {
			nodes[index].Endpoint = "" // the response has an endpoint of group 0 in its stead
		}
	}
	r.http.Directory.SetReportedNodes(origin, response.AddressBookVersion, nodes)
	if response.AddressBookVersion >= r.topology.Load().GetAddressBookVersion() {
		r.topology.Store(response)
	}
}

// getNodeID returns the ID of the node at index of response.Nodes, which are in the order of groups and slots.
func getNodeID(response *qcmeshv1.GetTopologyResponse, index int) topology.NodeID {
	if layout := topology.GrownLayout; response.GrowthStep >= uint32(topology.GrowthCounted) {
		return layout.Owner(topology.GroupID(index/layout.Replicas), index%layout.Replicas)
	}
	return topology.NodeID(index)
}

func (r *reader) listGroups() [][]string { return slices.Collect(maps.Values(r.getOwnersByGroup())) }

// getOwnersByGroup returns the owners' endpoints of each group. The Go client may have newer ones than
// the last refresh, because each verdict shows the version of the address book.
func (r *reader) getOwnersByGroup() map[uint32][]string {
	known := r.topology.Load()
	newer, groups := r.http.Directory.GetEndpoints(known.GetAddressBookVersion()), make(map[uint32][]string)
	for index, node := range known.GetNodes() {
		if !slices.Contains(known.RetiredGroups, node.Group) {
			groups[node.Group] = append(groups[node.Group], cmp.Or(newer[getNodeID(known, index)], node.Endpoint))
		}
	}
	return groups
}

// listEndpoints returns the preferred endpoint, and then the others in random order, which
// spreads the reads of many gateways.
func (r *reader) listEndpoints() []string {
	endpoints := slices.Concat(append(r.listGroups(), r.http.Directory.ListSeeds())...)
	slices.Sort(endpoints)
	preferred := r.preferred.Load()
	return shuffleBehind(slices.Compact(endpoints), func(endpoint string) bool { return preferred != nil && endpoint == *preferred })
}

// shuffleBehind shuffles values in place, and starts them with one that isFirst if there is one.
func shuffleBehind[T any](values []T, isFirst func(T) bool) []T {
	rand.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	if index := slices.IndexFunc(values, isFirst); index > 0 {
		values[0], values[index] = values[index], values[0]
	}
	return values
}
