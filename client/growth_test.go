package client_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// growAdminDirectory returns a copy of the admin directory of mesh that counts six owners, of which no node knows.
func growAdminDirectory(t *testing.T, mesh *meshtest.Mesh) *meshdirectory.Mesh {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(meshdirectory.GetAdminDirectory(directory), os.DirFS(meshdirectory.GetAdminDirectory(mesh.Directory))))
	grown, err := meshdirectory.LoadMesh(directory)
	require.NoError(t, err)
	require.NoError(t, grown.BeginGrowth(nil))
	require.NoError(t, grown.AdvanceGrowth())
	return grown
}

// To a client, three owners that have missed the growth look like three liars that present their earlier certificates.
func TestIdentityFromAfterTheGrowthCountsNoThreeOfFive(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartGrowableMesh(t, 1, 1)
	signed, grown := meshtest.SignFirst(mesh.RegisterCommittee("payments"), 0), growAdminDirectory(t, mesh)
	issued, renewed := filepath.Join(t.TempDir(), "issued"), filepath.Join(t.TempDir(), "renewed")
	require.NoError(t, grown.IssueClient(issued, "bank"))
	require.NoError(t, os.CopyFS(renewed, os.DirFS(meshdirectory.GetClientDirectory(mesh.Directory))))
	_, err := grown.CA.Renew(renewed)
	require.NoError(t, err)

	configs := map[string]client.Config{}
	for name, directory := range map[string]string{"issued": issued, "renewed": renewed} {
		configs[name], err = client.LoadConfig(directory)
		require.NoError(t, err)
	}
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(issued, "cert.pem"), filepath.Join(issued, "key.pem"))
	require.NoError(t, err)
	ownTLS := &tls.Config{Certificates: []tls.Certificate{keyPair}, RootCAs: configs["issued"].TLS.RootCAs}
	configs["own TLS configuration"] = client.Config{Endpoints: configs["issued"].Endpoints, Replicas: 6, TLS: ownTLS}
	configs["only the loaded TLS configuration"] = client.Config{Endpoints: configs["issued"].Endpoints, TLS: configs["issued"].TLS.Clone()}
	ownPool := configs["issued"]
	ownPool.TLS = ownPool.TLS.Clone()
	ownPool.TLS.RootCAs, ownPool.TLS.ClientSessionCache = ownPool.TLS.RootCAs.Clone(), tls.NewLRUClientSessionCache(1)
	configs["own CA pool and session cache"] = ownPool
	const derivedName = "WithIdentity"
	configs[derivedName], err = client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	require.NoError(t, err)
	openClient := func(name string) *client.Client {
		verifier, err := client.New(configs[name])
		require.NoError(t, err)
		if name == derivedName {
			earlier := verifier
			defer earlier.Close()
			verifier = earlier.WithIdentity(configs["issued"].TLS)
		}
		t.Cleanup(func() { _ = verifier.Close() })
		return verifier
	}

	mesh.KillNodes(4)
	for name := range configs {
		requireAcceptance(t, openClient(name), signed) // Four of five are four of six.
	}
	mesh.KillNodes(3)
	mesh.RequireReason(signed, certificate.ReasonQuorumMet) // The earlier identity counts three of five.
	for name := range configs {
		isAccepted := make(chan bool, 1)
		openClient(name).SubmitOnce(signed, time.Now().Add(meshtest.Timeout), func(result *certificate.Result, err error) {
			isAccepted <- err == nil && result.Verdict == certificate.VerdictAccept
		})
		if <-isAccepted {
			t.Errorf("the client with the configuration %q accepted on the votes of three owners, expected a hold", name)
		}
	}
}
