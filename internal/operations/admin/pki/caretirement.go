package pki

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/operations/admin/confirmation"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// fetchUntrustedCallers returns the identities that have a connection which trust would reject.
func (m *Manager) fetchUntrustedCallers(ctx context.Context, trust *credentials.Trust) ([]string, error) {
	request := new(qcmeshv1.ListUntrustedCallersRequest)
	for _, certificate := range trust.Certificates {
		request.CaCertificates = append(request.CaCertificates, certificate.Raw)
	}
	names := map[string]bool{}
	for _, result := range connection.CallEach(ctx, m.connection, m.connection.ListNodes(), connection.NodeClient.ListUntrustedCallers, request) {
		if result.Err != nil {
			return nil, fmt.Errorf("every node must list its callers, unless you pass --force: %s: %w", result.Node, result.Err)
		}
		for _, name := range result.Response.Names {
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

// describeCARetirement returns the effect of trusting only trust. A connection keeps the
// certificate of its handshake, so callers may include identities that can reconnect:
// localNames, and those whose recorded certificate is from the newest CA.
func (m *Manager) describeCARetirement(trust *credentials.Trust, callers, localNames []string) (effect confirmation.Effect, err error) {
	issued, err := m.mesh.ReadIssuedCertificates()
	if err != nil {
		return effect, err
	}
	revoked, err := m.journal.ListRevocations()
	if err != nil {
		return effect, err
	}
	var retired, reconnecting, disconnected, idle []string
	for _, certificate := range m.ListCAs() {
		if !trust.Contains(certificate) {
			retired = append(retired, certificate.Subject.CommonName)
		}
	}
	isRenewed := func(name string) bool {
		return slices.Contains(localNames, name) || issued[name] != nil && trust.CheckMember(issued[name], m.mesh.CA.MeshURI) == nil
	}
	for _, name := range callers {
		if isRenewed(name) {
			reconnecting = append(reconnecting, name)
		} else {
			disconnected = append(disconnected, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(issued)) {
		if !isRenewed(name) && !slices.Contains(callers, name) && !slices.Contains(revoked, name) {
			idle = append(idle, name)
		}
	}
	addSentence := func(format string, names []string) {
		if len(names) > 0 {
			effect.Summary = append(effect.Summary, fmt.Sprintf(format, names))
		}
	}
	addSentence("The retirement ends the trust in the CAs %q.", retired)
	addSentence("The identities %q must reconnect, and need their renewed cert.pem for that.", reconnecting)
	addSentence("The identities %q have no recorded certificate from the newest CA, and cannot connect without one.", idle)
	if len(disconnected) > 0 {
		effect.Summary = append(effect.Summary, "A running service first needs `qcmesh identity renew DIRECTORY` or `qcmesh identity install`.")
		effect.Damage = fmt.Sprintf("the retirement disconnects the running services %q, whose certificates are from an older CA", disconnected)
	}
	return effect, nil
}
