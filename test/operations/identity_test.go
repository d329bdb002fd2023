package operations

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestIdentityRevokeRejectsOpenConnectionsOnEveryNode(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 10), t.TempDir()
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	verify := []string{"verify", "--timeout", "60s", writeCertificate(t, signed)}
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank-7/payments", "--output", directory)
	mesh.RunCommand(exitError, "identity", "issue", "bank-8/payments", "--output", directory).RequireText("file exists")
	mesh.RunCommand(exitError, "identity", "issue", "node-3", "--output", t.TempDir()).RequireText("reserved for a node")
	mesh.RunCommand(exitSuccess, append(verify, "--client-directory", directory)...)

	verifier, endpoints := meshtest.OpenClient(t, directory)
	requireRejection := func(expected bool) {
		for _, endpoint := range endpoints {
			_, err := verifier.VerifyAt(t.Context(), endpoint, signed)
			meshtest.RequireEqual(t, "rejection of Verify", errors.Is(err, client.ErrRejected), expected)
			_, err = verifier.Service(endpoint).GetStatus(t.Context(), &qcmeshv1.GetStatusRequest{})
			meshtest.RequireEqual(t, "rejection of GetStatus", connect.CodeOf(err) == connect.CodePermissionDenied, expected)
		}
	}
	requireRejection(false)
	mesh.RunCommand(exitError, "identity", "revoke", "bank-7/payment").RequireText("never issued", "nothing was revoked")
	mesh.RunCommand(exitSuccess, "identity", "revoke", "bank-7/payment", "--force")
	mesh.RunCommand(exitSuccess, "identity", "revoke", "bank-7/payment")
	mesh.RunCommand(exitSuccess, "identity", "revoke", "bank-7/payments")
	requireRejection(true)
	mesh.RunCommand(exitError, append(verify, "--client-directory", directory)...).RequireText("revoked")
	mesh.RunCommand(exitSuccess, verify...)

	mesh.RunCommand(exitError, "identity", "issue", "bank-7/payments", "--output", t.TempDir()).RequireText("revoked")
	mesh.RunCommand(exitError, "identity", "renew", directory).RequireText("is revoked")
	mesh.RunCommand(exitError, "identity", "revoke", "administrator").RequireText("the one in use")
	mesh.RunCommand(exitError, "identity", "revoke", "node-3").RequireText("--force")
}

func TestIdentityRenewTakesEffectWithoutARestart(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	var result struct{ Identities []keys.IssuedIdentity }
	mesh.RunCommand(exitSuccess, "identity", "renew", "--validity", "20000h", "--json").DecodeJSON(&result)
	meshtest.RequireEqual(t, "renewed identity count", len(result.Identities), 7)

	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	for index, node := range result.Identities[2:] {
		connection, err := tls.Dial("tcp", config.Endpoints[index], config.TLS)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "expiry of "+node.Name, connection.ConnectionState().PeerCertificates[0].NotAfter.Unix(), node.NotAfter.Unix())
		meshtest.RequireNoError(t, connection.Close())
	}
	mesh.RunCommand(exitSuccess, "status").RequireText("5 of 5 ready")
}

func TestRenewalNamesTheNodesThatTheMeshDirectoryLacks(t *testing.T) {
	t.Parallel()
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 6, Replicas: 6}, 0)
	getDirectory := func(node string) string { return filepath.Join(mesh.Directory, "nodes", node) }
	saved := t.TempDir()
	for _, node := range []string{"node-1", "node-2"} {
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(filepath.Join(saved, node), getDirectory(node)))
	}
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-2", "--without-quorum", "--yes")
	meshtest.RequireNoError(t, os.Rename(getDirectory("node-2"), filepath.Join(saved, "replacement")))
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(getDirectory("node-2"), filepath.Join(saved, "node-2")))
	meshtest.RequireNoError(t, os.RemoveAll(getDirectory("node-1")))
	for _, command := range []string{"renew", "request"} {
		mesh.RunCommand(exitError, "identity", command).RequireText("2 nodes are omitted", "node-1,node-2", "node-5")
		mesh.RunCommand(exitError, "identity", command, getDirectory("node-2")).RequireText("is revoked")
	}

	for node, source := range map[string]string{"node-1": "node-1", "node-2": "replacement"} {
		meshtest.RequireNoError(t, os.MkdirAll(getDirectory(node), 0o700))
		meshtest.RequireNoError(t, os.Rename(filepath.Join(saved, source, "cert.pem"), filepath.Join(getDirectory(node), "cert.pem")))
	}
	mesh.RunCommand(exitSuccess, "identity", "renew").RequireText("node-1", "node-2")
}
