// Package pki manages the TLS identities and the CAs of a mesh.
package pki

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin/confirmation"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
	"github.com/wilhaven/qcmesh/internal/operations/admin/membership"
	"github.com/wilhaven/qcmesh/internal/operations/admin/registryclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// Manager issues, renews and revokes TLS identities, and rotates the CA.
type Manager struct {
	connection *connection.Connection
	mesh       *meshdirectory.Mesh
	journal    *journal.Journal
	registry   *registryclient.Client
	topology   *membership.Manager
}

// New contacts no node.
func New(c *connection.Connection, mesh *meshdirectory.Mesh, updates *journal.Journal, client *registryclient.Client, groups *membership.Manager) *Manager {
	return &Manager{connection: c, mesh: mesh, journal: updates, registry: client, topology: groups}
}

// IssuedIdentity describes a certificate that the CA has just signed.
type IssuedIdentity struct {
	Name      string    `json:"name"`
	Directory string    `json:"directory"`
	NotAfter  time.Time `json:"notAfter,omitzero"`
	// RequestPath replaces NotAfter if an external CA has yet to sign the certificate.
	RequestPath string `json:"requestPath,omitempty"`
}

// IssueIdentity writes a client directory for name. It contacts no node.
func (m *Manager) IssueIdentity(name, directory string, validity time.Duration) (*IssuedIdentity, error) {
	if credentials.FromName(name).Role == credentials.RoleNode {
		return nil, fmt.Errorf("identity name %q is reserved for a node; use `qcmesh topology add` or `qcmesh topology replace`", name)
	}
	revoked, err := m.journal.ListRevocations()
	if err != nil {
		return nil, err
	}
	if slices.Contains(revoked, name) {
		return nil, fmt.Errorf("identity name %q is revoked permanently; choose another name", name)
	}
	mesh := *m.mesh
	mesh.CA = mesh.CA.WithValidity(validity)
	if err := mesh.IssueClient(directory, name); err != nil {
		return nil, err
	}
	if mesh.CA.IsExternal() {
		return &IssuedIdentity{Name: name, Directory: directory, RequestPath: filepath.Join(directory, credentials.RequestFile)}, nil
	}
	leaf, err := credentials.ReadLeaf(filepath.Join(directory, credentials.CertificateFile))
	if err != nil {
		return nil, err
	}
	return &IssuedIdentity{Name: name, Directory: directory, NotAfter: leaf.NotAfter}, mesh.RecordCertificate(leaf)
}

// RenewIdentities renews the certificates in directories or, if there are none,
// those of the mesh directory's administrator, client and nodes.
func (m *Manager) RenewIdentities(directories []string, validity time.Duration) ([]IssuedIdentity, error) {
	if len(directories) == 0 {
		directories = m.mesh.ListIdentityDirectories()
	}
	renewed := make([]IssuedIdentity, len(directories))
	for index, directory := range directories {
		leaf, err := m.mesh.CA.WithValidity(validity).Renew(directory)
		if err != nil {
			return nil, err
		}
		if err := m.mesh.RecordCertificate(leaf); err != nil {
			return nil, err
		}
		renewed[index] = IssuedIdentity{Name: leaf.Subject.CommonName, Directory: directory, NotAfter: leaf.NotAfter}
	}
	return renewed, nil
}

// RevokeIdentity permanently rejects every certificate with that name or, for a
// node, its current keys. That costs the node's group an owner until the node is
// replaced, so it requires allowNode.
func (m *Manager) RevokeIdentity(ctx context.Context, name string, allowNode bool, review confirmation.ReviewFunc) (warnings []string, err error) {
	switch role := credentials.FromName(name).Role; {
	case name == m.connection.GetIdentity().Name:
		return nil, fmt.Errorf("identity %q is the one in use; issue administrator/NAME and copy its cert.pem and key.pem to the admin directory first", name)
	case role == credentials.RoleNode && !allowNode:
		return nil, fmt.Errorf("revoking %s stops it until `qcmesh topology replace %[1]s`; check `qcmesh status --safe-to-stop %[1]s`, and pass --force to proceed", name)
	case role == credentials.RoleNode:
		id, err := m.connection.ParseNodeID(name)
		if err != nil {
			return nil, err
		}
		return m.topology.RevokeNode(ctx, id, review)
	case role != credentials.RoleAdministrator && !m.mesh.HasIssuedClient(name):
		warnings = append(warnings, fmt.Sprintf("this admin directory never issued the identity %q; check the spelling", name))
	}
	state, err := m.registry.FetchRegistry(ctx)
	if err != nil {
		return nil, err
	}
	effect := confirmation.Effect{Summary: []string{fmt.Sprintf("The revocation rejects every TLS certificate with the name %q, permanently.", name)}}
	if _, isLineageID := state.Lineage().FindNode(name); isLineageID {
		advice := fmt.Sprintf(`the signer still counts afterwards; to stop that, apply the registry line {"revoke": {"signer": %q}}`, name)
		if m.mesh.HasIssuedClient(name) {
			warnings = append(warnings, fmt.Sprintf("%q is also a lineage ID, and %s", name, advice))
		} else {
			effect.Damage = fmt.Sprintf("%q is a lineage ID and not an issued TLS identity, so %s", name, advice)
		}
	}
	if err := review(ctx, effect); err != nil {
		return nil, err
	}
	if _, err := m.registry.Apply(ctx, &registry.Update{Revocations: []string{name}}); err != nil {
		return nil, err
	}
	// A revocation has no barrier, so it takes effect as gossip delivers it.
	statuses := m.connection.FetchStatuses(ctx, m.connection.ListNodes())
	for _, status := range statuses {
		if status.Err != nil {
			warnings = append(warnings, fmt.Sprintf("%s does not answer; it rejects the identity once it has caught up", status.Node))
		}
	}
	return warnings, m.connection.WaitForLongestLog(ctx, statuses)
}
