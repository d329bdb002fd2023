package deployment

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
)

// Defaults for the zero values of Options.
const (
	DefaultMesh     = "local"
	DefaultReplicas = 5
	DefaultBasePort = 7000
	loopbackHost    = "127.0.0.1"
)

// Options describe a new mesh.
type Options struct {
	Directory string
	NodeCount int
	Replicas  int
	Mesh      string
	BasePort  int
	// Hosts defaults to 127.0.0.1.
	Hosts []Host
}

func listSubdirectories(meshDirectory string) []string {
	return []string{GetAdminDirectory(meshDirectory), GetClientDirectory(meshDirectory), getNodesDirectory(meshDirectory)}
}

// HasMesh reports whether meshDirectory holds any part of a mesh.
func HasMesh(meshDirectory string) bool {
	return slices.ContainsFunc(listSubdirectories(meshDirectory), isPresent)
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// Init writes the keys, certificates, configuration and formatted data
// directories of a new mesh. It never overwrites a mesh.
func Init(options Options) error {
	if HasMesh(options.Directory) {
		return fmt.Errorf("directory %s already holds a mesh", options.Directory)
	}
	mesh, err := generateMesh(options)
	if err != nil {
		return err
	}
	if err := atomicfile.MakeDirectory(options.Directory, 0o750); err != nil {
		return err
	}
	// With a staging directory, a failed or interrupted Init can run again.
	if mesh.Directory, err = os.MkdirTemp(options.Directory, ".init-"); err != nil {
		return err
	}
	defer os.RemoveAll(mesh.Directory)
	if err := mesh.writeInitialFiles(); err != nil {
		return err
	}
	for _, staged := range listSubdirectories(mesh.Directory) {
		if err := atomicfile.SyncDirectory(staged); err != nil {
			return err
		}
		if err := os.Rename(staged, filepath.Join(options.Directory, filepath.Base(staged))); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(options.Directory)
}

func generateMesh(options Options) (*Mesh, error) {
	replicas, basePort := cmp.Or(options.Replicas, DefaultReplicas), cmp.Or(options.BasePort, DefaultBasePort)
	if len(options.Hosts) == 0 {
		options.Hosts = []Host{{Name: loopbackHost}}
	}
	addresses, err := PlaceNodes(nil, options.Hosts, options.NodeCount, replicas, basePort)
	if err != nil {
		return nil, err
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	settings := meshSettings{
		FormatVersion:      configFormatVersion,
		Mesh:               cmp.Or(options.Mesh, DefaultMesh),
		AuthorityPublicKey: publicKey,
		Replicas:           replicas,
		InitialGroupCount:  options.NodeCount / replicas,
		BasePort:           basePort,
		FingerprintKey:     make([]byte, fingerprintKeyBytes),
	}
	rand.Read(settings.FingerprintKey)
	if err := settings.validate(); err != nil {
		return nil, err
	}
	ca, err := identity.NewCA()
	if err != nil {
		return nil, err
	}
	return &Mesh{
		Genesis:     settings.getGenesis(),
		Authority:   authority.Signer{Mesh: settings.Mesh, PrivateKey: privateKey},
		CA:          ca,
		AddressBook: topology.AddressBook{Version: 1, Nodes: addresses},
		settings:    settings,
	}, nil
}

func (m *Mesh) writeInitialFiles() error {
	adminDirectory := GetAdminDirectory(m.Directory)
	if err := m.issueIdentity(adminDirectory, identity.RoleAdministrator.String()); err != nil {
		return err
	}
	return errors.Join(
		m.CA.Save(adminDirectory),
		identity.WritePrivateKey(filepath.Join(adminDirectory, authorityKeyFile), m.Authority.PrivateKey),
		writeSettings(adminDirectory, m.settings),
		m.writeAddressBook(adminDirectory),
		m.IssueClient(GetClientDirectory(m.Directory), identity.RoleClient.String()),
		m.createNodes(0),
	)
}
