package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/hedge"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

type verifierStatus = qcmeshv1.GetStatusResponse

// GetStatus describes a verifier, but is ready only if the gateway reaches a ready majority of some
// group, and has the file descriptors for the whole mesh. The gateway's health follows it. Requiring every group
// would let one failed group take all gateways out of service.
func (r *reader) GetStatus(ctx context.Context, request *qcmeshv1.GetStatusRequest) (*verifierStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := r.requireTopology(ctx); err != nil {
		status, _, statusErr := callEndpoints(ctx, r, r.listEndpoints(), verifierClient.GetStatus, request)
		if statusErr != nil {
			return nil, convertReadError(statusErr)
		}
		return markNotReady(status, "the topology: "+err.Error()), nil
	}
	ready := r.readyOwners.Load()
	groups := shuffleBehind(r.listGroups(), func(owners []string) bool { return ready != nil && slices.Equal(owners, *ready) })
	var lastAnswer atomic.Pointer[verifierStatus]
	status, owners, err := hedge.CallAny(ctx, readPolicy, groups, func(ctx context.Context, owners []string) (*verifierStatus, error) {
		return r.findReadyMajority(ctx, owners, &lastAnswer)
	})
	if err == nil {
		r.readyOwners.Store(&owners)
		if err := r.checkDescriptorLimit(); err != nil {
			return markNotReady(status, "a restart: "+err.Error()), nil
		}
		return status, nil
	}
	if answer := lastAnswer.Load(); answer != nil && findRejection(err) == nil {
		return markNotReady(answer, "a group with a ready majority: "+err.Error()), nil
	}
	return nil, convertReadError(err)
}

func markNotReady(answer *verifierStatus, waitingFor string) *verifierStatus {
	status := proto.CloneOf(answer)
	if status.Ready {
		status.WaitingFor = waitingFor
	}
	status.Ready = false
	return status
}

// findReadyMajority returns the status of one of owners once a majority of them is ready. It stores
// each status in lastAnswer.
func (r *reader) findReadyMajority(ctx context.Context, owners []string, lastAnswer *atomic.Pointer[verifierStatus]) (*verifierStatus, error) {
	type reply struct {
		status *verifierStatus
		err    error
	}
	replies := make(chan reply, len(owners))
	for _, endpoint := range owners {
		go func() {
			status, err := r.probeStatus(ctx, endpoint)
			replies <- reply{status, err}
		}()
	}
	majority, readyCount := topology.Layout{Replicas: len(owners)}.Majority(), 0
	failure := errors.New("an owner is not ready")
	for range owners {
		received := <-replies
		if received.err != nil {
			failure = received.err
			continue
		}
		lastAnswer.Store(received.status)
		if received.status.Ready {
			if readyCount++; readyCount == majority {
				return received.status, nil
			}
		}
	}
	return nil, fmt.Errorf("%d of %d owners are ready, expected %d: %w", readyCount, len(owners), majority, failure)
}

// probeStatus joins the running GetStatus call to endpoint, or starts one. That call outlives ctx:
// a dial continues after its call is canceled, so each new call to a stalled owner would add a
// connection. The caller must not modify the result.
func (r *reader) probeStatus(ctx context.Context, endpoint string) (*verifierStatus, error) {
	results := r.statusProbes.DoChan(endpoint, func() (any, error) {
		probeCtx, cancel := context.WithTimeout(context.Background(), readTimeout)
		defer cancel()
		return r.getService(endpoint).GetStatus(probeCtx, new(qcmeshv1.GetStatusRequest))
	})
	select {
	case result := <-results:
		return result.Val.(*verifierStatus), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
