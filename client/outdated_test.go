package client_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestClientOfAnEarlierReleaseIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("payments")
	signed := meshtest.SignFirst(committee, 0)
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	require.NoError(t, err)
	for protocol, request := range map[string][]byte{
		"qcmesh-vote/1":   clientwire.Append(new(codec.Coder), nil, &clientwire.VoteRequest{ID: 1, Certificate: *signed}),
		"qcmesh-verify/2": codec.Append(nil, &clientwire.Request{ID: 1, Certificate: signed}),
	} {
		for _, endpoint := range config.Endpoints {
			dialer := tls.Dialer{Config: config.TLS.Clone()}
			dialer.Config.NextProtos = []string{protocol}
			conn, err := dialer.DialContext(meshtest.NewContext(t), "tcp", endpoint)
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			_, err = conn.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(request))), request...))
			require.NoError(t, err)
			var size uint32
			require.NoError(t, binary.Read(conn, binary.LittleEndian, &size))
			reply, err := io.ReadAll(io.LimitReader(conn, int64(size)))
			require.NoError(t, err)
			require.Equal(t, "the reply in "+protocol+" names the upgrade", strings.Contains(string(reply), "upgrade `qcmesh gateway`"), true)
		}
	}
	// A stored statement of the requests above would conflict with this certificate.
	requireAcceptance(t, openWithOneSeed(t, mesh, false), meshtest.SignConflict(committee, 0))
}
