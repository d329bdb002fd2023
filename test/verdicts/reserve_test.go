package verdicts

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"testing"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// openVoteConnection reports whether the verifier has admitted a new connection, which stays open.
func openVoteConnection(t *testing.T, address string, tlsConfig *tls.Config) (isAdmitted bool) {
	tlsConfig.NextProtos = []string{clientwire.VoteProtocol}
	conn, err := tls.Dial("tcp", address, tlsConfig)
	if err != nil {
		return false
	}
	t.Cleanup(func() { conn.Close() })
	lookup := clientwire.Append(new(codec.Coder), nil, new(clientwire.Lookup))
	_, _ = conn.Write(append([]byte{byte(len(lookup)), 0, 0, 0}, lookup...)) // the read reports a failure
	const headerBytes = 4
	prefix := make([]byte, headerBytes+1)
	_, err = io.ReadFull(conn, prefix)
	return err == nil && clientwire.ParseRefusal(prefix[headerBytes:]) == nil
}

func TestClientsAtTheConnectionLimitLockOutNoPeerProbeOrAdministrator(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 512
	mesh := startMesh(t, 5)
	node, err := config.Load(mesh.Directory, 0)
	meshtest.RequireNoError(t, err)
	mesh.KillNodes(0)
	limited := exec.CommandContext(t.Context(), "sh", "-c", fmt.Sprint("ulimit -n ", descriptorLimit, ` && exec "$0" node --directory "$1" --id node-0`), meshtest.GetExecutable(t), mesh.Directory)
	meshtest.RequireNoError(t, limited.Start())
	t.Cleanup(func() { _ = limited.Wait() })
	probeNode := func() error {
		response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + node.Listen.Metrics + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	meshtest.WaitUntil(t, probeNode)

	adminDirectory := meshdirectory.GetAdminDirectory(mesh.Directory)
	authority, err := ca.Load(adminDirectory)
	meshtest.RequireNoError(t, err)
	admittedCount := 0
	for index := range descriptorLimit {
		issued, err := authority.NewCredentials(credentials.FromName(fmt.Sprint("service-", index)))
		meshtest.RequireNoError(t, err)
		if openVoteConnection(t, node.Listen.API, issued.ClientConfig()) {
			admittedCount++
		}
	}
	meshtest.RequireEqual(t, "admitted connections", admittedCount, descriptorLimit*3/4)

	meshtest.RequireNoError(t, probeNode())
	dialFramed(t, node.Listen.Peer, wire.Protocol, config.GetNodeDirectory(mesh.Directory, 1))
	_, err = mesh.getAdminService(0, adminDirectory).ReadRegistryLog(t.Context(), &qcmeshv1.ReadRegistryLogRequest{Local: true})
	meshtest.RequireNoError(t, err)

	const expected = "its limit of 384 client connections, three quarters of its file descriptors, is reached"
	refused, _ := mesh.OpenClient()
	_, err = refused.VerifyAt(meshtest.NewContext(t), node.Listen.API, meshtest.SignFirst(demo.NewCommittee(meshdirectory.DefaultMesh, "eur"), 1))
	require.ErrorContains(t, err, expected)
	require.Equal(t, "the error forbids a retry", errors.Is(err, client.ErrRejected), false)
	_, err = refused.Service(node.Listen.API).GetStatus(meshtest.NewContext(t), new(qcmeshv1.GetStatusRequest))
	require.ErrorContains(t, err, "unavailable: the verifier refused the connection: "+expected)
	mesh.RunCommand(0, "status").RequireText("node-0 at " + node.Listen.API + " has refused a client in the last five minutes: " + expected)
}
