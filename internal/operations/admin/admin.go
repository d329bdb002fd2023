// Package admin opens a mesh directory, and connects the subpackages that inspect and change its running mesh.
// Each imports only those in earlier lines:
//
//	connection, journal, confirmation
//	health, evidence, logreader, markscan   have a connection, but no journal and no signing key
//	registryclient                          keeps the journal and the log consistent
//	report, membership
//	retention, restore, authoritykey, pki
package admin

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/authoritykey"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
	"github.com/wilhaven/qcmesh/internal/operations/admin/logreader"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
	"github.com/wilhaven/qcmesh/internal/operations/admin/membership"
	"github.com/wilhaven/qcmesh/internal/operations/admin/pki"
	"github.com/wilhaven/qcmesh/internal/operations/admin/registryclient"
	"github.com/wilhaven/qcmesh/internal/operations/admin/report"
	"github.com/wilhaven/qcmesh/internal/operations/admin/restore"
	"github.com/wilhaven/qcmesh/internal/operations/admin/retention"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// Admin has the parts that work on one mesh directory. They share Connection and its options.
type Admin struct {
	Connection   *connection.Connection
	Registry     *registryclient.Client
	Reports      *report.Reporter
	Retention    *retention.Pruner
	Topology     *membership.Manager
	Recovery     *restore.Restorer
	Authority    *authoritykey.Rotator
	Certificates *pki.Manager

	mesh *meshdirectory.Mesh
}

// Open loads the admin directory of meshDirectory. It contacts no node.
func Open(meshDirectory string) (*Admin, error) {
	return openWith(meshdirectory.LoadMesh, meshDirectory)
}

// OpenWithoutAuthorityKey is Open for RotateAuthority.
func OpenWithoutAuthorityKey(meshDirectory string) (*Admin, error) {
	return openWith(meshdirectory.LoadMeshWithoutKeys, meshDirectory)
}

// OpenOffline is Open for operations on certificates and CAs only. It reads neither the authority's
// key nor the administrator's own identity, so that it can replace a lost identity.
func OpenOffline(meshDirectory string) (*Admin, error) {
	mesh, err := meshdirectory.LoadMeshWithoutKeys(meshDirectory)
	if err != nil {
		return nil, err
	}
	return newAdmin(mesh, connection.New(topology.Layout{Replicas: mesh.Genesis.Replicas}, mesh.AddressBook.Nodes), openJournal(mesh)), nil
}

// OpenReader is Open for Reports only. Without an admin directory it uses the client
// directory, which must be an auditor's or an administrator's, and keeps no journal.
func OpenReader(ctx context.Context, meshDirectory string, options connection.Options) (*Admin, error) {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return Open(meshDirectory)
	}
	mesh, err := meshdirectory.LoadReaderMesh(meshDirectory)
	if err != nil {
		return nil, err
	}
	c, err := connection.Open(ctx, meshDirectory, options)
	if err != nil {
		return nil, err
	}
	return newAdmin(mesh, c, nil), nil
}

func openWith(loadMesh func(string) (*meshdirectory.Mesh, error), meshDirectory string) (*Admin, error) {
	mesh, err := loadMesh(meshDirectory)
	if err != nil {
		return nil, err
	}
	c, err := connection.OpenAdministrator(mesh)
	if err != nil {
		return nil, err
	}
	return newAdmin(mesh, c, openJournal(mesh)), nil
}

func openJournal(mesh *meshdirectory.Mesh) *journal.Journal {
	return journal.New(meshdirectory.GetAdminDirectory(mesh.Directory), mesh.Genesis.Anchor)
}

func newAdmin(mesh *meshdirectory.Mesh, c *connection.Connection, updates *journal.Journal) *Admin {
	log, scanner, publisher := logreader.New(c, mesh.Genesis), markscan.New(c), membership.NewPublisher(c, mesh)
	a := &Admin{Connection: c, Registry: registryclient.New(c, mesh, updates, log, scanner), mesh: mesh}
	a.Reports = report.New(c, a.Registry, log, scanner)
	a.Retention = retention.New(c, a.Registry, log, scanner, a.Reports)
	a.Topology = membership.New(c, mesh, a.Registry, publisher)
	a.Recovery = restore.New(c, mesh, updates, log, a.Registry, publisher, a.Topology)
	a.Authority = authoritykey.New(c, mesh, a.Registry, publisher)
	a.Certificates = pki.New(c, mesh, updates, a.Registry, a.Topology)
	return a
}

// Close closes the connections.
func (a *Admin) Close() error { return a.Connection.Close() }

// CA returns the mesh's certificate authority.
func (a *Admin) CA() *ca.CA { return a.mesh.CA }

// Mesh returns the mesh's name.
func (a *Admin) Mesh() string { return a.mesh.Authority.Mesh }

// DeriveSecret returns a secret for purpose that is the same in every copy of the
// admin directory. It reveals nothing about the authority's key.
func (a *Admin) DeriveSecret(purpose string) []byte {
	mac := hmac.New(sha256.New, a.mesh.Authority.PrivateKey.Seed())
	mac.Write([]byte("qcmesh/derived-secret/v1\n" + purpose))
	return mac.Sum(nil)
}
