package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// limitRequests passes on every request of the API port within its identity's shares.
func (s *server) limitRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, maxBodyBytes := getCredential(r.Context()), clientwire.MaxRequestBytes
		if caller.Role == credentials.RoleAdministrator {
			maxBodyBytes = maxAdminRequestBytes
		}
		s.httpCallers.GetCaller(caller.Name).Serve(next, w, r, maxBodyBytes)
	})
}

// authorize passes on the requests of valid identities with one of roles, and the reads of auditors.
func (s *server) authorize(next http.Handler, roles ...credentials.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := getCredential(r.Context())
		if time.Now().After(caller.replaceAt) || caller.refusal != nil {
			w.Header().Set("Connection", "close") // over HTTP/2, net/http sends GOAWAY instead
		}
		if caller.refusal != nil {
			api.WriteError(w, r, connect.CodeUnavailable, fmt.Errorf("%w: %w", clientwire.ErrRefused, caller.refusal))
			return
		}
		err := s.checkCredential(caller)
		if err == nil {
			err = checkRole(caller.Identity, r, roles)
		}
		if err != nil {
			api.WriteError(w, r, connect.CodePermissionDenied, err)
			return
		}
		if s.needsCurrentLog(caller.Identity, r.URL.Path) {
			r = r.WithContext(context.WithValue(r.Context(), currentLogKey{}, callerClaim{caller.Identity, r.Header.Get(authority.KeyHolderHeader)}))
		}
		next.ServeHTTP(w, r)
	})
}

// callLoop is eventloop.Call with API error codes. It also waits if the client cancels,
// because the work goes on, and must count toward the client's shares until it ends.
func callLoop[T any](ctx context.Context, s *server, start func(v *protocol.Verifier, done func(T, error))) (T, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	value, err := eventloop.Call(ctx, s.loop, func(v *protocol.Verifier, done func(T, error)) {
		waitForCurrentLog(ctx, v, func(err error) {
			if err = cmp.Or(recheckCaller(ctx, v), err); err != nil {
				done(*new(T), err)
				return
			}
			start(v, func(value T, err error) { done(value, cmp.Or(recheckCaller(ctx, v), err)) })
		})
	})
	switch {
	case err == nil:
		return value, nil
	case errors.Is(err, host.ErrUnavailable) || ctx.Err() != nil:
		return value, connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, coordinator.ErrUnknownCommittee):
		return value, connect.NewError(connect.CodeNotFound, err)
	}
	if _, hasCode := errors.AsType[*connect.Error](err); hasCode {
		return value, err
	}
	s.loop.Logger.Error("a call failed unexpectedly", "error", err)
	return value, connect.NewError(connect.CodeInternal, err)
}

// markRejection classifies the result of a method whose errors either wrap
// host.ErrUnavailable or mean that its argument is invalid.
func markRejection(err error) error {
	if err == nil || errors.Is(err, host.ErrUnavailable) {
		return err
	}
	return newArgumentError(err)
}

func newArgumentError(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }
