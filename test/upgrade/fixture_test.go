// Package upgrade tests that the current build opens the mesh directories that
// each release wrote. testdata/make-fixtures.sh describes their contents.
package upgrade

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const (
	exitSuccess    = 0
	exitNegative   = 1
	exitError      = 2
	exitHold       = 3
	exitSuperseded = 78
)

// firstRelease had no anchors, receipts, recovery keys or retired groups.
const firstRelease = "bbf142f"

func TestMain(m *testing.M) { meshtest.Main(m) }

// fixture is an extracted archive, and its mesh.
type fixture struct {
	*meshtest.Mesh
	t         *testing.T
	directory string
	// release is the commit that wrote the archive.
	release string
}

// runOnFixtures runs test in parallel on the named archives of every release that has them.
func runOnFixtures(t *testing.T, archiveNames []string, test func(*testing.T, *fixture)) {
	t.Parallel()
	for _, name := range archiveNames {
		paths, err := filepath.Glob(filepath.Join("testdata", "*", name+".tar.gz"))
		if len(paths) == 0 {
			t.Fatalf("no release has the archive %q: error %v", name, err)
		}
		for _, path := range paths {
			release := filepath.Base(filepath.Dir(path))
			t.Run(release+"/"+name, func(t *testing.T) {
				t.Parallel()
				test(t, openFixture(t, release, path))
			})
		}
	}
}

// openFixture extracts an archive and moves its mesh to free ports. It starts no node.
func openFixture(t *testing.T, release, archivePath string) *fixture {
	t.Helper()
	directory := t.TempDir()
	meshtest.RequireNoError(t, extractArchive(archivePath, directory))
	meshDirectory := filepath.Join(directory, "mesh")
	moveToFreePorts(t, meshDirectory)
	return &fixture{meshtest.OpenMesh(t, meshDirectory), t, directory, release}
}

// upgradeNodes follows the steps of the upgrade: it declares the anchors, starts the nodes, and signs the statement.
func (f *fixture) upgradeNodes(ids ...topology.NodeID) {
	f.t.Helper()
	f.SetAnchorDirectory(f.getPath("anchors"), ids...)
	meshtest.RequireNoError(f.t, f.Start(ids...))
	f.Resume()
}

// listTwoStarts returns the upgrade, and a start after it, which needs no statement.
func (f *fixture) listTwoStarts() []func(...topology.NodeID) {
	return []func(...topology.NodeID){f.upgradeNodes, f.StartNodes}
}

func (f *fixture) getPath(elements ...string) string {
	return filepath.Join(f.directory, filepath.Join(elements...))
}

// readCertificate returns the certificate "first" or "conflict" of a round.
func (f *fixture) readCertificate(committee string, round int, message string) *certificate.Certificate {
	f.t.Helper()
	signed, err := apiconvert.ReadCertificate(f.getPath("certificates", fmt.Sprintf("%s-%d-%s.json", committee, round, message)))
	meshtest.RequireNoError(f.t, err)
	return signed
}

func extractArchive(archivePath, outputDirectory string) error {
	file, err := os.Open(archivePath)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		path, info := filepath.Join(outputDirectory, header.Name), header.FileInfo()
		if info.IsDir() {
			err = os.Mkdir(path, info.Mode().Perm())
		} else {
			content, readErr := io.ReadAll(archive)
			err = errors.Join(readErr, os.WriteFile(path, content, info.Mode().Perm()))
		}
		if err != nil {
			return err
		}
	}
}

// moveToFreePorts signs the next address book, which has the same hosts and
// reserved ports, and edits the configuration files. It changes no data directory.
func moveToFreePorts(t *testing.T, meshDirectory string) {
	t.Helper()
	mesh, err := meshdirectory.LoadMesh(meshDirectory)
	meshtest.RequireNoError(t, err)
	// The second half of the ports is for nodes that a test adds or replaces.
	ports, err := supervisor.ReservePorts(2 * len(mesh.AddressBook.Nodes))
	meshtest.RequireNoError(t, err)
	t.Cleanup(ports.Release)

	var endpoints []string
	for _, id := range mesh.ListNodes() {
		address := &mesh.AddressBook.Nodes[id]
		if address.IsRetired() {
			continue
		}
		host := meshdirectory.GetHost(*address).Name
		for offset, endpoint := range []*string{&address.API, &address.Peer, &address.Metrics} {
			*endpoint = fmt.Sprintf("%s:%d", host, ports.BasePort+int(id)*meshdirectory.PortsPerNode+offset)
		}
		endpoints = append(endpoints, address.API)
	}
	mesh.AddressBook.Version++
	signedBook := mesh.Authority.Sign(&mesh.AddressBook)
	updateDirectory := func(directory string, fields map[string]any) {
		meshtest.RequireNoError(t, os.WriteFile(filepath.Join(directory, "address-book.bin"), signedBook, 0o600))
		setConfigFields(t, directory, fields)
	}
	updateDirectory(meshdirectory.GetAdminDirectory(meshDirectory), map[string]any{"basePort": ports.BasePort})
	for id, address := range mesh.AddressBook.Nodes {
		if !address.IsRetired() {
			updateDirectory(config.GetNodeDirectory(meshDirectory, topology.NodeID(id)), map[string]any{"basePort": ports.BasePort, "listen": address})
		}
	}
	identities, err := filepath.Glob(filepath.Join(meshDirectory, "..", "identities", "*"))
	meshtest.RequireNoError(t, err)
	for _, directory := range append(identities, meshdirectory.GetClientDirectory(meshDirectory)) {
		setConfigFields(t, directory, map[string]any{"endpoints": endpoints})
	}
}

// setConfigFields keeps the other fields, and so the released format of the file.
func setConfigFields(t *testing.T, directory string, fields map[string]any) {
	t.Helper()
	path := filepath.Join(directory, "config.json")
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	var config map[string]any
	meshtest.RequireNoError(t, json.Unmarshal(content, &config))
	for name, value := range fields {
		config[name] = value
	}
	content, err = json.Marshal(config)
	meshtest.RequireNoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
}
