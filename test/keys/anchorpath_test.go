package keys

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestOfflineReplacementWaitsForTheAnchorPathOfItsPeers(t *testing.T) {
	t.Parallel()
	mesh, peers := meshtest.StartMesh(t, 5), []topology.NodeID{0, 1, 2, 3}
	setAnchorPath := func(id topology.NodeID) {
		path := filepath.Join(config.GetNodeDirectory(mesh.Directory, id), config.SettingsFile)
		writeFile(t, path, bytes.Replace(readFile(t, path), []byte("{"), fmt.Appendf(nil, `{"anchorPath": "../%s.anchor",`, id), 1))
	}
	mesh.KillNodes(meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	for _, id := range peers {
		setAnchorPath(id)
	}
	require.NoError(t, mesh.Start(4))
	mesh.StartNodes(peers...)
	verifier, endpoints := mesh.OpenClient()
	meshtest.WaitUntil(t, func() error {
		status, err := verifier.Service(endpoints[4]).GetStatus(t.Context(), &qcmeshv1.GetStatusRequest{})
		require.Equal(t, "readiness without an anchorPath", status.GetReady(), false)
		if err == nil && !strings.Contains(status.WaitingFor, "anchorPath") {
			return fmt.Errorf("node-4 waits for %q, expected anchorPath", status.WaitingFor)
		}
		return err
	})
	mesh.KillNodes(4)
	setAnchorPath(4)
	mesh.StartNodes(4)
}
