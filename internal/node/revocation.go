package node

import (
	"context"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// currentLogKey marks the context of a request for which needsCurrentLog is true.
type currentLogKey struct{}

// needsCurrentLog reports whether a request must not be answered from an old or empty registry
// log, which lacks revocations and placements. A status must be, and so must the administrator's
// methods, because a restore has no majority to ask.
func needsCurrentLog(caller credentials.Identity, path string) bool {
	if strings.HasPrefix(path, "/"+qcmeshv1connect.AdminServiceName) {
		return caller.Role != credentials.RoleAdministrator
	}
	return path != qcmeshv1connect.VerifierServiceGetStatusProcedure && !strings.HasPrefix(path, "/grpc.")
}

// waitForCurrentLog calls done once the request of ctx may use the registry log. A serving node got
// the log of its peers during its recovery. Any other needs a majority read.
func waitForCurrentLog(ctx context.Context, v *protocol.Verifier, done func(error)) {
	if ctx.Value(currentLogKey{}) == nil || v.Replica.IsServing() {
		done(nil)
	} else {
		v.Log.Sync(done)
	}
}

// recheckCaller returns an error if the caller of ctx, if it has one, is revoked now. The
// revocation may have arrived while its request waited for other nodes.
func recheckCaller(ctx context.Context, v *protocol.Verifier) error {
	conn, hasCaller := api.GetConn(ctx).(*httpConnection)
	if !hasCaller {
		return nil
	}
	caller := conn.credential.Identity
	isRevoked := v.Registry.IsIdentityRevoked(caller.Name)
	if node, err := topology.ParseNodeID(caller.Name); err == nil {
		isRevoked = caller.KeyGeneration < v.Log.GetKeys(node).MinGeneration
	}
	if isRevoked {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("identity %q is revoked", caller.Name))
	}
	return nil
}
