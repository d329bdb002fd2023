package meshdirectory

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// Defaults for the zero values of Options.
const (
	DefaultMesh     = "local"
	DefaultReplicas = 6
	DefaultBasePort = 7000
)

// PreviousDefaultReplicas is the default group size of earlier releases.
const PreviousDefaultReplicas = 5

// LoopbackHost is the host of a mesh without a hosts file.
const LoopbackHost = "127.0.0.1"

// Init writes a mesh to the first of these subdirectories, renames that to the
// second, and then moves its contents into the mesh directory.
const (
	partialStagingName  = ".init-partial"
	completeStagingName = ".init-complete"
)

// Options describe a new mesh.
type Options struct {
	Directory string
	NodeCount int
	// Replicas defaults to ChooseReplicas.
	Replicas int
	Mesh     string
	BasePort int
	// Hosts defaults to 127.0.0.1.
	Hosts []Host
	// AnchorDirectory declares the nodes' anchors. By default they are undeclared.
	AnchorDirectory string
	// IsTestMesh states that nobody acts on the mesh's verdicts. Its default anchors are declared, in the mesh directory's anchors/.
	IsTestMesh bool
}

// ChooseReplicas returns the default group size for nodeCount nodes. Groups of five tolerate
// no silent rollback, so only a mesh without a hosts file gets them by default.
func ChooseReplicas(nodeCount int, hasHosts bool) (int, error) {
	switch {
	case nodeCount%DefaultReplicas == 0:
		return DefaultReplicas, nil
	case nodeCount%PreviousDefaultReplicas == 0 && !hasHosts:
		return PreviousDefaultReplicas, nil
	}
	return 0, fmt.Errorf("node count is %d, expected a positive multiple of the replica count %d; for groups of five, which tolerate no silent rollback, pass --replicas 5",
		nodeCount, DefaultReplicas)
}

func listSubdirectories(meshDirectory string) []string {
	return []string{GetAdminDirectory(meshDirectory), GetClientDirectory(meshDirectory), config.GetNodesDirectory(meshDirectory)}
}

// HasMesh reports whether meshDirectory holds any part of a mesh, other than one
// whose Init was interrupted.
func HasMesh(meshDirectory string) bool {
	return slices.ContainsFunc(listSubdirectories(meshDirectory), atomicfile.IsPresent) && len(listStagedPaths(meshDirectory)) == 0
}

// listStagedPaths returns the complete files and subdirectories that Init has yet to move.
func listStagedPaths(meshDirectory string) []string {
	staging := filepath.Join(meshDirectory, completeStagingName)
	staged := append([]string{GetInitialRecoveryKeyPath(staging)}, listSubdirectories(staging)...)
	return slices.DeleteFunc(staged, func(path string) bool { return !atomicfile.IsPresent(path) })
}

// Init writes the keys, certificates, configuration and formatted data
// directories of a new mesh. It never overwrites a mesh. After an interrupted
// call, it starts again or finishes that call's mesh.
func Init(options Options) error {
	existsError := fmt.Errorf("directory %s already holds a mesh", options.Directory)
	if HasMesh(options.Directory) {
		return existsError
	}
	generated, err := generateMesh(options)
	if err != nil {
		return err
	}
	if err := atomicfile.MakeDirectory(options.Directory, 0o750); err != nil {
		return err
	}
	return atomicfile.WithDirectoryLock(options.Directory, func() error {
		if HasMesh(options.Directory) {
			return existsError
		}
		if len(listStagedPaths(options.Directory)) == 0 {
			if path := GetInitialRecoveryKeyPath(options.Directory); atomicfile.IsPresent(path) {
				return fmt.Errorf("%s exists, and a key is never overwritten; move it away", path)
			}
			if err := generated.stageInitialFiles(options.Directory); err != nil {
				return err
			}
		}
		if err := moveStagedPaths(options.Directory); err != nil {
			return err
		}
		actual, err := LoadMesh(options.Directory)
		if mesh := generated.mesh; err == nil && (actual.settings.Mesh != mesh.settings.Mesh || actual.settings.Replicas != mesh.settings.Replicas ||
			!reflect.DeepEqual(actual.settings.AnchorDirectory, mesh.settings.AnchorDirectory) || !slices.EqualFunc(actual.AddressBook.Nodes, mesh.AddressBook.Nodes, isSameAddress)) {
			return fmt.Errorf("%w, from an interrupted init with other options; it is complete now", existsError)
		}
		return err
	})
}

func isSameAddress(a, b topology.Address) bool {
	a.Keys = b.Keys
	return a == b
}

// generatedMesh is a mesh that Init has not written yet.
type generatedMesh struct {
	mesh        *Mesh
	recoveryKey ed25519.PrivateKey
}

func (g *generatedMesh) stageInitialFiles(meshDirectory string) error {
	m := g.mesh
	m.Directory = filepath.Join(meshDirectory, partialStagingName)
	completeDirectory := filepath.Join(meshDirectory, completeStagingName)
	if err := errors.Join(os.RemoveAll(m.Directory), os.RemoveAll(completeDirectory)); err != nil {
		return err
	}
	defer os.RemoveAll(m.Directory)
	if err := g.writeInitialFiles(); err != nil {
		return err
	}
	for _, directory := range append(listSubdirectories(m.Directory), m.Directory) {
		if err := atomicfile.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return os.Rename(m.Directory, completeDirectory)
}

func moveStagedPaths(meshDirectory string) error {
	for _, staged := range listStagedPaths(meshDirectory) {
		if err := os.Rename(staged, filepath.Join(meshDirectory, filepath.Base(staged))); err != nil {
			return err
		}
	}
	if err := os.Remove(filepath.Join(meshDirectory, completeStagingName)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(meshDirectory)
}

func generateMesh(options Options) (*generatedMesh, error) {
	anchorDirectory, err := chooseAnchorDirectory(options)
	if err != nil {
		return nil, err
	}
	replicas, basePort := options.Replicas, cmp.Or(options.BasePort, DefaultBasePort)
	if replicas == 0 {
		if replicas, err = ChooseReplicas(options.NodeCount, len(options.Hosts) > 0); err != nil {
			return nil, err
		}
	}
	if len(options.Hosts) == 0 {
		options.Hosts = []Host{{Name: LoopbackHost}}
	}
	for _, host := range options.Hosts {
		if host.isLoopback() != options.Hosts[0].isLoopback() {
			return nil, newLoopbackError(host, options.Hosts[0])
		}
	}
	addresses, err := PlaceNodes(nil, options.Hosts, options.NodeCount, replicas, basePort)
	if err != nil {
		return nil, err
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	recoveryPublicKey, recoveryKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	settings := config.MeshSettings{
		FormatVersion:      config.FormatVersion,
		Mesh:               cmp.Or(options.Mesh, DefaultMesh),
		AuthorityPublicKey: publicKey,
		RecoveryPublicKey:  certificate.PublicKey(recoveryPublicKey),
		Replicas:           replicas,
		InitialGroupCount:  options.NodeCount / replicas,
		BasePort:           basePort,
		FingerprintKey:     make([]byte, config.FingerprintKeyBytes),
	}
	rand.Read(settings.FingerprintKey)
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	issuer, err := ca.New()
	if err != nil {
		return nil, err
	}
	return &generatedMesh{recoveryKey: recoveryKey, mesh: &Mesh{
		Genesis:     settings.GetGenesis(),
		Authority:   authority.Signer{Mesh: settings.Mesh, PrivateKey: privateKey},
		CA:          issuer.WithLayout(topology.Layout{Replicas: replicas}),
		AddressBook: topology.AddressBook{Version: 1, Nodes: addresses},
		settings:    adminSettings{MeshSettings: settings, AnchorDirectory: &anchorDirectory},
	}}, nil
}

func (g *generatedMesh) writeInitialFiles() error {
	m, adminDirectory := g.mesh, GetAdminDirectory(g.mesh.Directory)
	if err := m.CA.Issue(adminDirectory, credentials.FromName(credentials.RoleAdministrator.String())); err != nil {
		return err
	}
	return errors.Join(
		m.CA.Save(adminDirectory),
		ca.WritePrivateKey(filepath.Join(adminDirectory, authorityKeyFile), m.Authority.PrivateKey),
		ca.WritePrivateKey(GetInitialRecoveryKeyPath(m.Directory), g.recoveryKey),
		writeSettings(adminDirectory, m.settings),
		m.IssueClient(GetClientDirectory(m.Directory), credentials.RoleClient.String()),
		m.createNodes(m.ListNodes(), *m.settings.AnchorDirectory),
		m.writeAddressBook(adminDirectory), // It has the nodes' keys.
	)
}
