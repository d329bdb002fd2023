package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/rpc/hedge"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	readTimeout = 5 * time.Second
	// hedgeDelay is how long a read waits before it also asks the next verifier.
	hedgeDelay              = 250 * time.Millisecond
	endpointRefreshInterval = time.Minute
)

type verifierClient = qcmeshv1connect.VerifierServiceClient

// reader passes each read to any verifier that answers.
type reader struct {
	mesh  *client.Client
	seeds []string

	mutex sync.Mutex
	// endpoints starts with the verifier that answered last. It is replaced, never modified.
	endpoints []string
}

func newReader(mesh *client.Client, seeds []string) *reader {
	r := &reader{mesh: mesh, seeds: seeds}
	r.setEndpoints(nil)
	return r
}

// refreshEndpoints follows the address book until ctx ends, so that reads survive
// the replacement of all configured verifiers.
func (r *reader) refreshEndpoints(ctx context.Context) {
	for ctx.Err() == nil {
		delay := readTimeout
		if response, err := r.GetTopology(ctx, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxInt32}); err == nil {
			r.setEndpoints(response.Nodes)
			delay = endpointRefreshInterval
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// setEndpoints selects the seeds and nodes in random order, which spreads the reads
// of many gateways. The first endpoint stays first, to keep its connection in use.
func (r *reader) setEndpoints(nodes []*qcmeshv1.Node) {
	endpoints := slices.Clone(r.seeds)
	for _, node := range nodes {
		endpoints = append(endpoints, node.Endpoint)
	}
	slices.Sort(endpoints)
	endpoints = slices.Compact(endpoints)
	rand.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.endpoints) > 0 {
		endpoints = rotateTo(endpoints, r.endpoints[0])
	}
	r.endpoints = endpoints
}

func (r *reader) getEndpoints() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.endpoints
}

func (r *reader) preferEndpoint(endpoint string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endpoints = rotateTo(r.endpoints, endpoint)
}

// rotateTo returns endpoints in a rotation that starts with first, if first is one of them.
func rotateTo(endpoints []string, first string) []string {
	if index := slices.Index(endpoints, first); index > 0 {
		return slices.Concat(endpoints[index:], endpoints[:index])
	}
	return endpoints
}

// callAny tries each verifier at most once, and returns the first response or the
// first rejection of the request itself.
func callAny[Request, Response any](ctx context.Context, r *reader, call func(verifierClient, context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	policy := hedge.Policy{Delay: hedgeDelay, IsPermanent: func(err error) bool { return findRejection(err) != nil }}
	response, endpoint, err := hedge.CallAny(ctx, policy, r.getEndpoints(), func(ctx context.Context, endpoint string) (*Response, error) {
		return call(r.mesh.Service(endpoint), ctx, request)
	})
	if err != nil {
		return nil, cmp.Or(findRejection(err), connect.NewError(connect.CodeUnavailable, err))
	}
	r.preferEndpoint(endpoint)
	return response, nil
}

// findRejection returns err for the gateway's caller if every verifier would return it.
func findRejection(err error) *connect.Error {
	codes := []connect.Code{connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodePermissionDenied, connect.CodeResourceExhausted}
	if received, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(err) && slices.Contains(codes, received.Code()) {
		return connect.NewError(received.Code(), errors.New(received.Message()))
	}
	return nil
}

func (r *reader) ListEvidence(ctx context.Context, request *qcmeshv1.ListEvidenceRequest) (*qcmeshv1.ListEvidenceResponse, error) {
	return callAny(ctx, r, verifierClient.ListEvidence, request)
}

func (r *reader) GetRecord(ctx context.Context, request *qcmeshv1.GetRecordRequest) (*qcmeshv1.GetRecordResponse, error) {
	return callAny(ctx, r, verifierClient.GetRecord, request)
}

func (r *reader) GetTopology(ctx context.Context, request *qcmeshv1.GetTopologyRequest) (*qcmeshv1.GetTopologyResponse, error) {
	return callAny(ctx, r, verifierClient.GetTopology, request)
}

// GetStatus describes a ready verifier if there is one. The gateway's health follows it.
func (r *reader) GetStatus(ctx context.Context, request *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error) {
	var notReady atomic.Pointer[qcmeshv1.GetStatusResponse]
	getReadyStatus := func(verifier verifierClient, ctx context.Context, request *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error) {
		status, err := verifier.GetStatus(ctx, request)
		if err == nil && !status.Ready {
			notReady.Store(status)
			return nil, errors.New("the verifier is not ready")
		}
		return status, err
	}
	status, err := callAny(ctx, r, getReadyStatus, request)
	if fallback := notReady.Load(); err != nil && fallback != nil {
		return fallback, nil
	}
	return status, err
}
