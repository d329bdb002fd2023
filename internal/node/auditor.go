package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// auditorProcedures are all that an auditor may call, apart from gRPC's health and reflection services.
var auditorProcedures = []string{
	qcmeshv1connect.VerifierServiceListEvidenceProcedure,
	qcmeshv1connect.VerifierServiceWatchEvidenceProcedure,
	qcmeshv1connect.VerifierServiceGetRecordProcedure,
	qcmeshv1connect.VerifierServiceGetTopologyProcedure,
	qcmeshv1connect.VerifierServiceExportRegistryProcedure,
	qcmeshv1connect.VerifierServiceGetStatusProcedure,
	qcmeshv1connect.AdminServiceGetAddressBookProcedure,
	qcmeshv1connect.AdminServiceReadRegistryLogProcedure,
	qcmeshv1connect.AdminServiceReadRegistrySnapshotProcedure,
	qcmeshv1connect.AdminServiceScanMarksProcedure,
}

// checkRole returns nil if caller has one of roles, or is an auditor whose request only reads.
func checkRole(caller credentials.Identity, r *http.Request, roles []credentials.Role) error {
	switch {
	case slices.Contains(roles, caller.Role):
		return nil
	case caller.Role != credentials.RoleAuditor:
		return fmt.Errorf("identity %q has role %v, expected one of %v", caller.Name, caller.Role, roles)
	case slices.Contains(auditorProcedures, r.URL.Path) || strings.HasPrefix(r.URL.Path, "/grpc."):
		return nil
	}
	return newReadOnlyError(caller)
}

// checkSubmitter returns nil if the caller of a framed protocol may submit certificates.
func (s *server) checkSubmitter(caller credentials.Identity) error {
	if caller.Role == credentials.RoleAuditor {
		return newReadOnlyError(caller)
	}
	return s.loop.CheckCaller(caller)
}

func newReadOnlyError(caller credentials.Identity) error {
	return fmt.Errorf("identity %q has the read-only role %v", caller.Name, caller.Role)
}

// mayAudit reports whether caller may see which other client asked, and when.
func mayAudit(caller credentials.Identity) bool {
	return caller.Role == credentials.RoleAdministrator || caller.Role == credentials.RoleAuditor
}
