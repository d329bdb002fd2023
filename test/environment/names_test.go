// Package environment_test runs qcmesh with the names, files and volumes of real installations.
package environment_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const exitError = 2

func TestMain(m *testing.M) { meshtest.Main(m) }

func TestAbsoluteHostNameKeepsItsDot(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	meshtest.RunCommand(t, 0, "init", "--directory", directory, "--nodes=6", "--hosts", meshtest.WriteFile(t, "hosts.txt", "V0.mesh.test.\n"))
	clientConfig, err := client.LoadConfig(meshdirectory.GetClientDirectory(directory))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "endpoint", clientConfig.Endpoints[0], "v0.mesh.test.:7000")
	leaf, err := credentials.ReadLeaf(filepath.Join(config.GetNodeDirectory(directory, 0), credentials.CertificateFile))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "certificate names", leaf.DNSNames, []string{"v0.mesh.test"})
	nodes, err := meshdirectory.ListNodes(directory, "v0.mesh.test")
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "node count of the host", len(nodes), 6)
}

// appendCAs adds count unrelated CAs, whose names have about 1,000 bytes each, to the ca.pem of a node.
func appendCAs(t *testing.T, nodeDirectory string, count int) {
	file, err := os.OpenFile(filepath.Join(nodeDirectory, credentials.CAFile), os.O_APPEND|os.O_WRONLY, 0)
	meshtest.RequireNoError(t, err)
	defer file.Close()
	for index := range count {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		meshtest.RequireNoError(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: fmt.Sprint(strings.Repeat("x", 980), index)}, IsCA: true, BasicConstraintsValid: true}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, pem.Encode(file, &pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	}
}

func TestNodeServesWithALargeCABundleOrNamesItsLimit(t *testing.T) {
	t.Parallel()
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 6}, 0)
	for _, id := range mesh.ListOwners(0) {
		appendCAs(t, config.GetNodeDirectory(mesh.Directory, id), 63)
	}
	mesh.StartNodes(mesh.ListOwners(0)...)
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1), certificate.ReasonQuorumMet)

	mesh.KillNodes(0)
	appendCAs(t, config.GetNodeDirectory(mesh.Directory, 0), 2)
	mesh.RunCommand(exitError, "node", "--id=node-0").RequireText("ca.pem: the names of its 66 CAs", "keep only the mesh's CAs")
}
