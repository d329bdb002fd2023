package keys

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// IssuedIdentity describes a certificate that the CA has just signed.
type IssuedIdentity struct {
	Name      string    `json:"name"`
	Directory string    `json:"directory"`
	NotAfter  time.Time `json:"notAfter,omitzero"`
	// RequestPath replaces NotAfter if an external CA has yet to sign the certificate.
	RequestPath string `json:"requestPath,omitempty"`
}

// IssueIdentity writes a client directory for name. It needs no running node.
func (a *Manager) IssueIdentity(ctx context.Context, name, directory string, validity time.Duration) (*IssuedIdentity, error) {
	if credentials.FromName(name).Role == credentials.RoleNode {
		return nil, fmt.Errorf("identity name %q is reserved for a node; use `qcmesh topology add` or `qcmesh topology replace`", name)
	}
	revoked, err := a.Journal.ListRevocations()
	if err != nil {
		return nil, err
	}
	if slices.Contains(revoked, name) {
		return nil, fmt.Errorf("identity name %q is revoked permanently; choose another name", name)
	}
	mesh := *a.Mesh
	mesh.CA, mesh.Reports.FetchedBooks = mesh.CA.WithValidity(validity), a.FetchSignedBooks(ctx)
	if err := mesh.IssueClient(directory, name); err != nil {
		return nil, err
	}
	if mesh.CA.IsExternal() {
		return &IssuedIdentity{Name: name, Directory: directory, RequestPath: filepath.Join(directory, credentials.RequestFile)}, nil
	}
	tlsCredentials, err := credentials.LoadCredentials(directory)
	if err != nil {
		return nil, err
	}
	return &IssuedIdentity{Name: name, Directory: directory, NotAfter: tlsCredentials.NotAfter()}, mesh.GetIssuedIdentities().RecordCertificate(tlsCredentials.GetLeaf())
}

// RenewIdentities renews the certificates in directories or, if there are none, those of the mesh directory's administrator,
// client and nodes. It renews no revoked identity that directories name. With ErrNodesOmitted, it still returns the renewed ones.
func (a *Manager) RenewIdentities(directories []string, validity time.Duration) ([]IssuedIdentity, error) {
	directories, omission, err := a.selectDirectories(directories, credentials.CertificateFile)
	if err != nil {
		return nil, err
	}
	renewed := make([]IssuedIdentity, len(directories))
	for index, directory := range directories {
		leaf, err := a.Mesh.CA.WithValidity(validity).Renew(directory)
		if err != nil {
			return nil, err
		}
		if err := a.Mesh.GetIssuedIdentities().RecordCertificate(leaf); err != nil {
			return nil, err
		}
		renewed[index] = IssuedIdentity{Name: leaf.Subject.CommonName, Directory: directory, NotAfter: leaf.NotAfter}
	}
	return renewed, omission
}

// RevokeIdentity permanently rejects every certificate with that name or, for a
// node, its current keys. That costs the node's group an owner until the node is
// replaced, so it requires isForced, as does a name that the admin directory has not issued.
func (a *Manager) RevokeIdentity(ctx context.Context, name string, isForced bool, confirm membership.ConfirmFunc) (warnings []string, err error) {
	switch role := credentials.FromName(name).Role; {
	case name == a.Identity.Name:
		return nil, fmt.Errorf("identity %q is the one in use; issue administrator/NAME and copy its cert.pem and key.pem to the admin directory first", name)
	case role == credentials.RoleNode && !isForced:
		return nil, fmt.Errorf("revoking %s stops it until `qcmesh topology replace %[1]s`; check `qcmesh status --safe-to-stop %[1]s`, and pass --force to proceed", name)
	case role == credentials.RoleNode:
		id, err := a.ResolveNodeID(ctx, name)
		if err != nil {
			return nil, err
		}
		return a.RevokeNode(ctx, id, confirm)
	}
	if warnings, err = a.checkRevokedName(ctx, name, isForced); err != nil {
		return nil, err
	}
	if _, err := a.Apply(ctx, &registry.Update{Revocations: []string{name}}); err != nil {
		return nil, err
	}
	// A revocation has no barrier, so it takes effect as gossip delivers it.
	// The mesh's address book may be a thief's, so it is not saved.
	current, statuses, err := a.SurveyMesh(ctx)
	if errors.Is(err, meshclient.ErrDivergentBook) {
		warnings = append(warnings, fmt.Sprintf("nodes that only another address book has may not reject the identity yet: %v", err))
	} else if err != nil {
		return nil, fmt.Errorf("the registry has the revocation, but not every node may have it yet: %w", err)
	}
	a.Observer = *current
	for _, status := range statuses {
		if status.Err != nil {
			warnings = append(warnings, fmt.Sprintf("%s does not answer; it rejects the identity once it has caught up", status.Node))
		}
	}
	return warnings, a.WaitForLongestLog(ctx, statuses)
}

// checkRevokedName fails if name is only a lineage ID, because the revocation of a TLS name does not affect a signer.
// Without isForced it also fails for an unknown name, because a mistyped one leaves the stolen identity in use.
func (a *Manager) checkRevokedName(ctx context.Context, name string, isForced bool) (warnings []string, err error) {
	state, err := a.FetchRegistry(ctx)
	if err != nil {
		return nil, err
	}
	advice := fmt.Sprintf("to stop a signer, pass the line {\"revoke\": {\"signer\": %q}} to `qcmesh registry apply`", name)
	isIssued := name == credentials.RoleAdministrator.String() || a.Mesh.GetIssuedIdentities().Contains(name)
	switch _, isLineageID := state.Lineage().FindNode(name); {
	case isLineageID && isIssued:
		return []string{fmt.Sprintf("%q is also a lineage ID, and its signatures still count; %s", name, advice)}, nil
	case isLineageID:
		return nil, fmt.Errorf("%q is a lineage ID and not a TLS identity from this admin directory, so nothing was revoked; %s. "+
			"If another copy of the admin directory issued that name, first run `qcmesh identity issue` for it here", name, advice)
	case !isIssued && !isForced && !state.Identities.IsRevoked(name):
		return nil, fmt.Errorf("this admin directory never issued the identity %q, so nothing was revoked; check the spelling against the subject of its cert.pem, "+
			"or pass --force if another copy of the directory issued it", name)
	}
	return nil, nil
}
