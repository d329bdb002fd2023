package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/wilhaven/qcmesh/internal/rpc/hedge"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	readTimeout = 5 * time.Second
	// hedgeDelay is how long a read waits before it also asks the next verifier.
	hedgeDelay = 250 * time.Millisecond
)

var readPolicy = hedge.Policy{Delay: hedgeDelay, IsPermanent: func(err error) bool { return findRejection(err) != nil }}

type verifierClient = qcmeshv1connect.VerifierServiceClient

// reader passes each read to any verifier that answers.
type reader struct {
	http            *router.CheckedHTTPClient
	descriptorLimit descriptorLimit

	refreshes    singleflight.Group
	statusProbes singleflight.Group
	// lastRefresh is nil until a refresh has succeeded.
	lastRefresh atomic.Pointer[refreshResult]
	// topology has the newest address book that a refresh got.
	topology atomic.Pointer[qcmeshv1.GetTopologyResponse]
	// preferred is the endpoint that answered last, whose connection is open.
	preferred atomic.Pointer[string]
	// readyOwners are the endpoints of the group that last had a ready majority.
	readyOwners atomic.Pointer[[]string]
}

func (r *reader) getService(endpoint string) verifierClient {
	return qcmeshv1connect.NewVerifierServiceClient(r.http, "https://"+endpoint, connect.WithGRPC())
}

type readMethod[Request, Response any] = func(verifierClient, context.Context, *Request) (*Response, error)

// callAny tries each verifier at most once, and returns the first response or the
// first rejection of the request itself.
func callAny[Request, Response any](ctx context.Context, r *reader, call readMethod[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := r.requireTopology(ctx); err != nil {
		return nil, convertReadError(err)
	}
	response, endpoint, err := callEndpoints(ctx, r, r.listEndpoints(), call, request)
	if err != nil {
		return nil, convertReadError(err)
	}
	r.preferred.Store(&endpoint)
	return response, nil
}

func callEndpoints[Request, Response any](ctx context.Context, r *reader, endpoints []string, call readMethod[Request, Response], request *Request) (*Response, string, error) {
	return hedge.CallAny(ctx, readPolicy, endpoints, func(ctx context.Context, endpoint string) (*Response, error) {
		return call(r.getService(endpoint), ctx, request)
	})
}

func convertReadError(err error) error {
	return cmp.Or(findRejection(err), connect.NewError(connect.CodeUnavailable, err))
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

func (r *reader) ExportRegistry(ctx context.Context, request *qcmeshv1.ExportRegistryRequest) (*qcmeshv1.ExportRegistryResponse, error) {
	return callAny(ctx, r, verifierClient.ExportRegistry, request)
}

// GetTopology asks the most current of several verifiers. It is no majority read, so one that is cut off answers too.
func (r *reader) GetTopology(ctx context.Context, request *qcmeshv1.GetTopologyRequest) (*qcmeshv1.GetTopologyResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := r.requireRecentTopology(ctx); err != nil {
		return nil, convertReadError(err)
	}
	newest := r.lastRefresh.Load().newestSource
	endpoints := shuffleBehind(r.listEndpoints(), func(endpoint string) bool { return endpoint == newest })
	response, _, err := callEndpoints(ctx, r, endpoints, verifierClient.GetTopology, request)
	if err != nil {
		return nil, convertReadError(err)
	}
	return response, nil
}
