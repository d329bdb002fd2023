package loadgen

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	// controlTimeout bounds one call to one verifier, which may be paused.
	controlTimeout      = 3 * time.Second
	registrationTimeout = 10 * time.Minute
	pollInterval        = 200 * time.Millisecond
	// connectMargin covers the wait for the last dials, and startMargin.
	connectMargin = 4 * time.Second
	// At most maxConnectingClients open connections at once, and connectingClientsPerThread for each thread.
	maxConnectingClients, connectingClientsPerThread = 8, 2
)

// Prepare signs a workload, registers it on the running mesh of meshDirectory,
// and connects its clients. Shard 0 registers; the others wait for it.
func Prepare(ctx context.Context, meshDirectory string, config Config, progress io.Writer) (*Run, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	administrator, err := admin.Open(meshDirectory)
	if err != nil {
		return nil, err
	}
	clientConfig, err := client.LoadConfig(meshdirectory.GetClientDirectory(meshDirectory))
	if err != nil {
		return nil, err
	}
	clientConfig.Coordinated, clientConfig.DisablePrecheck = config.Coordinated, config.DisablePrecheck
	run := &Run{progress: progress, administrator: administrator, endpoints: clientConfig.Endpoints}
	fmt.Fprintf(progress, "Signing %d certificates\n", config.countPerShard(config.Rate, config.WarmUp+config.Duration))
	run.Workload, err = newWorkloadWithSecret(administrator.GetMeshName(), administrator.Mesh.DeriveSecret("load signers"), config)
	if err != nil {
		return nil, err
	}
	run.control, err = client.New(clientConfig)
	if err != nil {
		return nil, err
	}
	err = run.registerPopulation(ctx)
	if err == nil {
		err = run.connectClients(ctx, administrator.Mesh.CA)
	}
	if err != nil {
		run.Close()
		return nil, err
	}
	return run, nil
}

func (r *Run) registerPopulation(ctx context.Context) error {
	if !r.config.StartAt.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, r.config.StartAt)
		defer cancel()
	}
	if r.config.ShardIndex == 0 {
		fmt.Fprintf(r.progress, "Registering %d committees and %d lineage IDs\n", len(r.listInitialCommittees()), len(r.History.Lineage))
		if err := r.registerEpochs(ctx); err != nil {
			return fmt.Errorf("register the committees before the start: %w", err)
		}
	}
	// Aging takes any time, and each of its steps has a timeout of its own.
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	if err := r.waitForPlacements(ctx, r.listInitialCommittees()); err != nil {
		return err
	}
	r.waitForRegistryGossip(ctx)
	return nil
}

// waitForPlacements appends the placements of committees to r.stripes.
func (r *Run) waitForPlacements(ctx context.Context, committees []history.Committee) error {
	for {
		err := r.tryEndpoints(ctx, func(ctx context.Context, endpoint string) error { return r.fetchTopology(ctx, endpoint, committees) })
		if err == nil {
			return nil
		}
		if SleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			return fmt.Errorf("wait for the committees of shard 0, which must have the same flags: %w", err)
		}
	}
}

// fetchTopology fails unless the verifier knows the placements of committees.
func (r *Run) fetchTopology(ctx context.Context, endpoint string, committees []history.Committee) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	placements := make(map[meshclient.EpochName]topology.Stripes)
	// The first call skips an old mesh's history. A later one reads what was registered since.
	request := &qcmeshv1.GetTopologyRequest{PlacementOffset: r.epochCount, CurrentOnly: r.stripes == nil}
	var response *qcmeshv1.GetTopologyResponse
	for ; response == nil || response.NextPlacementOffset < response.EpochCount; request.PlacementOffset = response.NextPlacementOffset {
		var err error
		response, err = r.control.Service(endpoint).GetTopology(ctx, request)
		if err != nil {
			return err
		}
		for _, placement := range response.Placements {
			name := meshclient.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}
			for _, group := range placement.Groups {
				placements[name] = append(placements[name], topology.GroupID(group))
			}
		}
	}
	stripes := make([]topology.Stripes, len(committees))
	for index, committee := range committees {
		stripes[index] = placements[meshclient.EpochName{Committee: committee.Name, Epoch: committee.Epoch}]
		if stripes[index] == nil {
			return fmt.Errorf("%s does not know committee %q epoch %d", endpoint, committee.Name, committee.Epoch)
		}
	}
	r.stripes, r.epochCount = append(r.stripes, stripes...), response.EpochCount
	book := topology.AddressBook{Growth: topology.GrowthStep(response.GrowthStep)}
	layout := book.GetLayout(int(response.Replicas))
	r.History.Replicas, r.History.HasAddedOwner = layout.Replicas, layout.HasAddedOwner
	r.History.GroupCount = len(response.Nodes)/layout.Replicas - len(response.RetiredGroups)
	return nil
}

func (r *Run) connectClients(ctx context.Context, authority *ca.CA) error {
	for index := range max(1, r.config.computeShare(r.config.ClientCount)) {
		name := fmt.Sprintf("load-%s-%d-%d", r.History.RunID, r.config.ShardIndex, index)
		tlsCredentials, err := authority.NewCredentials(credentials.Identity{Role: credentials.RoleClient, Name: name})
		if err != nil {
			return err
		}
		r.clients = append(r.clients, r.control.WithIdentity(tlsCredentials.ClientConfig()))
	}
	fmt.Fprintf(r.progress, "Connecting %d clients to %d groups\n", len(r.clients), r.History.GroupCount)
	var connectors errgroup.Group
	connectors.SetLimit(min(connectingClientsPerThread*runtime.GOMAXPROCS(0), maxConnectingClients))
	dials := make([]router.Dials, len(r.clients))
	for index, c := range r.clients {
		connectors.Go(func() (err error) {
			dials[index], err = r.startConnecting(ctx, c)
			return err
		})
	}
	if err := connectors.Wait(); err != nil {
		fmt.Fprintf(r.progress, "Warning: not every connection is open: %v\n", err)
	}
	// All clients wait together for the verifiers that are slow or down.
	return slices.Concat(dials...).Wait(ctx)
}

// startConnecting retries, because the handshakes of other shards can make a lookup time out. It
// never delays a fixed start: the warm-up opens the remaining connections.
func (r *Run) startConnecting(ctx context.Context, c *client.Client) (router.Dials, error) {
	timeout := r.config.Timeout
	if start := r.config.StartAt; !start.IsZero() {
		timeout = min(timeout, time.Until(start)-r.config.WarmUp-connectMargin)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		dials, err := router.GetClientInternals(c).Router.StartConnecting(ctx)
		if err == nil || SleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			return dials, err
		}
	}
}
