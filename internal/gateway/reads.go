package gateway

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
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
	hedgeDelay = 250 * time.Millisecond
)

var readPolicy = hedge.Policy{Delay: hedgeDelay, IsPermanent: func(err error) bool { return findRejection(err) != nil }}

type verifierClient = qcmeshv1connect.VerifierServiceClient

// reader passes each read to any verifier that answers.
type reader struct {
	mesh *client.Client
	// preferred is the endpoint that answered last, whose connection is open.
	preferred atomic.Pointer[string]
	// readyOwners are the endpoints of the group that last had a ready majority.
	readyOwners atomic.Pointer[[]string]
}

// listEndpoints returns the preferred endpoint, and then the others in random order, which
// spreads the reads of many gateways.
func (r *reader) listEndpoints() []string {
	endpoints := r.mesh.ListEndpoints()
	rand.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	if preferred := r.preferred.Load(); preferred != nil {
		if index := slices.Index(endpoints, *preferred); index > 0 {
			endpoints[0], endpoints[index] = endpoints[index], endpoints[0]
		}
	}
	return endpoints
}

// callAny tries each verifier at most once, and returns the first response or the
// first rejection of the request itself.
func callAny[Request, Response any](ctx context.Context, r *reader, call func(verifierClient, context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, endpoint, err := hedge.CallAny(ctx, readPolicy, r.listEndpoints(), func(ctx context.Context, endpoint string) (*Response, error) {
		return call(r.mesh.Service(endpoint), ctx, request)
	})
	if err != nil {
		return nil, convertReadError(err)
	}
	r.preferred.Store(&endpoint)
	return response, nil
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

func (r *reader) GetTopology(ctx context.Context, request *qcmeshv1.GetTopologyRequest) (*qcmeshv1.GetTopologyResponse, error) {
	return callAny(ctx, r, verifierClient.GetTopology, request)
}
