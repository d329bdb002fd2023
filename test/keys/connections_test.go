package keys

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestForwarderCountsNoVoteOfARetiredCA(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	request := &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(meshtest.SignFirst(committee, mesh.FindRound(committee, 1)))}
	clientDirectory, nodeDirectory := meshdirectory.GetClientDirectory(mesh.Directory), config.GetNodeDirectory(mesh.Directory, 0)
	mesh.RunCommand(exitSuccess, "ca", "add")
	mesh.RunCommand(exitSuccess, "ca", "activate")
	mesh.RunCommand(exitSuccess, "identity", "renew", clientDirectory, nodeDirectory)
	loaded := loadClientConfig(t, clientDirectory)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: loaded.TLS}}
	defer httpClient.CloseIdleConnections()
	waitForVerdict := func(expected qcmeshv1.Verdict) {
		meshtest.WaitUntil(t, func() error {
			response, err := qcmeshv1connect.NewVerifierServiceClient(httpClient, "https://"+loaded.Endpoints[0]).Verify(t.Context(), request)
			if err == nil && response.Verdict != expected {
				return fmt.Errorf("the verdict of node-0 is %s, expected %s", response.Verdict, expected)
			}
			return err
		})
	}
	waitForVerdict(qcmeshv1.Verdict_VERDICT_ACCEPT)
	require.NoError(t, ca.WriteTrust(nodeDirectory, mesh.OpenAdmin().Mesh.CA.GetNewestTrust()))
	waitForVerdict(qcmeshv1.Verdict_VERDICT_HOLD)
}

func TestSecondIdentityFollowsItsOwnCAFile(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	unusedDirectory := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "unused", "--output", unusedDirectory)
	first, endpoints := meshtest.OpenClient(t, unusedDirectory)
	second := first.WithIdentity(loadClientConfig(t, meshdirectory.GetClientDirectory(mesh.Directory)).TLS.Clone())
	defer second.Close()
	mesh.RunCommand(exitSuccess, "identity", "revoke", "unused", "--force")
	for _, arguments := range [][]string{{"ca", "add"}, {"ca", "activate"}, {"identity", "renew"}, {"ca", "retire"}} {
		mesh.RunCommand(exitSuccess, arguments...)
	}
	meshtest.WaitUntil(t, func() error {
		_, err := second.Service(endpoints[0]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
		return err
	})
}
