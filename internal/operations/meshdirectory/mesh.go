package meshdirectory

import (
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Mesh is the authority's view of a mesh directory.
type Mesh struct {
	Directory   string
	Genesis     registry.Genesis
	Authority   authority.Signer
	CA          *ca.CA
	AddressBook topology.AddressBook
	// IsReadOnly keeps an adopted or merged address book out of the directory.
	IsReadOnly bool
	// HasOutdatedNodeDirectories means that UpdateNodeDirectories must follow the publication of AddressBook.
	HasOutdatedNodeDirectories bool
	Reports                    NodeReports
	settings                   adminSettings
}

// LoadMesh reads the admin directory of meshDirectory.
func LoadMesh(meshDirectory string) (*Mesh, error) {
	mesh, err := LoadMeshWithoutKeys(meshDirectory)
	if err != nil {
		return nil, err
	}
	if err := mesh.loadAuthorityKey(); err != nil {
		return nil, err
	}
	return mesh, nil
}

// LoadMeshWithoutKeys is LoadMesh that also succeeds if the authority's key is lost.
func LoadMeshWithoutKeys(meshDirectory string) (*Mesh, error) {
	directory := GetAdminDirectory(meshDirectory)
	mesh := &Mesh{Directory: meshDirectory}
	if err := config.ReadSettings(directory, &mesh.settings); err != nil {
		return nil, fmt.Errorf("load the mesh in directory %s: %w", meshDirectory, err)
	}
	mesh.Genesis = mesh.settings.GetGenesis()
	signed, err := config.ReadAddressBook(directory, mesh.Genesis.Anchor, &mesh.AddressBook)
	if err != nil {
		return nil, fmt.Errorf("%w; copy the newest %s from a node's directory or, if %s is from another mesh, take that from a backup", err, config.AddressBookFile, config.SettingsFile)
	}
	if err := mesh.LoadCA(); err != nil {
		return nil, err
	}
	// An unusable certificate is skipped, so that a command can still replace it.
	leaf, err := credentials.ReadLeaf(filepath.Join(config.GetNodeDirectory(meshDirectory, 0), credentials.CertificateFile))
	if err == nil && mesh.CA.GetTrust().CheckMember(leaf, "") == nil {
		if err := config.CheckReplicas(directory, mesh.Genesis.Replicas, leaf); err != nil {
			return nil, err
		}
	}
	mesh.Authority = authority.Signer{Mesh: mesh.settings.Mesh, Chain: authority.GetChain(signed)}
	return mesh, nil
}

// ReadMeshName returns the name of the mesh in meshDirectory, or DefaultMesh if
// it has no admin directory.
func ReadMeshName(meshDirectory string) (string, error) {
	if !HasAdminDirectory(meshDirectory) {
		return DefaultMesh, nil
	}
	var settings adminSettings
	err := config.ReadSettings(GetAdminDirectory(meshDirectory), &settings)
	return settings.Mesh, err
}

// HasAdminDirectory reports whether meshDirectory includes the authority's files.
func HasAdminDirectory(meshDirectory string) bool {
	return atomicfile.IsPresent(filepath.Join(GetAdminDirectory(meshDirectory), config.SettingsFile))
}

func (m *Mesh) writeClientSettings(clientDirectory string) error {
	settings := clientSettings{Replicas: m.Genesis.Replicas}
	settings.Genesis = &genesisSettings{m.Genesis.Anchor.Mesh, m.Genesis.Anchor.PublicKey, m.Genesis.Anchor.RecoveryKey, m.Genesis.GroupCount}
	for _, id := range m.AddressBook.ListMembers() {
		if address := m.AddressBook.Find(id); !address.IsRetired() {
			settings.Endpoints = append(settings.Endpoints, address.API)
		}
	}
	if err := writeSettings(clientDirectory, settings); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(clientDirectory)
}

func (m *Mesh) writeAddressBook(directory string) error {
	return atomicfile.WriteDurably(filepath.Join(directory, config.AddressBookFile), m.Authority.Sign(&m.AddressBook))
}

// createNodes writes the directories of the nodes ids, with formatted
// data directories. Only a node of a new group may start from a formatted disk.
func (m *Mesh) createNodes(ids []topology.NodeID, anchorDirectory string) error {
	// Each directory gets the address book with all of the keys.
	if err := parallel.RunEach(ids, m.issueNodeKey); err != nil {
		return err
	}
	return parallel.RunEach(ids, func(id topology.NodeID) error {
		if err := m.writeNode(id, config.NodeSettings{AnchorDirectory: anchorDirectory}); err != nil {
			return err
		}
		return storage.Format(config.GetDataDirectory(m.Directory, id))
	})
}

// writeNode follows issueNodeKey, and writes a node's configuration, but no data directory. Of settings it takes the anchor fields.
func (m *Mesh) writeNode(id topology.NodeID, settings config.NodeSettings) error {
	directory, address := config.GetNodeDirectory(m.Directory, id), *m.AddressBook.Find(id)
	settings.MeshSettings, settings.Node, settings.Listen = m.settings.MeshSettings, id.String(), getListenAddress(address)
	return errors.Join(writeSettings(directory, settings), m.writeAddressBook(directory))
}

// issueNodeKey writes a key of the node's minimum generation to its directory, and lists it in the address book.
func (m *Mesh) issueNodeKey(id topology.NodeID) error {
	address := *m.AddressBook.Find(id)
	hosts := []string{GetHost(address).Name}
	if hosts[0] == LoopbackHost {
		hosts = append(hosts, "localhost")
	}
	subject := credentials.Identity{Role: credentials.RoleNode, Name: id.String(), KeyGeneration: address.Keys.MinGeneration}
	directory := config.GetNodeDirectory(m.Directory, id)
	issuer := m.CA.WithLayout(m.GetLayout())
	if id.IsAdded() {
		issuer = m.CA.WithLayout(topology.GrownLayout)
	}
	if err := issuer.Issue(directory, subject, hosts...); err != nil {
		return err
	}
	key, err := credentials.ReadPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, credentials.KeyFile))
	if err != nil {
		return err
	}
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(key.Public())
	m.AddressBook.Find(id).Keys.Hash = topology.HashKey(publicKeyInfo)
	return err
}

// ListNodes returns the IDs of all nodes in the address book.
func (m *Mesh) ListNodes() []topology.NodeID { return m.AddressBook.ListNodes() }

// GetLayout returns the layout of the address book's quorums.
func (m *Mesh) GetLayout() topology.Layout { return m.AddressBook.GetLayout(m.Genesis.Replicas) }
