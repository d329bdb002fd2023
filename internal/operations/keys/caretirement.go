package keys

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// fetchUntrustedCallers returns the identities that have a connection which trust would reject.
func (a *Manager) fetchUntrustedCallers(ctx context.Context, trust *credentials.Trust) ([]string, error) {
	request := new(qcmeshv1.ListUntrustedCallersRequest)
	for _, certificate := range trust.Certificates {
		request.CaCertificates = append(request.CaCertificates, certificate.Raw)
	}
	var names []string
	for _, result := range meshclient.CallEach(ctx, &a.Observer, a.ListNodes(), meshclient.NodeClient.ListUntrustedCallers, request) {
		if result.Err != nil {
			return nil, fmt.Errorf("every node must list its callers, unless you pass --force: %s: %w", result.Node, result.Err)
		}
		names = append(names, result.Response.Names...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// confirmCARetirement names the identities that trust would reject. A connection keeps the
// certificate of its handshake, so callers may include identities that can reconnect:
// localNames, and those whose recorded certificate is from the newest CA.
func (a *Manager) confirmCARetirement(ctx context.Context, trust *credentials.Trust, callers, localNames []string, confirm membership.ConfirmFunc) error {
	issued, err := a.Mesh.GetIssuedIdentities().ReadCertificates()
	if err != nil {
		return err
	}
	revoked, err := a.Journal.ListRevocations()
	if err != nil {
		return err
	}
	isRenewed := func(name string) bool {
		return slices.Contains(localNames, name) || issued[name] != nil && trust.CheckMember(issued[name], a.Mesh.CA.MeshURI) == nil
	}
	idle := slices.DeleteFunc(slices.Sorted(maps.Keys(issued)), func(name string) bool {
		return isRenewed(name) || slices.Contains(callers, name) || slices.Contains(revoked, name)
	})
	if len(idle) > 0 {
		a.ReportProgress("warning: the identities %q have no recorded certificate from the newest CA, and cannot connect without one", idle)
	}
	if disconnected := slices.DeleteFunc(callers, isRenewed); len(disconnected) > 0 {
		return confirm(ctx, fmt.Sprintf("the retirement disconnects the running services %q, which first need `qcmesh identity renew DIRECTORY` or `qcmesh identity install`", disconnected))
	}
	return nil
}
