package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// callTimeout exceeds every timeout of the state machines. It ends a call whose
// verifier was replaced after a storage failure.
const callTimeout = 15 * time.Second

type callerKey struct{}

// authorize passes on the requests of unrevoked identities with one of roles,
// up to each identity's limits.
func (s *server) authorize(next http.Handler, roles ...identity.Role) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, err := eventloop.GetPeerIdentity(r.TLS)
		if err == nil {
			err = s.loop.CheckRevocation(caller.Name)
		}
		if err == nil && !slices.Contains(roles, caller.Role) {
			err = fmt.Errorf("identity %q has role %v, expected one of %v", caller.Name, caller.Role, roles)
		}
		if err != nil {
			_ = errorWriter.Write(w, r, connect.NewError(connect.CodePermissionDenied, err))
			return
		}
		limits := s.httpCallers.getCaller(caller.Name)
		r = r.WithContext(context.WithValue(r.Context(), callerKey{}, limits))
		open, isStream := &limits.calls, r.URL.Path == qcmeshv1connect.VerifierServiceVerifyStreamProcedure
		if isStream {
			open = &limits.streams
		}
		if err := open.acquire(); err != nil {
			_ = errorWriter.Write(w, r, connect.NewError(connect.CodeUnavailable, fmt.Errorf("identity %q: %w", caller.Name, err)))
			return
		}
		defer open.release()
		if isStream && r.ProtoMajor == 2 { // Connect rejects a stream over HTTP/1.1
			w, r = prepareStream(w, r)
		}
		if r.URL.Path == qcmeshv1connect.VerifierServiceVerifyProcedure {
			slot := limits.acquireSlot()
			defer slot.release()
			r = r.WithContext(context.WithValue(r.Context(), slotKey{}, slot))
		}
		next.ServeHTTP(w, r)
	})
}

func getCaller(ctx context.Context) *httpCaller { return ctx.Value(callerKey{}).(*httpCaller) }

// strictJSON is protobuf JSON under the content subtype that it holds. Unlike
// Connect's default it rejects unknown fields, since a misspelled "round" would
// otherwise mean round 0, and it writes zero values such as a weight of 0.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (strictJSON) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), message.(proto.Message))
}

// callLoop is eventloop.Call with API error codes.
func callLoop[T any](ctx context.Context, s *server, start func(v *protocol.Verifier, done func(T, error))) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	value, err := eventloop.Call(ctx, s.loop, start)
	switch {
	case err == nil:
		return value, nil
	case errors.Is(err, host.ErrUnavailable) || ctx.Err() != nil:
		return value, connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, coordinator.ErrUnknownCommittee):
		return value, connect.NewError(connect.CodeNotFound, err)
	}
	return value, newArgumentError(err)
}

func newArgumentError(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }
