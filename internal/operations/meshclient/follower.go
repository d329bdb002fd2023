package meshclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	reconnectInterval = 3 * time.Second
	// pollTimeout bounds the time that a poll spends on outdated addresses or dead connections.
	pollTimeout = 15 * time.Second
	// preferredEndpointCount is how many of a directory's endpoints a follower asks, unless none answers.
	preferredEndpointCount = 10
)

// follower keeps a long-running command connected to the registry group while
// certificates, addresses and revocations change.
type follower struct {
	options       Options
	meshDirectory string
	revocations   credentials.NodeRevocations
	tlsConfig     *tls.Config
	// directoryEndpoints come from the files, and learnedEndpoints from earlier responses.
	directoryEndpoints, learnedEndpoints []string
}

// loadFiles reads the admin directory or, without one, the client directory.
func (f *follower) loadFiles() error {
	if !meshdirectory.HasAdminDirectory(f.meshDirectory) {
		config, err := client.LoadConfig(meshdirectory.GetClientDirectory(f.meshDirectory))
		if err == nil && len(config.Endpoints) == 0 {
			err = errors.New("config.json has no endpoints")
		}
		if err != nil {
			return fmt.Errorf("load the mesh in directory %s: %w", f.meshDirectory, err)
		}
		f.tlsConfig, f.directoryEndpoints = config.TLS, config.Endpoints
		for name, minGeneration := range router.FindAttachedRevocations(config.TLS).LoadMinGenerations() {
			f.revocations.RevokeBelow(name, minGeneration)
		}
		return nil
	}
	mesh, err := meshdirectory.LoadMesh(f.meshDirectory)
	if err != nil {
		return err
	}
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(f.meshDirectory))
	if err != nil {
		return err
	}
	f.tlsConfig, f.directoryEndpoints = tlsCredentials.ClientConfig(), nil
	for node, address := range mesh.AddressBook.All() {
		f.revocations.RevokeBelow(node.String(), address.Keys.MinGeneration)
		if !address.IsRetired() {
			f.directoryEndpoints = append(f.directoryEndpoints, address.API)
		}
	}
	return nil
}

// newObserver returns an observer, without connections, whose nodes are at endpoints.
func (f *follower) newObserver(endpoints []string) *Observer {
	observer := &Observer{Options: f.options, Addresses: buildEndpointBook(endpoints...), HTTP: newHTTPClient(f.revocations.RestrictConfig(f.tlsConfig))}
	observer.closeConnections = limitConnections(observer.HTTP)
	return observer
}

// fetchNewestTopology asks endpoints and the learned ones, and records all their revocations.
func (f *follower) fetchNewestTopology(ctx context.Context, endpoints []string) (newest *qcmeshv1.GetTopologyResponse, hasNewRevocation bool, err error) {
	endpoints = slices.Compact(slices.Sorted(slices.Values(slices.Concat(endpoints, f.learnedEndpoints))))
	observer := f.newObserver(endpoints)
	defer observer.Close()
	for _, result := range CallEach(ctx, observer, observer.ListNodes(), NodeClient.GetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxUint32}) {
		if result.Err != nil {
			if !IsPermanent(err) {
				err = fmt.Errorf("%s: %w", endpoints[result.Node], result.Err)
			}
			continue
		}
		for _, node := range result.Response.Nodes {
			hasNewRevocation = f.revocations.RevokeBelow(node.Id, topology.KeyGeneration(node.MinKeyGeneration)) || hasNewRevocation
		}
		if result.Response.AddressBookVersion >= newest.GetAddressBookVersion() {
			newest = result.Response
		}
	}
	if newest == nil {
		return nil, false, fmt.Errorf("read the topology: %w", err)
	}
	return newest, hasNewRevocation, nil
}

// connectRegistryGroup returns an observer whose nodes are the registry group's owners.
func (f *follower) connectRegistryGroup(ctx context.Context) (*Observer, error) {
	endpoints := f.directoryEndpoints[:min(len(f.directoryEndpoints), preferredEndpointCount)]
	newest, hasNewRevocation, err := f.fetchNewestTopology(ctx, endpoints)
	if err != nil && len(endpoints) < len(f.directoryEndpoints) {
		endpoints = f.directoryEndpoints
		newest, hasNewRevocation, err = f.fetchNewestTopology(ctx, endpoints)
	}
	if hasNewRevocation { // The response may be that of the revoked node.
		newest, _, err = f.fetchNewestTopology(ctx, endpoints)
	}
	if err != nil {
		return nil, err
	}
	var owners []string
	for _, node := range newest.Nodes {
		if topology.GroupID(node.Group) != topology.RegistryGroup {
			continue
		}
		owners = append(owners, node.Endpoint)
		if !slices.Contains(f.learnedEndpoints, node.Endpoint) {
			f.learnedEndpoints = append(f.learnedEndpoints, node.Endpoint)
		}
	}
	return f.newObserver(owners), nil
}

// replaceObserver makes observer the only element of observers, which has capacity 1 and one sender.
func replaceObserver(observers chan *Observer, observer *Observer) {
	select {
	case <-observers: // An unused observer has no connections.
	default:
	}
	observers <- observer
}

// sendObservers sends an observer with the current files and addresses after each reconnectInterval.
// It returns when ctx ends, the mesh rejects the identity, or contactMonitor gives up. The caller has called loadFiles.
func (f *follower) sendObservers(ctx context.Context, observers chan *Observer) error {
	var contact contactMonitor
	go contact.watchPauses(ctx)
	for {
		startedAt := time.Now()
		observer, err := f.connectRegistryGroup(ctx)
		if lost := contact.recordAttempt(startedAt, time.Now(), err); lost != nil && ctx.Err() == nil {
			return lost
		}
		switch {
		case IsPermanent(err):
			return err
		case err == nil:
			replaceObserver(observers, observer)
		case ctx.Err() == nil:
			f.options.ReportProgress("Retrying: %v", err)
		}
		select {
		case <-time.After(reconnectInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := f.loadFiles(); err != nil {
			f.options.ReportProgress("warning: the earlier files stay in use: %v", err)
		}
	}
}

// pollFunc reads from an observer whose nodes are the registry group's owners. With hasMore, the next call follows at once.
type pollFunc func(context.Context, *Observer) (hasMore bool, err error)

// PollRegistryGroup calls poll once per interval. It outlasts any outage, and follows the mesh's addresses and
// the files of meshDirectory. It returns only when ctx ends, poll fails or sendObservers returns.
func PollRegistryGroup(ctx context.Context, meshDirectory string, options Options, interval time.Duration, poll pollFunc) error {
	options.Timeout = min(options.Timeout, pollTimeout)
	mesh := &follower{options: options, meshDirectory: meshDirectory}
	if err := mesh.loadFiles(); err != nil {
		return err
	}
	observers := make(chan *Observer, 1)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return mesh.sendObservers(ctx, observers) })
	tasks.Go(func() error { return pollLatestObserver(ctx, observers, interval, poll) })
	return tasks.Wait()
}

func pollLatestObserver(ctx context.Context, observers <-chan *Observer, interval time.Duration, poll pollFunc) error {
	var observer *Observer
	select {
	case observer = <-observers:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { observer.Close() }()
	for polls := time.Tick(interval); ; {
		select {
		case next := <-observers:
			observer.Close()
			observer = next
		default:
		}
		if hasMore, err := poll(ctx, observer); err != nil {
			return err
		} else if hasMore {
			continue
		}
		select {
		case <-polls:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
