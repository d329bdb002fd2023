package node

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// currentLogKey holds the callerClaim of a request for which needsCurrentLog is true.
type currentLogKey struct{}

// callerClaim is a caller with the value of its authority.KeyHolderHeader.
type callerClaim struct {
	caller    credentials.Identity
	keyHolder string
}

// repairProcedures take a document that the authority has signed, or serve a rotation that has no key and no majority.
var repairProcedures = []string{
	qcmeshv1connect.AdminServiceApplyUpdateProcedure,
	qcmeshv1connect.AdminServiceInstallAddressBookProcedure,
	qcmeshv1connect.AdminServiceGetAddressBookProcedure,
	qcmeshv1connect.AdminServiceBeginRestoreProcedure,
	qcmeshv1connect.AdminServiceResumeProcedure,
	qcmeshv1connect.AdminServiceApproveLogProcedure,
}

// needsCurrentLog reports whether a request must not be answered from an old or empty registry
// log, which lacks revocations and placements. A status must be, except to another node's key.
func (s *server) needsCurrentLog(caller credentials.Identity, path string) bool {
	if path == qcmeshv1connect.VerifierServiceGetStatusProcedure {
		return caller.Role == credentials.RoleNode && caller.Name != s.config.ID.String()
	}
	return !slices.Contains(repairProcedures, path) && !strings.HasPrefix(path, "/grpc.")
}

// holdsAuthorityKey uses the chain of the address books, which an interrupted enrollment has not changed.
func (c callerClaim) holdsAuthorityKey(v *protocol.Verifier) bool {
	signed, err := base64.StdEncoding.DecodeString(c.keyHolder)
	if err != nil || c.caller.Role != credentials.RoleAdministrator {
		return false
	}
	book := v.Log.Members.GetUnadoptedRotation()
	if book == nil {
		book = v.Log.Members.GetSignedAddressBook().Signed
	}
	var holder authority.KeyHolder
	_, err = v.Genesis.Anchor.OpenCurrent(authority.GetChain(book), signed, &holder)
	return err == nil && holder.Name == c.caller.Name
}

// waitForCurrentLog calls done once the request of ctx may use the registry log. A serving node got the log of its peers
// during its recovery. Any other needs a majority read, except for the authority, because a restore has no majority to ask.
func waitForCurrentLog(ctx context.Context, v *protocol.Verifier, done func(error)) {
	if claim, isRequired := ctx.Value(currentLogKey{}).(callerClaim); !isRequired || v.Replica.IsServing() || claim.holdsAuthorityKey(v) {
		done(nil)
	} else {
		v.Log.Syncer.Sync(done)
	}
}

// confirmCaller gives a method that does not use the loop the checks of callLoop.
func (s *server) confirmCaller(ctx context.Context) error {
	_, err := callLoop(ctx, s, func(_ *protocol.Verifier, done func(struct{}, error)) { done(struct{}{}, nil) })
	return err
}

// requireCurrentLog runs confirmCaller before next.
func (s *server) requireCurrentLog(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := s.confirmCaller(r.Context()); err != nil {
			api.WriteError(w, r, connect.CodeOf(err), err)
			return
		}
		next(w, r)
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
	isRevoked := v.Registry.Identities.IsRevoked(caller.Name)
	if node, err := topology.ParseNodeID(caller.Name); err == nil {
		isRevoked = caller.KeyGeneration < v.Log.Members.GetKeys(node).MinGeneration
	}
	if isRevoked {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("identity %q is revoked", caller.Name))
	}
	return nil
}
